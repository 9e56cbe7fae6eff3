// How soon the client library is back after a long outage, with a stand-in for a browser and in virtual time.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Session } from "../public/client.js";

globalThis.location = new URL("http://first/");

/** Returns how long after its stations' return a client is served. Each failure makes an address's delay `growth` times as long. */
async function waitAfterOutage(t, { urls, downMs, growth, mayFetch = true }) {
  t.mock.timers.enable({ apis: ["setTimeout", "setInterval", "Date"] });
  t.mock.method(performance, "now", () => Date.now());
  let [isUp, isServed, present] = [true, false, undefined];
  const failed = new Map();
  t.mock.method(globalThis, "fetch", async () => assert.ok(isUp && mayFetch));
  globalThis.WebSocket = class {
    constructor(url) {
      const { at = 0, delayMs = 0 } = failed.get(url) ?? {};
      this.dialAt = at + delayMs;
      [this.url, present] = [url, this];
    }
    step() {
      if (this.isOpen && !isUp) return this.onclose();
      if (this.isOpen) return this.onmessage({ data: '{"type":"alive"}' });
      if (Date.now() < this.dialAt) return;
      if (!isUp) {
        failed.set(this.url, { at: Date.now(), delayMs: Math.min(growth * (failed.get(this.url)?.delayMs ?? 200), 60_000) });
        return this.onerror();
      }
      this.isOpen = true;
      this.onopen();
      for (const data of ['{"type":"opened","window":1024}', '{"type":"moved","term":1}']) this.onmessage({ data });
    }
    send() {}
    close() {
      if (present === this) present = undefined;
    }
  };
  const session = new Session(urls, "token", { serving: () => (isServed = true) });
  t.after(() => session.close());
  async function runUntil(isOver) {
    const began = Date.now();
    for (; !isOver(Date.now() - began); await new Promise(setImmediate)) {
      t.mock.timers.tick(50);
      present?.step();
    }
    return Date.now() - began;
  }
  await runUntil(() => isServed);
  [isUp, isServed] = [false, false];
  await runUntil((ms) => ms >= downMs);
  isUp = true;
  return runUntil((ms) => isServed || ms > 70_000);
}

for (const urls of [["ws://first"], ["ws://first", "ws://second"]]) {
  for (const downMs of [70_000, 90_000, 400_000]) {
    test(`a browser that delays dials as Firefox does is back soon after ${downMs} ms without ${urls.length} stations`, async (t) => {
      const waitMs = await waitAfterOutage(t, { urls, downMs, growth: 1.5 });
      assert.ok(waitMs <= 1000, `it took ${waitMs} ms`);
    });
  }
}

test("a page whose policy forbids plain requests goes on dialling", async (t) => {
  const waitMs = await waitAfterOutage(t, { urls: ["ws://first"], downMs: 70_000, growth: 1, mayFetch: false });
  assert.ok(waitMs <= 500, `it took ${waitMs} ms`);
});
