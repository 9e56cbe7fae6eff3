// The trial. It exits with 1 if an answer is wrong, or if a figure misses its target.

import { randomInt } from "node:crypto";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";

import { checkAnswers, ofType } from "./answers.js";
import { AFTER_FAULT_MS, costs, expertLags, frameDelays, plannedMoves, quantile, telemetryFigures, visionStops } from "./figures.js";
import { run, until } from "./run.js";

/** @typedef {import("./run.js").Run} Run */

const { values: options } = parseArgs({
  options: {
    handovers: { type: "string", default: "60" },
    outage: { type: "string", default: "10" },
    "slow-call": { type: "string", default: "25" },
    comparisons: { type: "string", default: "30" },
    "answers-only": { type: "boolean", default: false },
    out: { type: "string", default: "target/trial" },
  },
});
const [handovers, outageMs, comparisonMs] = [Number(options.handovers), 1000 * Number(options.outage), 1000 * Number(options.comparisons)];
const slowCallMs = 1000 * Number(options["slow-call"]);
if (!(slowCallMs >= 0 && slowCallMs < 100_000 && handovers >= 0 && handovers <= 400 && outageMs >= 0 && comparisonMs > 0)) {
  throw new RangeError("--handovers takes a number up to 400, and --outage, --slow-call (under 100) and --comparisons take seconds");
}
const flags = ["--seed", String(randomInt(2 ** 32))];

/** The faults come after a third and two thirds of the handovers. @param {import("./run.js").Stage} stage */
async function withFaults({ cluster, server, headset, link, faults, time }) {
  const planned = () => plannedMoves({ faults, moves: headset.said.moves ?? [], end: time() }).length;
  const awaitHandovers = async (/** @type {number} */ count) => {
    for (let seen = planned(); seen < count; seen++) await until("a handover", () => planned() > seen);
  };
  /** Has the server do something between storing an order and answering it. @param {(id: number) => Promise<void>} act */
  const duringAnOrder = async (act) => {
    /** @type {Promise<void> | undefined} */
    let acting;
    server.beforeAnswering = async (id) => void (acting || (await (acting = act(id))));
    headset.postMessage("order");
    await until("an order", () => acting !== undefined);
    await acting;
  };

  await duringAnOrder(async () => {
    const began = time();
    await sleep(slowCallMs);
    faults.slowCall = [began, time()];
  });
  await awaitHandovers(handovers / 3);

  // The server has stored this order when its sender dies, so nobody can learn of that.
  await duringAnOrder(async (id) => {
    [faults.killedAt, faults.killedOrder] = [time(), id];
    await cluster.killSource();
    await sleep(1000);
  });
  await sleep(AFTER_FAULT_MS);
  await awaitHandovers((2 * handovers) / 3);

  faults.outage = [time(), Infinity];
  link.postMessage("down");
  headset.postMessage("order");
  await sleep(outageMs);
  const end = (faults.outage[1] = time());
  link.postMessage("up");
  await until("vision to work again", () => headset.said.labelledAt > end + 2000);
  await awaitHandovers(handovers);
}

/** @param {Run} trial */
function printAnswers(trial) {
  const [{ server, watched }, count] = [trial, (/** @type {string} */ type) => ofType(trial, type).length];
  const [called, answered] = trial.faults.slowCall ?? [0, 0];
  const unknown = ofType(trial, "filed").filter(({ outcome }) => outcome === "unknown").length;
  console.log(`Every answer is right, over ${trial.moves.length} moves in ${Math.round(trial.end / 1000)} s (${flags.join(" ")}):
  ${trial.acknowledgedAt.length} packets, ${trial.overlays.length} overlays, ${count("sight")} frames, ${count("label")} labels
  ${watched.overlays.length} overlays and ${watched.previews.length} previews for the expert, who missed ${watched.missed}
  ${server.applied.length} work orders stored once each, and ${unknown} of them reported as unknown, after the kill
  a call of ${Math.round((answered - called) / 1000)} s answered across ${trial.moves.filter((at) => at > called && at < answered).length} moves
  ${trial.replays[0].turns} turns replayed from the save, to the same state on two engines, with no job run`);
}

/** Returns whether all meet their targets. @param {Run} trial @param {Run} blind @param {Run} still */
function printFigures(trial, blind, still) {
  const [telemetry, without] = [telemetryFigures(trial), telemetryFigures(blind)];
  const [cost, least] = [costs(trial), costs(still)];
  const [frames, labels, lags] = [visionStops(trial, "sight"), visionStops(trial, "label"), expertLags(trial)];
  const delays = frameDelays(trial);
  const spread = (/** @type {ArrayLike<number>} */ values, shares = [0.5, 0.95, 1]) =>
    shares.map((share) => quantile(values, share).toFixed(1)).join("/");
  /** @param {"answered" | "shown"} kind @returns {[number, number, string]} */
  const added = (kind) => [
    // A run without vision that is the slower one was disturbed, and shows nothing.
    Math.abs(quantile(telemetry[kind], 0.5) - quantile(without[kind], 0.5)),
    2,
    `p50/p99 ${spread(telemetry[kind], [0.5, 0.99])}, without ${spread(without[kind], [0.5, 0.99])}`,
  ];
  /** What, its value, the most that it may be, and details. @type {[string, number, number?, string?][]} */
  const rows = [
    ["Packets dropped outside the outage", telemetry.dropped, 0],
    ["Pause at p95, ms", quantile(telemetry.pauses, 0.95), 10, `${spread(telemetry.pauses)}, control ${spread(telemetry.controls)}`],
    ["Vision changes latency by, ms", ...added("answered")],
    ["  and to the next overlay by, ms", ...added("shown")],
    ["Frames stop for longer by, ms", quantile(frames, 1), undefined, spread(frames)],
    ["Labels stop for longer by, ms", quantile(labels, 1), undefined, spread(labels)],
    ["Jobs' cost over one host's", cost.jobMsPerFrame / least.jobMsPerFrame, 1.3, `one needs ${least.jobMsPerFrame.toFixed(1)} ms a frame`],
    ["Current after the outage, ms", telemetry.afterOutage, 1000],
    ["Expert behind, ms", quantile(lags, 1), undefined, spread(lags)],
    ["Wait after the kill, ms", telemetry.afterKill, 2000],
    ["Frames missed outside faults", cost.framesMissed],
    ["From frame to result at p95, ms", quantile(delays, 0.95), undefined, spread(delays)],
    ["Cores of all hosts", cost.cores, undefined, `without vision ${costs(blind).cores.toFixed(2)}, unmoved ${least.cores.toFixed(2)}`],
    ["From creation to service, ms", trial.startMs],
  ];
  console.log(`\nOver ${telemetry.pauses.length} planned handovers. Three figures are p50/p95/max.`);
  for (const [what, value, most, details = ""] of rows) {
    const verdict = most === undefined ? "" : `${value <= most ? "within" : "MISSES"} ${most}`;
    console.log(`${what.padEnd(35)}${value.toFixed(2).padStart(8)}  ${verdict.padEnd(12)} ${details}`.trimEnd());
  }
  return rows.every(([, value, most]) => most === undefined || value <= most);
}

const trial = await run(join(options.out, "faults"), { flags }, withFaults);
checkAnswers(trial, true);
printAnswers(trial);
if (!options["answers-only"]) {
  const blind = await run(join(options.out, "no-vision"), { flags, args: "no-vision" }, () => sleep(comparisonMs));
  checkAnswers(blind, false);
  const still = await run(join(options.out, "unmoved"), { flags: ["--set", "sky.speedup=0.01"] }, () => sleep(comparisonMs));
  checkAnswers(still, true);
  if (still.moves.length > 0) throw new Error("the session that was to stay on one host has moved");
  console.log(`So is every answer without vision, and unmoved, where the save has ${still.replays[0].turns} turns.`);
  process.exitCode = printFigures(trial, blind, still) ? 0 : 1;
}
