// Checks every answer of a run, whenever it came.

import assert from "node:assert/strict";
import { crc32 } from "node:zlib";

import { OVERLAYS_PER_SECOND, PACKETS_PER_SECOND, SENSORS, readMedia, telemetry, video } from "./media.js";

/** @typedef {import("./run.js").Run} Run */

/** Two modules of the code. Markers are sought at half size. */
const CORNER_PIXELS = 16;
/** The two networks add in different orders. */
const LOGIT_ERROR = 0.002;

/** @type {{ checksum: number, marker: { text: string, corners: number[][] }, logits: number[] }[]} */
const ANSWERS = JSON.parse(readMedia("answers.json").toString());

/** Throws at the first that is wrong. @param {Run} run @param {boolean} hasVision */
export function checkAnswers(run, hasVision) {
  assert.deepEqual([...run.problems, ...ofType(run, "error")], []);
  checkOverlays(run);
  if (hasVision) checkVision(run);
  checkOrders(run);
  const [one, other] = run.replays;
  assert.ok(one.state && one.state === other.state, "replays on two engines end in different states");
}

/** @param {Run} run @param {string} type */
export const ofType = (run, type) => run.messages.filter((message) => message.type === type);

/** The sixtieth of a second that a packet belongs to. The first packet of each brings an overlay. @param {number} packet */
export const tickOf = (packet) => Math.floor((packet * OVERLAYS_PER_SECOND) / PACKETS_PER_SECOND);

/** Each overlay must sum up exactly the packets that were not reported as dropped, once each and in order. @param {Run} run */
function checkOverlays(run) {
  const [packetAt, right] = [telemetry(run.seed), new Map()];
  const blank = () => Array.from({ length: SENSORS }, () => [Infinity, -Infinity, 0]);
  let [packets, checksum, previous, sensors] = [0, 0, 0, blank()];
  run.acknowledgedAt.forEach((at, through) => {
    if (at < 0) return;
    const packet = packetAt(through).subarray(1);
    [packets, checksum] = [packets + 1, crc32(packet, checksum)];
    sensors.forEach((sensor, number) => {
      const reading = packet.readInt16LE(4 + 2 * number);
      [sensor[0], sensor[1], sensor[2]] = [Math.min(sensor[0], reading), Math.max(sensor[1], reading), sensor[2] + reading];
    });
    if (tickOf(through) !== tickOf(previous)) {
      right.set(through, { through, packets, checksum, sensors });
      sensors = blank();
    }
    previous = through;
  });
  const markersIn = new Map(ofType(run, "sight").map(({ frame, sight }) => [frame, sight.markers]));
  const labelOf = new Map(ofType(run, "label").map(({ frame, label }) => [frame, label]));
  for (const overlays of [run.overlays, run.watched.overlays.map(({ text }) => JSON.parse(text))]) {
    assertRising(overlays.map((overlay) => overlay.telemetry.through), "overlays");
    for (const overlay of overlays) {
      assert.deepEqual(overlay.telemetry, right.get(overlay.telemetry.through));
      if (overlay.markers) assert.deepEqual(overlay.markers[1], markersIn.get(overlay.markers[0]));
      if (overlay.label) assert.deepEqual(overlay.label[1], labelOf.get(overlay.label[0]));
    }
  }
}

/** @param {Run} run */
function checkVision(run) {
  const [sights, labels] = [ofType(run, "sight"), ofType(run, "label")];
  for (const [what, results] of Object.entries({ sights, labels, previews: run.watched.previews })) {
    assertRising(results.map(({ frame }) => frame), what);
  }
  for (const { frame, sight } of sights) {
    const { checksum, marker } = ANSWERS[frame % ANSWERS.length];
    assert.equal(sight.checksum, checksum, `frame ${frame} was not decoded as ffmpeg decodes it`);
    for (const { text, corners } of sight.markers ?? []) {
      const error = Math.max(...marker.corners.flat().map((right, n) => Math.abs(corners.flat()[n] - right)));
      assert.ok(text === marker.text && error <= CORNER_PIXELS, `frame ${frame} has no ${text} at ${corners}`);
    }
  }
  const searched = sights.filter(({ sight }) => sight.markers);
  assert.ok(searched.filter(({ sight }) => sight.markers.length === 1).length > 0.9 * searched.length, "markers were missed");
  for (const { frame, label } of labels) {
    const { logits } = ANSWERS[frame % ANSWERS.length];
    const isClose = [logits[label.class], Math.max(...logits)].every((right) => Math.abs(label.score - right) < LOGIT_ERROR);
    assert.ok(isClose, `frame ${frame} is not ${JSON.stringify(label)}`);
  }
  const firsts = new Map();
  for (const { frame, jpeg } of run.watched.previews) {
    assert.deepEqual([...jpeg.subarray(0, 2), ...jpeg.subarray(-2)], [0xff, 0xd8, 0xff, 0xd9], "a preview is not a JPEG file");
    assert.equal(crc32(jpeg), firsts.get(frame % ANSWERS.length) ?? crc32(jpeg), "two previews of one picture differ");
    firsts.set(frame % ANSWERS.length, crc32(jpeg));
  }
}

/** @param {Run} run */
function checkOrders(run) {
  const [photograph, frameAt] = [readMedia("photograph.jpg").toString("base64"), video()];
  const told = ofType(run, "filed").map(({ reference, outcome, status, id }) => [reference, outcome, status, id]);
  // A handover just before the kill spares the order's sender.
  const isUnknown = (/** @type {number} */ id) => id === run.faults.killedOrder && run.server.abandoned.has(id);
  const rightly = (/** @type {number} */ id) => (isUnknown(id) ? ["unknown", undefined, undefined] : ["answered", 201, id]);
  assert.deepEqual(told, run.orders.map(({ reference }, n) => [reference, ...rightly(n + 1)]));
  assert.equal(run.server.applied.length, run.orders.length, "an order was stored twice, or not at all");
  run.server.applied.forEach(({ order: { reference, note, still }, ...applied }, n) => {
    assert.deepEqual([reference, note], [run.orders[n].reference, run.orders[n].note]);
    assert.ok(applied.photograph === photograph, `order ${n} has the wrong photograph`);
    assert.ok(still && still.frame <= run.orders[n].frame, `order ${n} has no still from before its frame`);
    assert.ok(still.h264 === frameAt(still.frame).toString("base64"), `order ${n} has the wrong still`);
  });
}

/** @param {number[]} numbers @param {string} what */
function assertRising(numbers, what) {
  assert.ok(numbers.length > 0, `there were no ${what}`);
  assert.ok(numbers.every((number, n) => n === 0 || number > numbers[n - 1]), `${what} were repeated or out of order`);
}
