// What the headset sends, and when. Every thread computes the same from the same seed.

import { createHash } from "node:crypto";
import { readFileSync } from "node:fs";

export const [PACKETS_PER_SECOND, OVERLAYS_PER_SECOND, FRAMES_PER_SECOND] = [3500, 60, 30];
export const [OVERLAYS, PREVIEWS] = [0, 1];
export const SENSORS = 38;
const KEY_EVERY = 30;
const ACCESS_UNIT_DELIMITER = Buffer.from([0, 0, 0, 1, 9]);
/** A prime, so that a packet's readings come again only after this many packets. */
const NOISE_BYTES = 4_000_037;

/** Milliseconds, on a clock that all threads share. */
export const now = () => Number(process.hrtime.bigint()) / 1e6;

/** @param {string} name */
export const readMedia = (name) => readFileSync(new URL(`../target/media/${name}`, import.meta.url));

/** When it is due, in milliseconds from the start. @param {number} packet */
export const packetDue = (packet) => (packet * 1000) / PACKETS_PER_SECOND;

/** @param {number} frame */
export const frameDue = (frame) => (frame * 1000) / FRAMES_PER_SECOND;

/** @param {number} frame */
export const isKey = (frame) => frame % KEY_EVERY === 0;

/** The video repeats without end. @returns {(frame: number) => Buffer} */
export function video() {
  const [stream, frames] = [readMedia("video.h264"), /** @type {Buffer[]} */ ([])];
  for (let start = 0; start >= 0; ) {
    const next = stream.indexOf(ACCESS_UNIT_DELIMITER, start + 1);
    frames.push(stream.subarray(start, next < 0 ? undefined : next));
    start = next;
  }
  return (frame) => frames[frame % frames.length];
}

/**
 * Each call overwrites the input that the last returned.
 * @param {string} seed
 * @returns {(packet: number) => Buffer}
 */
export function telemetry(seed) {
  const noise = createHash("shake128", { outputLength: NOISE_BYTES + 2 * SENSORS }).update(seed).digest();
  const input = Buffer.alloc(5 + 2 * SENSORS, "T");
  return (packet) => {
    const start = (packet * 2 * SENSORS) % NOISE_BYTES;
    noise.copy(input, input.writeUInt32LE(packet, 1), start, start + 2 * SENSORS);
    return input;
  };
}
