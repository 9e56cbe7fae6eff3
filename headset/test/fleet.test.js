// The console of a real cluster in headless Chromium, while that cluster is taken apart.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { request } from "node:http";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { test } from "node:test";
import { launch, screenshot, shows } from "./browser.js";
import { Cluster, ROOT, STATITE } from "./cluster.js";

const statusOf = (url, options) => new Promise((done) => request(url, options, (answer) => done(answer.resume().statusCode)).end());

test("the console shows a real cluster, and says when it cannot", { timeout: 240_000 }, async (t) => {
  const cluster = new Cluster();
  t.after(() => cluster.stop());
  const [browser] = await Promise.all([launch(t), cluster.start()]);
  await cluster.run("session", "create", "<b>idle</b>", "--app", join(ROOT, "apps/maintenance"));
  const server = spawn(STATITE, ["console", "--listen", `${cluster.ip}:0`], { cwd: cluster.directory, stdio: ["ignore", "pipe", "inherit"] });
  cluster.processes.set("console", server);
  const [address] = (await once(createInterface(server.stdout), "line"))[0].match(/http:\S+/);
  assert.equal(await statusOf(`${address}kill`, { method: "POST", headers: { "Statite-Console": "kill" } }), 405);
  assert.equal(await statusOf(`${address}fleet.json`, { headers: { Host: "example.com" } }), 403);

  const [page, troubles] = [await browser.newPage({ viewport: { width: 1440, height: 900 } }), []];
  page.setDefaultTimeout(90_000);
  page.on("pageerror", (error) => troubles.push(error.stack));
  page.on("request", (it) => it.url().startsWith(address) || troubles.push(`loaded ${it.url()}`));
  await page.goto(address);
  await shows(page, "#status", "Current");
  await shows(page, "#total-sessions", "0 of 2 need attention");
  await shows(page, "#total-hosts", "0 of 4 dead");
  await shows(page, "#sessions tr:nth-child(2)", "<b>idle</b>");

  await shows(page, "#total-version", /on 1 build.*6 on \S+ \(protocol 6 to 7\)/);
  await page.fill("#search", "job");
  const { app, id } = JSON.parse(await cluster.run("session", "show", "job", "--json"));
  await shows(page, "#sessions tr:nth-child(2)", new RegExp(`^job.*${app.slice(0, 8)}`));
  await shows(page, "#sessions tr:nth-child(2) td", id);
  await page.fill("#search", "farm");
  await shows(page, "#sessions-note", /^2\./);
  await page.fill("#search", "");
  await shows(page, "#hosts .up", "h0 h1 h2 h3");

  // Both sessions lose their majority.
  await Promise.all([0, 1, 2].map((host) => cluster.kill(host)));
  await shows(page, "#total-hosts", "3 of 4 dead");
  await shows(page, "#hosts .silent", "h0 h1 h2");
  await shows(page, "#total-sessions", "2 of 2 need attention");
  await shows(page, "#sessions tr:nth-child(3)", /^job.*Waits for/);
  await screenshot(page, "fleet-trouble");

  await Promise.all([1, 2].map((number) => cluster.kill(`station-farm-${number}`)));
  await shows(page, "#status", "Incomplete");
  await shows(page, "#warnings", "Sessions of farm may be missing");
  await shows(page, "#sites button", "station 2 is silent");
  await shows(page, "#notices", /Start or revoke these silent stations.*farm\/2/);
  await page.click("#sites button");
  await shows(page, "#sessions-note", "at farm, and perhaps more");
  await screenshot(page, "fleet-incomplete");

  // A console that hangs gives no error, so the page must go by the age of what it has.
  server.kill("SIGSTOP");
  await page.clock.setSystemTime(Date.now() + 3_600_000);
  await shows(page, "#summary", /As of 3,\d+ s ago/);
  await shows(page, "#status", "Out of date");
  await cluster.kill("console");
  await shows(page, "#warnings", "The console does not answer");
  assert.equal(await page.getAttribute("#fleet", "class"), "stale");
  await screenshot(page, "fleet-stale");
  assert.deepEqual(troubles, []);
});
