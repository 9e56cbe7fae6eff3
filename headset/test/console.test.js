// The console in headless Chromium: across a handover and a kill, and afterwards as the report.

import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { request } from "node:http";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { pathToFileURL } from "node:url";
import { promisify } from "node:util";
import { launch, screenshot, shows } from "./browser.js";
import { ROOT, STATITE } from "./cluster.js";

/** The demo, made light enough for a shared machine. Its only fault is the one that the button causes. */
const LIGHT = [
  "description='The demo under a light load.'",
  "load.state_mib=16",
  "load.video_rate=50",
  "load.telemetry_rate=350",
  "faults=[]",
  "expect.timing=false",
];

/** Sixty hosts, which fly high enough to keep a site in the North Sea covered. */
const ORBITS = `
[sky]
speedup = 20
sites = ["hornsea", "horns-rev"]
shells = [{ planes = 6, sats = 10, altitude_km = 2500, inclination = 60, min_elevation = 10 }]`;

async function scratch(t) {
  const directory = await mkdtemp(join(tmpdir(), "statite-console-"));
  t.after(() => rm(directory, { recursive: true }));
  return directory;
}

/** Starts `statite`, and opens the console at the address that it prints. */
async function watch(t, directory, args) {
  const browser = await launch(t);
  const lab = spawn(STATITE, [...args, "--console", "127.0.0.1:0"], { cwd: directory, stdio: ["ignore", "pipe", "inherit"] });
  const exited = once(lab, "exit");
  t.after(() => lab.kill("SIGKILL"));
  const address = await new Promise((found, failed) => {
    lab.stdout.on("data", (text) => String(text).match(/http:\S+/)?.forEach(found));
    exited.then(() => failed(new Error("it ended without printing an address")));
  });

  const page = await browser.newPage({ viewport: { width: 1440, height: 1080 } });
  const troubles = [];
  page.setDefaultTimeout(90_000);
  page.on("pageerror", (error) => troubles.push(error.stack));
  page.on("request", (it) => it.url().startsWith(address) || it.url().startsWith("file:") || troubles.push(`loaded ${it.url()}`));
  await page.goto(address);
  return { lab, exited, address, page, troubles };
}

const served = async (page) => Number((await page.textContent("#once .figure")).replaceAll(",", ""));
const statusOf = (url, options) => new Promise((done) => request(url, options, (answer) => done(answer.resume().statusCode)).end());

test("the demo's console follows a handover and a kill, and its report agrees", { timeout: 240_000 }, async (t) => {
  const directory = await scratch(t);
  const args = ["demo", "--duration", "45s", "--out", ".", ...LIGHT.flatMap((change) => ["--set", change])];
  const { exited, address, page, troubles } = await watch(t, directory, args);
  await shows(page, "#status", "Live");
  assert.equal(await page.locator(".promise").count(), 4);

  await shows(page, "#handovers .why", /Chose h\d: [\d.]+ ms away/);
  await shows(page, "#handovers .pause", /ms$/);
  await shows(page, "#pause .figure", /\d ms/);
  await page.locator('#handovers i[title^="fence in flight"]').first().waitFor();
  await page.locator('#handovers i[title^="fetching a base"]').first().waitFor();
  assert.equal(await page.locator("#map .session").count(), 3);

  // No other site's page can press the button: not by a form, and not by pointing its name at loopback.
  assert.equal(await statusOf(`${address}kill`, { method: "POST" }), 403);
  assert.equal(await statusOf(`${address}kill`, { method: "POST", headers: { "Statite-Console": "kill", Host: "example.com" } }), 403);
  await shows(page, "#loss p", "0 faults");

  await page.click("#kill");
  const victim = await page.getAttribute("#map .down", "data-host");
  await shows(page, "#summary", "7 of 8 hosts up");
  await shows(page, "#handovers .move", new RegExp(`^lost → h(?!${victim}$)`));
  await shows(page, "#loss .figure", /\d s$/);
  await screenshot(page, "console-kill");
  await shows(page, "#summary", "8 of 8 hosts up");
  const before = await served(page);
  await page.locator("#costs .line").first().waitFor({ state: "attached" });
  while ((await served(page)) <= before) await page.waitForTimeout(100);
  await shows(page, "#once .verdict", "holding");
  await screenshot(page, "console", { fullPage: true });

  const [status] = await exited;
  await shows(page, "#status", "Ended");
  const report = JSON.parse(await readFile(join(directory, "report.json")));
  assert.deepEqual(report.violations, []);
  assert.equal(status, 0);
  assert.deepEqual(report.faults.list.map(({ hosts }) => hosts), [[Number(victim)]]);

  await page.goto(pathToFileURL(join(directory, "report.html")).href);
  await shows(page, "#status", "Passed");
  assert.equal(await served(page), report.inputs.served);
  assert.equal(await page.locator("#pause-plot circle").count(), report.handovers.planned + report.handovers.unplanned);
  assert.equal(await page.locator("#latency-plot .fault").count(), 1);
  assert.equal(await page.locator("#costs .line").count(), 5);
  assert.equal(await page.locator("#handovers .pause").count(), report.handovers.planned);
  await shows(page, "#handovers .why", /Chose h\d/);
  await screenshot(page, "report", { fullPage: true });
  assert.deepEqual(troubles, []);
});

test("under orbits the console draws the world, and a session that an operator creates", { timeout: 240_000 }, async (t) => {
  const directory = await scratch(t);
  await writeFile(join(directory, "orbits.toml"), ORBITS);
  const { lab, exited, page, troubles } = await watch(t, directory, ["up", "orbits.toml", "--dir", "."]);
  const create = ["session", "create", "turbine-7", "--site", "horns-rev", "--app", join(ROOT, "apps/maintenance")];
  await promisify(execFile)(STATITE, create, { cwd: directory });

  await shows(page, "#sessions td", "turbine-7");
  await shows(page, "#map .name", "horns-rev");
  await page.locator("#map .land").first().waitFor({ state: "attached" });
  const satellite = page.locator("#map g.satellite").first();
  const place = await satellite.getAttribute("transform");
  while ((await satellite.getAttribute("transform")) === place) await page.waitForTimeout(100);
  await screenshot(page, "console-orbits");

  await page.selectOption("#site", { label: "hornsea" });
  await shows(page, "#sessions td", "No session is over this site");
  lab.kill("SIGINT");
  assert.deepEqual(await exited, [0, null]);
  assert.deepEqual(troubles, []);
});

test("a report of 600 sessions, made again from its files, puts the worst first", { timeout: 240_000 }, async (t) => {
  const directory = await scratch(t);
  const report = JSON.parse(await readFile(join(ROOT, "docs/results/fleet-150-cells/report.json")));
  report.scenario.sessions.forEach((group) => (group.count *= 4));
  Object.assign(report, { sessions: 600, cells: 11, sessions_by_cell: Array(11).fill(55) });
  report.scenario.hosts.cells = 11;
  const sites = Object.entries(report.pause_ms_by_site_name).sort(([, a], [, b]) => b.p95 - a.p95).map(([name]) => name);
  // Each cell's pauses are 10 ms longer than the one before's, and one handover in a hundred is near a fault.
  const row = (n) => [n / 5, n % 600, sites[n % 40], n % 11, 1, 2, n, n % 100 > 0, 10 * (n % 11) + n / 4000, 1].join();
  const header = "at_s,session,site,cell,from,to,term,planned,pause_ms,switch_ms";
  await writeFile(join(directory, "handovers.csv"), [header, ...Array.from({ length: 4000 }, (_, n) => row(n))].join("\n"));
  await writeFile(join(directory, "report.json"), JSON.stringify(report));
  await promisify(execFile)(STATITE, ["report", "--page", directory]);

  const page = await (await launch(t)).newPage({ viewport: { width: 1440, height: 1080 } });
  await page.goto(pathToFileURL(join(directory, "report.html")).href);
  const texts = (selector) => page.locator(selector).allTextContents();
  assert.deepEqual(await texts("#by-site button"), sites);
  assert.deepEqual(await texts("#by-cell button"), Array.from({ length: 11 }, (_, n) => `cell ${10 - n}`));
  assert.deepEqual(await texts("#kind option"), ["planned: 3,960", "near a fault: 40"]);
  assert.equal((await texts("#handovers .pause"))[0], "101.0 ms");
  assert.equal(await page.locator("#violations > :is(p, details)").count(), new Set(report.violations.map((it) => it.promise)).size);
  await screenshot(page, "report-fleet", { fullPage: true });

  await page.getByRole("button", { name: "cell 3" }).click();
  await page.getByRole("button", { name: "Show more" }).click();
  const pauses = (await texts("#handovers .pause")).map(parseFloat);
  assert.deepEqual([pauses.length, pauses[0]], [200, 31]);
  assert.deepEqual(pauses, pauses.toSorted((a, b) => b - a));
});

test("the page of the recorded fleet shows its machines' saturation, the longest first", { timeout: 240_000 }, async (t) => {
  const directory = await scratch(t);
  const report = await readFile(join(ROOT, "docs/results/fleet/report.json"));
  await writeFile(join(directory, "report.json"), report);
  await promisify(execFile)(STATITE, ["report", "--page", directory]);

  const page = await (await launch(t)).newPage();
  await page.goto(pathToFileURL(join(directory, "report.html")).href);
  const longest = JSON.parse(report).saturation.list.map(({ seconds }) => seconds).sort((a, b) => b - a).slice(0, 100);
  assert.deepEqual((await page.locator("#saturated td:nth-child(3)").allTextContents()).map(parseFloat), longest);
  await shows(page, "#link-plot h2", /busiest link 105%/);
});

test("a report names the promise that was broken, if a lost host was survived and refusals were not rare", { timeout: 240_000 }, async (t) => {
  const directory = await scratch(t);
  const report = JSON.parse(await readFile(join(ROOT, "docs/results/fleet-150-cells/report.json")));
  const page = await (await launch(t)).newPage();
  for (const [promise, title] of [["refusal_is_rare", "Refusals are rare"], ["abrupt_loss", "A lost host is survived"]]) {
    await writeFile(join(directory, "report.json"), JSON.stringify({ ...report, violations: [{ ...report.violations[0], promise }] }));
    await promisify(execFile)(STATITE, ["report", "--page", directory]);
    await page.goto(pathToFileURL(join(directory, "report.html")).href);
    assert.deepEqual([await page.textContent("#loss h2"), await page.textContent("#loss .verdict")], [title, "broken"]);
  }
});

/** The view of a small lab, with the satellites and sessions of the full fleet, which would take 1,600 processes. */
function crowd(view) {
  const { scene } = view.live;
  const [degree, tilt] = [Math.PI / 180, (53 * Math.PI) / 180];
  const satellites = Array.from({ length: 1600 }, (_, host) => {
    const [plane, along] = [Math.floor(host / 50), 7.2 * (host + host / 1600) * degree];
    const east = Math.atan2(Math.cos(tilt) * Math.sin(along), Math.cos(along)) / degree;
    const now = { latitude: Math.asin(Math.sin(tilt) * Math.sin(along)) / degree, longitude: ((11.25 * plane + east + 180) % 360) - 180 };
    return { host, now, in_a_second: now };
  });
  const away = ({ now }, farm) =>
    Math.hypot(now.latitude - farm.latitude, (now.longitude - farm.longitude) * Math.cos(farm.latitude * degree));
  const nearest = scene.farms.map((farm) => satellites.toSorted((a, b) => away(a, farm) - away(b, farm)));
  const session = (_, n) => {
    const site = n < 120 ? scene.site : n % 40;
    const crew = nearest[site].slice(n % 3, (n % 3) + 4).map(({ host }) => host);
    return { name: `hollandse-kust-zuid-${n}`, site, cell: n % 11, source: crew[0], successor: crew[1], crew };
  };
  scene.satellites = satellites.map((it) => ({ ...it, in_range: away(it, scene.farms[scene.site]) < 7.4 }));
  return { ...view, cells: 11, sessions: Array.from({ length: 600 }, session) };
}

test("with 40 sites under a full sky, no label covers another and every crew can be read", { timeout: 240_000 }, async (t) => {
  const directory = await scratch(t);
  await writeFile(join(directory, "orbits.toml"), ORBITS.replace(/sites = .*/, 'site_list = "wind-farms"'));
  const { lab, exited, page, troubles } = await watch(t, directory, ["up", "orbits.toml", "--dir", "."]);
  await page.route("**/view*", async (route) => route.fulfill({ json: crowd(await (await route.fetch()).json()) }));
  await page.reload();
  await shows(page, "#sessions td", "hollandse-kust-zuid-119");
  const source = await page.locator("#sessions .source").first().textContent();
  await shows(page, "#map text", new RegExp(`^${source}$`));
  await screenshot(page, "console-fleet");

  const boxes = await page.evaluate(() => [...document.querySelectorAll("#map text")].map((it) => it.getBoundingClientRect().toJSON()));
  const overlap = (a, b) => a !== b && a.left < b.right && b.left < a.right && a.top < b.bottom && b.top < a.bottom;
  assert.ok(boxes.length > 5);
  assert.deepEqual(boxes.filter((a) => boxes.some((b) => overlap(a, b))), []);
  for (const width of [1440, 1100, 900]) {
    await page.setViewportSize({ width, height: 1080 });
    assert.ok(await page.locator("#sky .scroll").evaluate((it) => it.scrollWidth <= it.clientWidth), `cut off at ${width}`);
  }
  await page.unrouteAll({ behavior: "ignoreErrors" });
  lab.kill("SIGINT");
  await exited;
  assert.deepEqual(troubles, []);
});
