// Real hosts, stations and a terminal, set up by the same commands that an operator would type.

import { execFile, spawn } from "node:child_process";
import { randomInt } from "node:crypto";
import { once } from "node:events";
import { mkdtemp, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

export const ROOT = fileURLToPath(new URL("../..", import.meta.url));
export const STATITE = resolve(process.env.STATITE ?? join(ROOT, "target/release/statite"));
const APP = join(ROOT, "apps/maintenance");
const HOSTS = [0, 1, 2, 3];

/** A cluster with one session of the reference app, called `job`. */
export class Cluster {
  // A loopback address of its own lets each cluster use fixed ports.
  ip = `127.${randomInt(200, 250)}.${randomInt(256)}.${randomInt(1, 255)}`;
  address = `http://${this.ip}:7300/`;
  processes = new Map();

  async start({ stationsKnowEachOther = false } = {}) {
    this.directory = await mkdtemp(join(tmpdir(), "statite-headset-"));
    const port = (host, next = 0) => `${this.ip}:${7400 + 2 * host + next}`;
    await this.run("keys", "new", ".", "--hosts", HOSTS.map((host) => port(host)).join());
    for (const host of HOSTS) {
      const config = `
        id = ${host}
        cluster = "cluster.toml"
        credentials = "host-${host}.credential"
        log_directory = "${host}/log"
        base_directory = "${host}/bases"
        bind = { live = "${port(host)}", bulk = "${port(host, 1)}" }`;
      await writeFile(join(this.directory, `host-${host}.toml`), config);
      this.processes.set(host, spawn(STATITE, ["host", `host-${host}.toml`], { cwd: this.directory, stdio: "ignore" }));
    }
    for (const number of [1, 2]) {
      const name = `station-farm-${number}`;
      const words = ["station", `${name}.credential`, "--directory", name, "--listen", `${this.ip}:${7310 + number}`];
      if (stationsKnowEachOther) words.push("--other-station", `http://${this.ip}:${7313 - number}`);
      const station = spawn(STATITE, words, { cwd: this.directory, stdio: ["ignore", "pipe", "ignore"] });
      this.processes.set(name, station);
      await once(station.stdout, "data");
    }
    this.session = JSON.parse(await this.run("session", "create", "job", "--app", APP, "--json")).id;
    await this.startTerminal();
  }

  async startTerminal() {
    const terminal = spawn(STATITE, ["terminal", "--listen", `${this.ip}:7300`], { cwd: this.directory });
    this.processes.set("terminal", terminal);
    await once(terminal.stdout, "data");
  }

  token(client) {
    return this.run("token", this.session, "--client", String(client));
  }

  async run(...args) {
    return (await promisify(execFile)(STATITE, args, { cwd: this.directory })).stdout.trim();
  }

  /** Kills a host, by its number, or the `"terminal"`, without warning. */
  async kill(name) {
    const child = this.processes.get(name);
    this.processes.delete(name);
    if (child.kill("SIGKILL")) await once(child, "exit");
  }

  async stop() {
    await Promise.all([...this.processes.keys()].map((name) => this.kill(name)));
    await rm(this.directory, { recursive: true });
  }
}
