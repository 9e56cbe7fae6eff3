// Both pages in headless Chromium, across a handover, a killed source, a killed terminal and a reload.

import assert from "node:assert/strict";
import { existsSync } from "node:fs";
import { delimiter, join } from "node:path";
import { test } from "node:test";
import { chromium } from "playwright-core";
import { Cluster, ROOT } from "./cluster.js";

const BROWSER =
  process.env.CHROMIUM ??
  process.env.PATH.split(delimiter)
    .map((directory) => join(directory, "chromium"))
    .find(existsSync);

const figure = async (page, id) => Number((await page.textContent(`#${id}`)).replaceAll(",", ""));
const shows = (page, selector, text) => page.locator(selector, { hasText: text }).first().waitFor();
const screenshot = (page, name) => page.screenshot({ path: join(ROOT, "target/screenshots", `${name}.png`) });

/** Waits until the page is live, and has had this many more inputs saved and outputs delivered. */
async function carriesOn(page, count) {
  await shows(page, "#status", "Live");
  const [saved, outputs] = [await figure(page, "saved"), await figure(page, "outputs")];
  const giveUp = Date.now() + 30_000;
  while ((await figure(page, "saved")) < saved + count || (await figure(page, "outputs")) < outputs + count) {
    assert.ok(Date.now() < giveUp, `stuck: ${await page.textContent("#status")}`);
    await page.waitForTimeout(50);
  }
}

/** Checks the frames beneath the page: outputs in order, and one receipt for each input of `client`. */
function witness(page, client) {
  const seen = { outputs: 0, receipts: 0, faults: [] };
  page.on("pageerror", (error) => seen.faults.push(String(error)));
  page.on("websocket", (socket) => {
    // A page that is being unloaded may not have read its last frames, so a connection may start earlier.
    let last;
    socket.on("framereceived", ({ payload }) => {
      if (typeof payload === "string") return;
      const number = Number(payload.readBigUInt64BE(0));
      if (last === undefined ? number > seen.outputs + 1 : number !== last + 1) seen.faults.push(`output ${number}`);
      last = number;
      if (number <= seen.outputs) return;
      seen.outputs = number;
      const isReceipt = [2, 6].includes(payload[16]) && payload.readUInt32LE(20) === client;
      if (isReceipt && Number(payload.readBigUInt64LE(32)) !== ++seen.receipts) seen.faults.push(`receipt in ${number}`);
    });
  });
  return seen;
}

test("a technician and an expert work through every interruption", { timeout: 180_000 }, async (t) => {
  assert.ok(BROWSER, "install chromium, or set CHROMIUM");
  const cluster = new Cluster();
  t.after(() => cluster.stop());
  await cluster.start();
  const browser = await chromium.launch({ executablePath: BROWSER });
  t.after(() => browser.close());
  const newPage = () => browser.newPage({ viewport: { width: 1360, height: 830 } });
  const [technician, expert] = [await newPage(), await newPage()];
  const witnesses = [witness(technician, 0), witness(expert, 1)];
  const bothCarryOn = () => Promise.all([carriesOn(technician, 200), carriesOn(expert, 8)]);

  await technician.goto(cluster.address);
  await screenshot(technician, "headset-join");
  await technician.fill("#token", await cluster.token(0));
  await technician.click("text=Join as the technician");
  await carriesOn(technician, 200);
  await expert.goto(`${cluster.address}#role=expert&token=${await cluster.token(1)}`);
  await shows(expert, "#log li", "Receiving the technician's camera");

  const { from, to } = JSON.parse(await cluster.run("session", "move", "job", "--json"));
  for (const page of [technician, expert]) await shows(page, "#log li", `Moved from host ${from} to host ${to}`);
  await bothCarryOn();

  await cluster.kill(to);
  for (const page of [technician, expert]) await shows(page, "#log li", `Moved from host ${to} to`);
  await bothCarryOn();
  await expert.click("#view", { position: { x: 410, y: 205 } });
  await shows(technician, "#log li", "The expert pointed");
  assert.ok((await figure(technician, "latency")) > 0);
  await screenshot(technician, "headset-technician");
  await screenshot(expert, "headset-expert");

  await cluster.kill("terminal");
  await shows(technician, "#status", "Reconnecting");
  await screenshot(technician, "headset-reconnecting");
  assert.ok((await figure(technician, "pending")) > 0);
  await cluster.startTerminal();
  await bothCarryOn();

  const savedBefore = await figure(technician, "saved");
  await technician.reload();
  await bothCarryOn();
  assert.ok((await figure(technician, "saved")) > savedBefore);

  await cluster.run("session", "close", "job");
  for (const page of [technician, expert]) await shows(page, "#notice", "the session was closed");
  await screenshot(technician, "headset-closed");
  assert.deepEqual(witnesses.flatMap(({ faults }) => faults), []);
  assert.equal(witnesses[0].receipts, await figure(technician, "saved"));
});
