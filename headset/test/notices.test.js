// What the page says when it is not simply served, and the ways on that it offers.

import assert from "node:assert/strict";
import { copyFile, mkdir, readFile, writeFile } from "node:fs/promises";
import { createServer } from "node:http";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { launch, open, openAndBeServed, shows } from "./browser.js";
import { Cluster, ROOT } from "./cluster.js";

/** `(module (memory (export "memory") 1) (func (export "statite_input") (param i32 i32)))` */
const MUTE_APP = Buffer.from("AGFzbQEAAAABBgFgAn9/AAMCAQAFAwEAAQcaAgZtZW1vcnkCAA1zdGF0aXRlX2lucHV0AAAKBAECAAs=", "base64");

function pageTest(name, body) {
  test(name, { timeout: 180_000 }, async (t) => {
    const cluster = new Cluster();
    t.after(() => cluster.stop());
    await cluster.start();
    await body(cluster, await (await launch(t)).newContext(), t);
  });
}

const addressOf = async (cluster, client = 0) => `${cluster.address}#token=${await cluster.token(client)}`;
const figure = async (page, id) => Number((await page.textContent(`#${id}`)).replaceAll(",", ""));

/** Starts a session of the app in `directory`, and returns the page's address for it. */
async function addressOfNew(cluster, name, directory) {
  await cluster.run("session", "create", name, "--app", directory);
  return `${cluster.address}#token=${await cluster.run("token", name, "--client", "0")}`;
}

async function joinsAfresh(page) {
  await page.click("#afresh");
  await shows(page, "#log li", "Joined afresh");
  await shows(page, "#status", "Live");
  const saved = await figure(page, "saved");
  while ((await figure(page, "saved")) < saved + 50) await sleep(50);
}

pageTest("O2800: a client that has expired can join afresh", async (cluster, context) => {
  const app = join(cluster.directory, "app");
  await mkdir(app);
  for (const name of ["maintenance.wasm", "statite.toml"]) await copyFile(join(ROOT, "apps/maintenance", name), join(app, name));
  const manifest = await readFile(join(app, "statite.toml"), "utf8");
  await writeFile(join(app, "statite.toml"), manifest.replace("[limits]", '[limits]\nclient_expiry = "5s"'));
  const address = await addressOfNew(cluster, "brief", app);
  const page = await openAndBeServed(context, address);
  await page.goto(`${cluster.address}style.css`);
  await sleep(25_000);
  await page.goto(address);
  await shows(page, "#notice", "without the outputs that you have missed");
  await joinsAfresh(page);
});

pageTest("O2801: a client whose tab has crashed can join afresh", async (cluster, context) => {
  // A tab that crashes has no `pagehide`.
  await context.addInitScript(() => addEventListener("pagehide", (event) => event.stopImmediatePropagation()));
  const address = await addressOf(cluster);
  await (await openAndBeServed(context, address)).close();
  const page = await open(context, address);
  await shows(page, "#status", "Refused");
  assert.doesNotMatch(await page.textContent("#notice"), /saved through/);
  await joinsAfresh(page);
});

pageTest("O2803: the inputs that are dropped in a long outage are counted", async (cluster, context) => {
  await context.addInitScript(() => {
    const every = setInterval;
    window.setInterval = (callback, ms) => (ms === 10 && (window.sendTelemetry = callback), every(callback, ms));
  });
  const page = await openAndBeServed(context, await addressOf(cluster));
  assert.equal(await page.isVisible("#dropped"), false);
  await cluster.kill("terminal");
  await page.evaluate(() => Array.from({ length: 6000 }, window.sendTelemetry).length);
  await shows(page, "#pending", /^5,000$/);
  await shows(page, "#dropped", /^[1-9],/);
});

pageTest("O2804: a second tab says that another has the token, and works once that has gone", async (cluster, context) => {
  const address = await addressOf(cluster);
  const [first, second] = [await openAndBeServed(context, address), await open(context, address)];
  await shows(second, "#notice", "another tab");
  await first.goto(`${cluster.address}style.css`);
  await second.reload();
  await shows(second, "#status", "Live");
});

pageTest("O2806: the expert is told that the camera has stopped, until it is back", async (cluster, context) => {
  const address = await addressOf(cluster);
  const technician = await openAndBeServed(context, address);
  const expert = await openAndBeServed(context, `${await addressOf(cluster, 1)}&role=expert`);
  await shows(expert, "#log li", "Receiving the technician's camera");
  await technician.goto(`${cluster.address}style.css`);
  await shows(expert, "#notice", "camera has stopped");
  await technician.goto(address);
  await shows(expert, "#status", "Live");
});

pageTest("O2807: a reload shows how many inputs were saved, in an outage and after a close", async (cluster, context) => {
  const page = await openAndBeServed(context, await addressOf(cluster));
  await cluster.run("session", "close", "job");
  await shows(page, "#notice", "the session was closed");
  const saved = Number(/number (\d+)/.exec(await page.textContent("#notice"))[1]).toLocaleString("en");
  await page.reload();
  await shows(page, "#status", "Refused");
  await shows(page, "#saved", new RegExp(`^${saved}$`));
  await shows(page, "#pending", /^0$/);
  await page.routeWebSocket(/session/, (socket) => socket.close());
  await page.reload();
  await shows(page, "#saved", /^[1-9]/);
});

pageTest("O2808: a token that is cut short can be replaced", async (cluster, context) => {
  const [page, token] = [await open(context, cluster.address), await cluster.token(0)];
  for (const [pasted, status] of [[token.slice(0, -20), "Failed"], [token, "Live"]]) {
    await page.fill("#token", pasted);
    await page.click("text=Join as the technician");
    await shows(page, "#status", status);
  }
});

pageTest("O3321: a service's answer is not taken for another app's output", async (cluster, context, t) => {
  const service = createServer((_, answer) => answer.writeHead(200).end("ok")).listen(8080, cluster.ip);
  t.after(() => service.close().closeAllConnections());
  const app = join(cluster.directory, "app");
  await mkdir(app);
  for (const name of ["maintenance.wasm", "statite.toml"]) await copyFile(join(ROOT, "apps/maintenance", name), join(app, name));
  await writeFile(join(app, "statite.toml"), (await readFile(join(app, "statite.toml"), "utf8")).replace("127.0.0.1", cluster.ip));
  // The app's `Args`, with an overlay each second. No byte is over 127, so they can be given as text.
  const args = Buffer.alloc(120);
  for (const [field, value] of [[1, 32 << 20], [3, 4 << 20], [4, 1 << 20], [12, 1 << 30]]) args.writeUInt32LE(value, 8 * field);
  args.writeDoubleLE(2, 8 * 11);
  await writeFile(join(cluster.directory, "list.json"), JSON.stringify([{ name: "findings", args: args.toString() }]));
  await cluster.run("session", "create", "--from", "list.json", "--app", app);
  const address = `${cluster.address}#token=${await cluster.run("token", "findings", "--client", "0")}`;

  // A tab that crashes has no `pagehide`.
  await context.addInitScript(() => addEventListener("pagehide", (event) => event.stopImmediatePropagation()));
  const first = await openAndBeServed(context, address);
  await shows(first, "#saved", /^[1-9]\d\d/);
  await first.close();
  const page = await open(context, address);
  await page.click("#afresh");
  await shows(page, "#status", /Live|Failed/);
  assert.equal(await page.textContent("#notice"), "");
});

pageTest("O2808: another app is sent nothing", async (cluster, context) => {
  const app = join(cluster.directory, "other");
  await mkdir(app);
  await writeFile(join(app, "statite.toml"), 'name = "other"\nmodule = "other.wasm"\n');
  await writeFile(join(app, "other.wasm"), MUTE_APP);
  const page = await open(context, await addressOfNew(cluster, "other", app));
  await shows(page, "#notice", "only with the maintenance app");
  await sleep(1000);
  assert.deepEqual([await figure(page, "saved"), await figure(page, "pending")], [0, 0]);
});
