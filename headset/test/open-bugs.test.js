// The headset page's open bugs, by their ids in journal/bugs. Each test fails once its bug is fixed, and should then move to page.test.js.

import assert from "node:assert/strict";
import { test } from "node:test";
import { errors } from "playwright-core";
import { launch, openAndBeServed, shows } from "./browser.js";
import { Cluster } from "./cluster.js";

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

const live = (page) => page.locator("#status", { hasText: "Live" });

expectedToFail("O2805", "the page carries on at the other station", async (cluster, context) => {
  const page = await openAndBeServed(context, `http://${cluster.ip}:7311/#token=${await cluster.token(0)}`);
  await cluster.kill("station-farm-1");
  await shows(page, "#log li", "Terminal lost");
  return appears(live(page), 8000);
});
