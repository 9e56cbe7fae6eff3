// Times and costs, from what the clients and the kernel recorded. README.md defines each.

import { ofType, tickOf } from "./answers.js";
import { PACKETS_PER_SECOND, frameDue, packetDue } from "./media.js";
import { WARM_UP_MS } from "./run.js";

/** @typedef {import("./run.js").Run} Run */

/** A handover that comes this soon after a fault does not count as planned. */
export const AFTER_FAULT_MS = 5000;
/** What was due this long before a fault may still have been under way. */
const BEFORE_FAULT_MS = 100;
/** Around a handover: the span of the pause, the time before it that gives the usual latency, and the time in which vision may stop. */
const [SPAN_MS, USUAL_MS, VISION_MS] = [500, 2000, 2000];
/** An overlay is current if its newest packet was due this recently. */
const CURRENT_MS = 100;

/** @param {ArrayLike<number>} values @param {number} share */
export const quantile = (values, share) => Float64Array.from(values).sort()[Math.ceil(share * values.length) - 1] ?? NaN;

/** Whether no fault touches a span. @param {import("./run.js").Faults} faults @param {number} from @param {number} to */
function isCalm({ killedAt = Infinity, outage = [Infinity, Infinity] }, from, to = from) {
  const isClear = (/** @type {number[]} */ [start, end]) => to < start - BEFORE_FAULT_MS || from > end + AFTER_FAULT_MS;
  return from >= WARM_UP_MS && isClear([killedAt, killedAt]) && isClear(outage);
}

/** @param {{ faults: import("./run.js").Faults, moves: number[], end: number }} run */
export const plannedMoves = ({ faults, moves, end }) =>
  moves.filter((at) => isCalm(faults, at - SPAN_MS, at + VISION_MS) && at + VISION_MS < end);

/** @param {Run} run */
export function telemetryFigures(run) {
  const [answered, shown] = [new Float64Array(run.acknowledgedAt.length), new Float64Array(run.acknowledgedAt.length)];
  let next = 0;
  run.acknowledgedAt.forEach((acknowledgedAt, packet) => {
    while (run.overlays[next]?.telemetry.through < packet) next++;
    shown[packet] = (run.overlays[next]?.at ?? Infinity) - packetDue(packet);
    const overlay = tickOf(packet) === tickOf(packet - 1) ? 0 : shown[packet];
    answered[packet] = acknowledgedAt < 0 ? Infinity : Math.max(acknowledgedAt - packetDue(packet), overlay);
  });
  const between = (/** @type {number[]} */ ...span) => answered.subarray(...span.map((ms) => (ms * PACKETS_PER_SECOND) / 1000));
  const pauseAt = (/** @type {number} */ at) =>
    quantile(between(at - SPAN_MS, at + SPAN_MS), 1) - quantile(between(at - SPAN_MS - USUAL_MS, at - SPAN_MS), 0.5);
  const midway = run.moves.slice(1).map((at, n) => (at + run.moves[n]) / 2);
  const calm = (/** @type {Float64Array} */ all) => all.filter((_, packet) => isCalm(run.faults, packetDue(packet)));
  const [down, up] = run.faults.outage ?? [Infinity, Infinity];
  const current = run.overlays.find(({ at, telemetry }) => at > up && at - packetDue(telemetry.through) < CURRENT_MS);
  const isInOutage = (/** @type {number} */ packet) => packetDue(packet) > down - BEFORE_FAULT_MS && packetDue(packet) < up;
  return {
    pauses: plannedMoves(run).map(pauseAt),
    controls: plannedMoves({ ...run, moves: midway }).map(pauseAt),
    answered: calm(answered),
    shown: calm(shown),
    dropped: run.acknowledgedAt.filter((at, packet) => at < 0 && !isInOutage(packet)).length,
    afterKill: quantile(between(run.faults.killedAt ?? 0, (run.faults.killedAt ?? 0) + AFTER_FAULT_MS), 1),
    afterOutage: (current?.at ?? Infinity) - up,
  };
}

/** At each planned handover, by how much the longest wait for a result exceeds the median wait. @param {Run} run @param {string} type */
export function visionStops(run, type) {
  const times = ofType(run, type).map(({ at }) => at);
  const gaps = times.slice(1).map((to, n) => ({ from: times[n], to, ms: to - times[n] }));
  const usual = quantile(gaps.map(({ ms }) => ms), 0.5);
  const calm = gaps.filter(({ from, to }) => isCalm(run.faults, from, to));
  const around = (/** @type {number} */ at) => calm.filter(({ from, to }) => to > at - SPAN_MS && from < at + VISION_MS);
  return plannedMoves(run).map((at) => quantile(around(at).map(({ ms }) => ms), 1) - usual);
}

/** @param {Run} run */
export function costs(run) {
  const frames = ofType(run, "sight").filter(({ at }) => at > WARM_UP_MS && at < run.end).length;
  const decoded = new Set(ofType(run, "sight").map(({ frame }) => frame));
  const due = Array.from({ length: run.frames }, (_, frame) => frame).filter((frame) => frameDue(frame) < run.end - VISION_MS);
  return {
    jobMsPerFrame: (1000 * run.seconds.jobs) / frames,
    cores: (1000 * run.seconds.hosts) / (run.end - WARM_UP_MS),
    framesMissed: due.filter((frame) => isCalm(run.faults, frameDue(frame)) && !decoded.has(frame)).length,
  };
}

/** @param {Run} run */
export const frameDelays = (run) =>
  ofType(run, "sight").flatMap(({ at, frame }) => (isCalm(run.faults, frameDue(frame), at) ? [at - frameDue(frame)] : []));

/** The age of what the expert sees, just before it is replaced. @param {Run} run */
export function expertLags({ watched, faults, end }) {
  const previews = watched.previews.map(({ at, frame }) => ({ at, due: frameDue(frame) }));
  const overlays = watched.overlays.map(({ at, text }) => ({ at, due: packetDue(JSON.parse(text).telemetry.through) }));
  const faultStarts = [faults.killedAt ?? Infinity, faults.outage?.[0] ?? Infinity];
  return [previews, overlays].flatMap((track) =>
    track.flatMap(({ at, due }, n) => {
      const until = Math.min(track[n + 1]?.at ?? end, ...faultStarts.filter((start) => start > at));
      return isCalm(faults, at) ? [until - due] : [];
    }),
  );
}
