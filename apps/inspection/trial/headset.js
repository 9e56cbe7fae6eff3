// The technician's headset, on a thread of its own. It sends on a fixed schedule whatever happens, and records what comes back.

import { parentPort, workerData } from "node:worker_threads";

import { Session } from "../../../headset/public/client.js";
import { OVERLAYS, PACKETS_PER_SECOND, frameDue, isKey, now, packetDue, readMedia, telemetry, video } from "./media.js";

/** Longer than the loss of a source takes, so only an outage of the link drops telemetry. */
const TELEMETRY = { lifetimeMs: 2000, track: 0 };
const VIDEO = { lifetimeMs: 400, track: 1 };
const FRAME_PART_BYTES = 4096;
/** This much of a photograph is sent each millisecond, unless so many inputs are waiting. */
const [PHOTOGRAPH_PART_BYTES, BACKLOG] = [1024, 200];
/** An order names a frame of the last four minutes, which the app must have carried through its moves. */
const OLDEST_STILL_FRAMES = 7200;
/** A longer time between two of its ticks is recorded, since the headset itself has then delayed packets. */
const STALL_MS = 3;
const MOST_PACKETS = 3600 * PACKETS_PER_SECOND;

/**
 * Times are milliseconds from the start. A packet's `acknowledgedAt` is -1 if it was dropped, and 0 if it is unanswered.
 * @typedef {{ at: number, text: string }} Message
 * @typedef {{ reference: string, note: string, frame: number }} Order
 * @typedef {{ acknowledgedAt: Float64Array, frames: number, overlays: Message[], messages: Message[], moves: number[],
 *   orders: Order[], problems: string[], stalls: { at: number, ms: number }[] }} HeadsetRecord
 */

/** @type {{ urls: string[], token: string, seed: string }} */
const { urls, token, seed } = workerData;
const [packetAt, frameAt] = [telemetry(seed), video()];
const photograph = inputsOf("P", readMedia("photograph.jpg"), PHOTOGRAPH_PART_BYTES);
const acknowledgedAt = new Float64Array(MOST_PACKETS);
/** @type {HeadsetRecord} */
const record = { acknowledgedAt, frames: 0, overlays: [], messages: [], moves: [], orders: [], problems: [], stalls: [] };
/** Telemetry packets by their tickets, and then by their inputs' numbers. @type {Map<number, number>[]} */
const [byTicket, byInput] = [new Map(), new Map()];
/** The inputs of work orders that have yet to be sent. @type {Buffer[]} */
const unsent = [];
const decoder = new TextDecoder();
let [start, tickedAt, packets, filed, isStopping] = [0, 0, 0, 0, false];

/** @param {Uint8Array} payload */
const stamped = (payload) => ({ at: now() - start, text: decoder.decode(payload) });

/** @type {import("../../../headset/src/client.ts").Handlers} */
const handlers = {
  serving() {
    if (start) return;
    start = now();
    setInterval(tick, 1);
    parentPort?.postMessage({ start });
  },
  moved() {
    if (!start) return;
    record.moves.push(now() - start);
    parentPort?.postMessage({ moves: record.moves });
  },
  liveSent(ticket, input) {
    const packet = byTicket.get(ticket);
    if (packet !== undefined) byInput.set(input, packet);
    byTicket.delete(ticket);
  },
  liveDropped(ticket) {
    const packet = byTicket.get(ticket);
    if (packet !== undefined) acknowledgedAt[packet] = -1;
    byTicket.delete(ticket);
  },
  acknowledged(through) {
    const at = now() - start;
    for (const [input, packet] of byInput) {
      if (input > through) break;
      acknowledgedAt[packet] = at;
      byInput.delete(input);
    }
  },
  output(_, payload) {
    const message = stamped(payload);
    const { type } = JSON.parse(message.text);
    record.messages.push(message);
    if (type === "filed") filed++;
    if (type === "label") parentPort?.postMessage({ labelledAt: message.at });
  },
  transient: ({ payload }) => record.overlays.push(stamped(payload)),
  inputFailed: (input, why) => record.problems.push(`input ${input} failed: ${why}`),
  refused({ can_reopen, message }) {
    if (!can_reopen) throw new Error(`the headset was refused: ${message}`);
  },
  failed(_, message) {
    throw new Error(`the headset failed: ${message}`);
  },
};
const session = new Session(urls, token, handlers, undefined, { tracks: [OVERLAYS] });

function tick() {
  if (unsent.length > 0 && session.pending < BACKLOG) session.send(unsent.shift());
  if (isStopping) return finishIfAnswered();
  const time = now() - start;
  if (time - tickedAt > STALL_MS) record.stalls.push({ at: tickedAt, ms: time - tickedAt });
  tickedAt = time;
  for (; packetDue(packets) <= time; packets++) byTicket.set(session.sendLive(packetAt(packets), TELEMETRY), packets);
  for (; frameDue(record.frames) <= time; record.frames++) sendFrame(record.frames);
}

/** @param {number} frame */
function sendFrame(frame) {
  const header = Buffer.alloc(5, Number(isKey(frame)));
  header.writeUInt32LE(frame);
  const parts = inputsOf("v", Buffer.concat([header, frameAt(frame)]), FRAME_PART_BYTES);
  parts[parts.length - 1].write("V");
  session.sendLive(parts, { ...VIDEO, dependent: !isKey(frame) });
}

/** @param {string} kind @param {Buffer} bytes @param {number} size */
function inputsOf(kind, bytes, size) {
  const length = Math.ceil(bytes.length / size);
  return Array.from({ length }, (_, n) => Buffer.concat([Buffer.from(kind), bytes.subarray(n * size, (n + 1) * size)]));
}

function fileOrder() {
  const frame = record.frames - 1 - Math.floor(Math.random() * Math.min(record.frames / 2, OLDEST_STILL_FRAMES));
  const order = { reference: `${seed}-${record.orders.length}`, note: "Replace the gearbox's seal", frame };
  record.orders.push(order);
  unsent.push(...photograph, Buffer.from(`O${JSON.stringify(order)}`));
}

function finishIfAnswered() {
  if (byTicket.size + byInput.size > 0 || filed < record.orders.length) return;
  parentPort?.postMessage({ record: { ...record, acknowledgedAt: acknowledgedAt.slice(0, packets) } });
  process.exit();
}

parentPort?.on("message", (command) => (command === "order" ? fileOrder() : (isStopping = true)));
