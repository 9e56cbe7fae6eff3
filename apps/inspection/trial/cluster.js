// Hosts and stations under an emulated sky, run by the commands that an operator would type.

import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdirSync, readFileSync, readdirSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

const STATITE = process.env.STATITE ?? "statite";
const SKY = fileURLToPath(new URL("sky.toml", import.meta.url));
/** A thread's count goes when the thread ends, so it is read often. */
const SAMPLE_MS = 100;
const TICKS_PER_SECOND = 100;

export class Cluster {
  /** The processor seconds of each host process, and of each thread that runs jobs. @type {Map<string, number>[]} */
  #seconds = [new Map(), new Map()];
  #sampler = setInterval(() => this.#sample(), SAMPLE_MS);
  #said = "";
  #up;

  /** @param {string} directory @param {{ url: string, token: string }} orders @param {string[]} flags */
  constructor(directory, orders, flags) {
    this.directory = directory;
    const services = join(directory, "services.toml");
    mkdirSync(join(directory, "secrets"), { recursive: true });
    writeFileSync(join(directory, "secrets/orders-token"), orders.token, { mode: 0o600 });
    writeFileSync(services, `[services.orders]\nurl = "${orders.url}"\napps = ["inspection"]\nsecret = "orders-token"\n`);
    const words = ["up", SKY, "--dir", directory, "--services", services, "--console", "127.0.0.1:0", ...flags];
    this.#up = spawn(STATITE, words, { stdio: ["ignore", "pipe", "pipe"] });
    for (const stream of [this.#up.stdout, this.#up.stderr]) stream.on("data", (text) => (this.#said += text));
    process.on("exit", () => this.#up.kill("SIGINT"));
  }

  /** Waits until the cluster is up, and returns its stations' addresses. */
  async stations() {
    while (!this.#said.includes("Ctrl-C")) {
      if (this.#up.exitCode !== null) throw new Error(this.#said);
      await sleep(20);
    }
    return [...this.#said.matchAll(/station \S+ (http:[^#]+)/g)].map((match) => match[1]);
  }

  /** @param {string[]} words */
  async run(...words) {
    const env = { ...process.env, STATITE_CLUSTER: join(this.directory, "cluster.toml") };
    return (await promisify(execFile)(STATITE, words, { env })).stdout.trim();
  }

  /** Presses the console's button, which kills the source, wipes its disk, and restarts it 3 s later. */
  async killSource() {
    const address = this.#said.match(/console is at (\S+)/)?.[1];
    const response = await fetch(`${address}kill`, { method: "POST", headers: { "Statite-Console": "kill" } });
    if (!response.ok) throw new Error(`the source was not killed: ${await response.text()}`);
  }

  /** By the kernel's count, since the start. */
  processorSeconds() {
    this.#sample();
    const [hosts, jobs] = this.#seconds.map((each) => [...each.values()].reduce((sum, seconds) => sum + seconds, 0));
    return { hosts, jobs };
  }

  async stop() {
    clearInterval(this.#sampler);
    if (this.#up.kill("SIGINT")) await once(this.#up, "exit");
  }

  #sample() {
    const [hosts, jobs] = this.#seconds;
    const children = threadsOf(`/proc/${this.#up.pid}`).flatMap((thread) => read(`${thread}/children`).split(" "));
    for (const host of children.filter(Boolean).map((id) => `/proc/${id}`)) {
      if (read(`${host}/cmdline`).split("\0")[1] !== "host") continue;
      noteSeconds(hosts, host);
      for (const thread of threadsOf(host)) {
        if (read(`${thread}/comm`) === "job\n") noteSeconds(jobs, thread);
      }
    }
  }
}

/** @param {Map<string, number>} seconds @param {string} task */
function noteSeconds(seconds, task) {
  const fields = read(`${task}/stat`).split(") ")[1]?.split(" ");
  if (fields) seconds.set(`${task} ${fields[19]}`, (Number(fields[11]) + Number(fields[12])) / TICKS_PER_SECOND);
}

/** @param {string} task */
const threadsOf = (task) => unlessEnded(() => readdirSync(`${task}/task`), []).map((id) => `${task}/task/${id}`);

/** @param {string} path */
const read = (path) => unlessEnded(() => readFileSync(path, "utf8"), "");

/** A process or a thread can end at any moment. @template T @param {() => T} look @param {T} otherwise */
function unlessEnded(look, otherwise) {
  try {
    return look();
  } catch {
    return otherwise;
  }
}
