// The headset page's open bugs, by their ids in journal/bugs. Each test fails once its bug is fixed, and should then move to page.test.js.

import assert from "node:assert/strict";
import { copyFile, mkdir, readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { errors } from "playwright-core";
import { launch, shows } from "./browser.js";
import { Cluster, ROOT } from "./cluster.js";

/** `isKept` sets the bug up, and returns whether the page then does what is `demanded`. An error in the set-up fails the test. */
function expectedToFail(id, demanded, isKept) {
  test(`${id} is still open: ${demanded}`, { timeout: 180_000 }, async (t) => {
    const cluster = new Cluster();
    t.after(() => cluster.stop());
    await cluster.start();
    const context = await (await launch(t)).newContext();
    assert.equal(await isKept(cluster, context), false, `${id} passes now, so make this an ordinary test`);
  });
}

async function appears(locator, timeout = 3000) {
  try {
    await locator.first().waitFor({ timeout });
    return true;
  } catch (error) {
    if (error instanceof errors.TimeoutError) return false;
    throw error;
  }
}

async function open(context, address) {
  const page = await context.newPage();
  await page.goto(address);
  return page;
}

async function openAndBeServed(context, address) {
  const page = await open(context, address);
  await shows(page, "#saved", /^[1-9]/);
  return page;
}

const addressOf = async (cluster, client = 0) => `${cluster.address}#token=${await cluster.token(client)}`;
const live = (page) => page.locator("#status", { hasText: "Live" });

/** Whether a page that comes back carries on, or has a button with which to. */
async function hasWayOn(page) {
  await shows(page, "#status", /Live|Refused/);
  return appears(live(page).or(page.getByRole("button")));
}

expectedToFail("O2800", "a client that has expired can join afresh", async (cluster, context) => {
  const app = join(cluster.directory, "app");
  await mkdir(app);
  for (const name of ["maintenance.wasm", "statite.toml"]) await copyFile(join(ROOT, "apps/maintenance", name), join(app, name));
  const manifest = await readFile(join(app, "statite.toml"), "utf8");
  await writeFile(join(app, "statite.toml"), manifest.replace("[limits]", '[limits]\nclient_expiry = "5s"'));
  await cluster.run("session", "create", "brief", "--app", app);
  const address = `${cluster.address}#token=${await cluster.run("token", "brief", "--client", "0")}`;
  const page = await openAndBeServed(context, address);
  await page.goto(`${cluster.address}style.css`);
  await sleep(25_000);
  await page.goto(address);
  return hasWayOn(page);
});

expectedToFail("O2801", "a client whose tab has crashed has a way on", async (cluster, context) => {
  // A tab that crashes has no `pagehide`.
  await context.addInitScript(() => addEventListener("pagehide", (event) => event.stopImmediatePropagation()));
  const address = await addressOf(cluster);
  await (await openAndBeServed(context, address)).close();
  return hasWayOn(await open(context, address));
});

expectedToFail("O2803", "inputs are kept in a long outage, or the page says that it drops them", async (cluster, context) => {
  await context.addInitScript(() => {
    const every = setInterval;
    window.setInterval = (callback, ms) => (ms === 10 && (window.sendTelemetry = callback), every(callback, ms));
  });
  const page = await openAndBeServed(context, await addressOf(cluster));
  await cluster.kill("terminal");
  await page.evaluate(() => Array.from({ length: 6000 }, window.sendTelemetry).length);
  await shows(page, "#pending", /^[5-9],/);
  return appears(page.locator("#pending", { hasText: /^[6-9],/ }).or(page.getByText(/dropped/i)));
});

expectedToFail("O2804", "a second tab says that another has the token", async (cluster, context) => {
  const address = await addressOf(cluster);
  await openAndBeServed(context, address);
  const second = await open(context, address);
  await shows(second, "#notice", /./);
  return appears(second.locator("#notice", { hasText: /\btab\b/ }));
});

expectedToFail("O2805", "the page carries on at the other station", async (cluster, context) => {
  const page = await openAndBeServed(context, `http://${cluster.ip}:7311/#token=${await cluster.token(0)}`);
  await cluster.kill("station-farm-1");
  await shows(page, "#log li", "Terminal lost");
  return appears(live(page), 8000);
});

expectedToFail("O2806", "the expert is told that the camera has stopped", async (cluster, context) => {
  const technician = await openAndBeServed(context, await addressOf(cluster));
  const expert = await openAndBeServed(context, `${await addressOf(cluster, 1)}&role=expert`);
  await shows(expert, "#log li", "Receiving the technician's camera");
  await technician.close();
  return appears(expert.getByText(/camera has stopped/i), 8000);
});

expectedToFail("O2807", "a reload after a close shows how many inputs were saved", async (cluster, context) => {
  const page = await openAndBeServed(context, await addressOf(cluster));
  await cluster.run("session", "close", "job");
  await shows(page, "#notice", "the session was closed");
  await page.reload();
  await shows(page, "#status", "Refused");
  return appears(page.locator("#saved", { hasText: /^[1-9]/ }));
});

expectedToFail("O2808", "the form stays for a token that is cut short", async (cluster, context) => {
  const page = await open(context, cluster.address);
  await page.fill("#token", (await cluster.token(0)).slice(0, -20));
  await page.click("text=Join as the technician");
  await shows(page, "#status", "Failed");
  return appears(page.locator("#token"));
});
