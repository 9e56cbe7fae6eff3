// The client as `npm pack` gives it: installed outside the repository, type-checked, and run by Node.js.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { mkdir, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { promisify } from "node:util";
import { Cluster, ROOT, STATITE } from "./cluster.js";

const TSC = join(ROOT, "headset/node_modules/.bin/tsc");

/** Has one input acknowledged, asks for a move, and has another acknowledged by the next host. */
const PROGRAM = `
  import { Session } from "statite-client";

  export function run(url: string, token: string, move: () => void) {
    const hosts: number[] = [];
    const session: Session = new Session(url, token, {
      moved(host) {
        if (!hosts.includes(host) && hosts.push(host) <= 2) session.send(new Uint8Array(8));
      },
      acknowledged(through) {
        if (through === 1) move();
        if (through === 2) console.log(JSON.stringify(session.close()));
      },
    });
    // @ts-expect-error The package has types.
    return () => session.send("text");
  }`;

const MAIN = `
  import { execFile } from "node:child_process";
  import { run } from "./program.mjs";

  const [url, token, statite] = process.argv.slice(2);
  run(url, token, () => execFile(statite, ["session", "move", "job"], { cwd: ".." }));`;

test("the packed client is installed, and follows a session that moves", { timeout: 180_000 }, async (t) => {
  const cluster = new Cluster();
  t.after(() => cluster.stop());
  await cluster.start();
  const project = join(cluster.directory, "project");
  const run = async (program, args, cwd = project) =>
    (await promisify(execFile)(program, args, { cwd, signal: t.signal })).stdout.trim();

  await mkdir(project);
  await writeFile(join(project, "package.json"), "{}");
  await writeFile(join(project, "program.mts"), PROGRAM);
  await writeFile(join(project, "main.mjs"), MAIN);
  const packed = await run("npm", ["pack", "--silent", "--pack-destination", project], join(ROOT, "headset/package"));
  await run("npm", ["install", "--offline", "--no-audit", `./${packed}`]);
  await run(TSC, ["--strict", "--module", "nodenext", "program.mts"]);

  const url = `ws://${cluster.ip}:7300/v1/session`;
  const printed = await run("node", ["--experimental-websocket", "main.mjs", url, await cluster.token(0), STATITE]);
  const { acknowledged, unacknowledged } = JSON.parse(printed);
  assert.deepEqual([acknowledged, unacknowledged], [2, []]);
});
