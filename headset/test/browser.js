// Headless Chromium, and what every page's test asks of it.

import assert from "node:assert/strict";
import { existsSync } from "node:fs";
import { delimiter, join } from "node:path";
import { chromium } from "playwright-core";
import { ROOT } from "./cluster.js";

const BROWSER =
  process.env.CHROMIUM ??
  process.env.PATH.split(delimiter)
    .map((directory) => join(directory, "chromium"))
    .find(existsSync);

/** A browser that closes when the test `t` ends. */
export async function launch(t) {
  assert.ok(BROWSER, "install chromium, or set CHROMIUM");
  const browser = await chromium.launch({ executablePath: BROWSER });
  t.after(() => browser.close());
  return browser;
}

export const shows = (page, selector, text) => page.locator(selector, { hasText: text }).first().waitFor();
export const screenshot = (page, name, options) =>
  page.screenshot({ path: join(ROOT, "target/screenshots", `${name}.png`), ...options });

export async function open(context, address) {
  const page = await context.newPage();
  await page.goto(address);
  return page;
}

export async function openAndBeServed(context, address) {
  const page = await open(context, address);
  await shows(page, "#saved", /^[1-9]/);
  return page;
}
