// Both pages in headless Chromium, across a handover, a killed source, a killed terminal and a reload.

import assert from "node:assert/strict";
import { test } from "node:test";
import { launch, screenshot, shows } from "./browser.js";
import { Cluster } from "./cluster.js";

const figure = async (page, id) => Number((await page.textContent(`#${id}`)).replaceAll(",", ""));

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

/**
 * Runs in the page, beneath its client, and carries on across a reload. Outputs must come in order with
 * no gap or repeat, with one receipt for each input of `client`.
 */
function observer(client) {
  const seen = JSON.parse(sessionStorage.getItem("seen")) ?? { outputs: 0, receipts: 0, faults: [] };
  window.seen = seen;
  addEventListener("pagehide", () => sessionStorage.setItem("seen", JSON.stringify(seen)));
  addEventListener("error", ({ message }) => seen.faults.push(message));
  addEventListener("unhandledrejection", ({ reason }) => seen.faults.push(String(reason)));
  const check = (what, number, expected) => number === expected || seen.faults.push(`${what} ${number}, not ${expected}`);
  window.WebSocket = class extends WebSocket {
    constructor(url) {
      super(url);
      let firstPart;
      this.addEventListener("message", ({ data }) => {
        if (typeof data === "string") return;
        const frame = new DataView(data);
        if (frame.getBigInt64(0) === -1n) return void (firstPart ??= new DataView(data, 8));
        const payload = firstPart ?? new DataView(data, 16);
        firstPart = undefined;
        check("output", Number(frame.getBigUint64(0)), ++seen.outputs);
        const isReceipt = [2, 6].includes(payload.getUint8(0)) && payload.getUint32(4, true) === client;
        if (isReceipt) check("receipt", Number(payload.getBigUint64(16, true)), ++seen.receipts);
      });
    }
  };
}

test("a technician and an expert work through every interruption", { timeout: 180_000 }, async (t) => {
  const cluster = new Cluster();
  t.after(() => cluster.stop());
  await cluster.start();
  const browser = await launch(t);
  const newPage = () => browser.newPage({ viewport: { width: 1360, height: 830 } });
  const [technician, expert] = [await newPage(), await newPage()];
  await technician.addInitScript(observer, 0);
  await expert.addInitScript(observer, 1);
  const bothCarryOn = () => Promise.all([carriesOn(technician, 400), carriesOn(expert, 40)]);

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
  await carriesOn(technician, 50);
  assert.ok((await figure(technician, "latency")) > 0);
  await screenshot(technician, "headset-technician");
  await screenshot(expert, "headset-expert");

  await cluster.kill("terminal");
  await shows(technician, "#status", "Reconnecting");
  await screenshot(technician, "headset-reconnecting");
  await shows(technician, "#pending", /^\d\d/);
  await cluster.startTerminal();
  await bothCarryOn();

  const savedBefore = await figure(technician, "saved");
  await technician.reload();
  await bothCarryOn();
  assert.ok((await figure(technician, "saved")) > savedBefore);

  await cluster.run("session", "close", "job");
  for (const page of [technician, expert]) await shows(page, "#notice", "the session was closed");
  await screenshot(technician, "headset-closed");
  const observers = [await technician.evaluate(() => window.seen), await expert.evaluate(() => window.seen)];
  assert.deepEqual(observers.flatMap(({ faults }) => faults), []);
  await shows(technician, "#saved", new RegExp(`^${observers[0].receipts.toLocaleString("en")}$`));
});

test("a page carries on at the other station when its own is killed", { timeout: 120_000 }, async (t) => {
  const cluster = new Cluster();
  t.after(() => cluster.stop());
  await cluster.start({ stationsKnowEachOther: true });
  const page = await (await launch(t)).newPage();
  await page.addInitScript(observer, 0);
  await page.addInitScript(() => addEventListener("securitypolicyviolation", (it) => window.seen.faults.push(it.blockedURI)));
  await page.goto(`http://${cluster.ip}:7311/#token=${await cluster.token(0)}`);
  await carriesOn(page, 100);
  await cluster.kill("station-farm-1");
  await shows(page, "#log li", "Terminal lost");
  await page.locator("#status", { hasText: "Live" }).waitFor({ timeout: 8000 });
  await carriesOn(page, 200);
  assert.deepEqual(await page.evaluate(() => window.seen.faults), []);
});

test("a page whose station knows of no other says that it is not served", { timeout: 120_000 }, async (t) => {
  const cluster = new Cluster();
  t.after(() => cluster.stop());
  await cluster.start();
  const page = await (await launch(t)).newPage();
  await page.goto(`http://${cluster.ip}:7311/#token=${await cluster.token(0)}`);
  await carriesOn(page, 10);
  await cluster.kill("station-farm-1");
  await page.locator("#log li", { hasText: "Refused: the terminal was lost" }).first().waitFor({ timeout: 8000 });
  assert.match(await page.textContent("#status"), /Reconnecting|Refused/);
});

test("a second tab that is refused leaves the first one's position alone", { timeout: 120_000 }, async (t) => {
  const cluster = new Cluster();
  t.after(() => cluster.stop());
  await cluster.start();
  const context = await (await launch(t)).newContext();
  const [first, second] = [await context.newPage(), await context.newPage()];
  const address = `${cluster.address}#token=${await cluster.token(0)}`;
  await first.goto(address);
  await carriesOn(first, 10);
  await second.goto(address);
  await shows(second, "#notice", "It cannot reopen");
  // Pages of the same origin, so that each tab has stored its position before the next one acts.
  for (const page of [first, second]) await page.goto(`${cluster.address}style.css`);
  await first.goto(address);
  await carriesOn(first, 10);
});

test("a renewed token carries on as the same client", { timeout: 120_000 }, async (t) => {
  const cluster = new Cluster();
  t.after(() => cluster.stop());
  await cluster.start();
  const page = await (await launch(t)).newPage();
  for (const token of [await cluster.token(0), await cluster.token(0)]) {
    await page.goto(`${cluster.address}#token=${token}`);
    await carriesOn(page, 10);
    await page.goto(`${cluster.address}style.css`);
  }
});

test("a position that an earlier release's page has stored is taken up", { timeout: 120_000 }, async (t) => {
  const cluster = new Cluster();
  t.after(() => cluster.stop());
  await cluster.start();
  const [page, token] = [await (await launch(t)).newPage(), await cluster.token(0)];
  await page.goto(`${cluster.address}#token=${token}`);
  await carriesOn(page, 10);
  await page.goto(`${cluster.address}style.css`);
  await page.evaluate((end) => {
    const position = JSON.parse(localStorage.getItem(localStorage.key(0)));
    localStorage.clear();
    localStorage.setItem(`statite ${end}`, JSON.stringify({ ...position, holder: undefined }));
  }, token.slice(-40));
  await page.goto(`${cluster.address}#token=${token}`);
  await carriesOn(page, 10);
});

test("a tab that returns from the browser's cache takes the position that another has left since", { timeout: 120_000 }, async (t) => {
  const cluster = new Cluster();
  t.after(() => cluster.stop());
  await cluster.start();
  const context = await (await launch(t)).newContext();
  const [first, second] = [await context.newPage(), await context.newPage()];
  const address = `${cluster.address}#token=${await cluster.token(0)}`;
  await first.goto(address);
  await carriesOn(first, 10);
  // Playwright turns that cache off, so the page is only told that it enters it. On its return it reloads.
  await first.evaluate(() => dispatchEvent(new PageTransitionEvent("pagehide", { persisted: true })));
  await second.goto(address);
  await carriesOn(second, 200);
  await second.goto(`${cluster.address}style.css`);
  await first.reload();
  await carriesOn(first, 10);
});

test("a reload after a long outage carries on as the same client", { timeout: 120_000 }, async (t) => {
  const cluster = new Cluster();
  t.after(() => cluster.stop());
  await cluster.start();
  const page = await (await launch(t)).newPage();
  await page.addInitScript(() => {
    const every = setInterval;
    window.setInterval = (callback, ms) => (ms === 10 && (window.sendTelemetry = callback), every(callback, ms));
  });
  await page.goto(`${cluster.address}#token=${await cluster.token(0)}`);
  await carriesOn(page, 10);
  // A quarter of an hour of telemetry that goes nowhere.
  const reloaded = page.waitForEvent("load");
  await page.evaluate(() => {
    WebSocket.prototype.send = () => {};
    for (let count = 0; count < 100_000; count++) window.sendTelemetry();
    location.reload();
  });
  await reloaded;
  await carriesOn(page, 10);
});
