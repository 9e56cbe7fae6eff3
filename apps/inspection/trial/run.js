// One session from its creation to its save, with a headset, an expert and the server, while a script does things to it.

import { randomUUID } from "node:crypto";
import { rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { Worker } from "node:worker_threads";

import { Cluster } from "./cluster.js";
import { now } from "./media.js";
import { OrderServer } from "./server.js";

const APP = fileURLToPath(new URL("..", import.meta.url));
const EXPERT_BITS_PER_SECOND = 2e6;
const ORDER_EVERY_MS = 20_000;
const LONGEST_WAIT_MS = 120_000;
/** Times and costs count from here on. Until then Node.js is still compiling the clients. */
export const WARM_UP_MS = 3000;

/** Waits for a value that is not falsy. @template T @param {string} what @param {() => T} look */
export async function until(what, look) {
  for (const began = now(); !look(); await sleep(10)) {
    if (now() - began > LONGEST_WAIT_MS) throw new Error(`waited in vain for ${what}`);
  }
  return look();
}

/** A thread. `said` has the latest value of each key that it has posted. */
class Thread extends Worker {
  /** @type {Record<string, any>} */
  said = {};

  /** @param {string} file @param {object} workerData */
  constructor(file, workerData) {
    super(new URL(file, import.meta.url), { workerData });
    this.on("message", (message) => Object.assign(this.said, message));
  }

  /** @param {string} key */
  says(key) {
    return until(`a client's ${key}`, () => this.said[key]);
  }
}

/**
 * Times are milliseconds from the headset's start.
 * @typedef {{ killedAt?: number, killedOrder?: number, slowCall?: [number, number], outage?: [number, number] }} Faults
 * @typedef {{ cluster: Cluster, server: OrderServer, headset: Thread, link: Thread, faults: Faults, time: () => number }} Stage
 * @typedef {Awaited<ReturnType<typeof run>>} Run
 */

/**
 * @param {string} directory
 * @param {{ args?: string, flags?: string[] }} settings The app's arguments, and flags for `statite up`.
 * @param {(stage: Stage) => Promise<unknown>} script
 */
export async function run(directory, { args = "", flags = [] }, script) {
  const [seed, server] = [randomUUID(), new OrderServer(randomUUID())];
  const cluster = new Cluster(directory, { url: await server.listen(), token: server.token }, flags);
  const stations = await cluster.stations();
  const link = new Thread("link.js", { stations });
  const slowLink = new Thread("link.js", { stations, bitsPerSecond: EXPERT_BITS_PER_SECOND });

  const createdAt = now();
  const { id } = JSON.parse(await cluster.run("session", "create", "turbine-7", "--app", APP, "--args", args, "--json"));
  const [technician, watcher] = await Promise.all(["0", "1"].map((client) => cluster.run("token", id, "--client", client)));
  const headset = new Thread("headset.js", { urls: await link.says("urls"), token: technician, seed });
  const start = Number(await headset.says("start"));
  const expert = new Thread("expert.js", { urls: await slowLink.says("urls"), token: watcher, start });
  await sleep(WARM_UP_MS);

  /** @type {Faults} */
  const faults = {};
  const [time, before] = [() => now() - start, cluster.processorSeconds()];
  const orders = setInterval(() => headset.postMessage("order"), ORDER_EVERY_MS);
  await script({ cluster, server, headset, link, faults, time });
  clearInterval(orders);
  const [end, after] = [time(), cluster.processorSeconds()];
  for (const client of [headset, expert]) client.postMessage("stop");
  /** @type {[import("./headset.js").HeadsetRecord, import("./expert.js").ExpertRecord]} */
  const [sent, watched] = [await headset.says("record"), await expert.says("record")];

  const save = join(directory, `save-${seed}`);
  await cluster.run("session", "close", id, "--save", save);
  await Promise.all([cluster.stop(), ...[headset, expert, link, slowLink].map((thread) => thread.terminate())]);
  const replay = async (/** @type {string} */ engine) => JSON.parse(await cluster.run("replay", save, "--engine", engine, "--json"));
  const replays = await Promise.all(["cranelift", "winch"].map(replay));
  rmSync(save, { recursive: true });

  const seconds = { hosts: after.hosts - before.hosts, jobs: after.jobs - before.jobs };
  const messages = sent.messages.map(({ at, text }) => ({ at, ...JSON.parse(text) }));
  const overlays = sent.overlays.map(({ at, text }) => ({ at, ...JSON.parse(text) }));
  const previews = watched.previews.map(({ at, frame }) => ({ at, frame }));
  const times = { start, moves: sent.moves, stalls: sent.stalls, faults, messages, previews, acknowledgedAt: [...sent.acknowledgedAt] };
  writeFileSync(join(directory, "times.json"), JSON.stringify(times));
  return { ...sent, messages, overlays, seed, watched, server, faults, end, seconds, replays, startMs: start - createdAt };
}
