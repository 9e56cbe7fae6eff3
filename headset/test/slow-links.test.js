// How the client library dials over a slow link, with stand-ins for the link and the stations, in virtual time.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Session } from "../public/client.js";

const STATIONS = ["wss://first", "wss://second"];
const [OPENED, MOVED, ALIVE] = ['{"type":"opened","window":1024}', '{"type":"moved","term":1}', '{"type":"alive"}'];
const PART = Uint8Array.from({ length: 9 }, () => 255).buffer;
const OUTPUT = new BigUint64Array([1n << 56n, 0n]).buffer;

/** `world.serve(socket)` stands in for a station, and `world.answer()` for its answer to a probe. */
function start(t, urls, options, serve) {
  t.mock.timers.enable({ apis: ["setTimeout", "setInterval", "Date"] });
  t.mock.method(performance, "now", () => Date.now());
  const world = { serve, answer: () => new Promise(() => {}), dials: 0, probes: 0, outputs: 0, servedAt: -1 };
  t.mock.method(AbortSignal, "timeout", (ms) => ({ ms }));
  t.mock.method(globalThis, "fetch", (_, { signal }) => {
    world.probes++;
    return Promise.race([world.answer(), sleep(signal.ms).then(() => assert.fail(String((signal.aborted = true))))]);
  });
  globalThis.WebSocket = class {
    static CONNECTING = 0;
    readyState = 0;
    constructor(url) {
      [this.url, world.socket] = [url, this];
      world.dials++;
      queueMicrotask(() => world.serve(this));
    }
    accept() {
      this.readyState = 1;
      this.onopen?.();
    }
    say(...messages) {
      for (const data of messages) this.onmessage?.({ data });
    }
    send() {}
    close() {}
  };
  const handlers = { output: () => world.outputs++, serving: () => (world.servedAt = Date.now()) };
  const session = new Session(urls, "token", handlers, undefined, options);
  t.after(() => session.close());
  world.runUntil = async (isOver, ms) => {
    const began = Date.now();
    for (; !isOver() && Date.now() < began + ms; t.mock.timers.tick(10)) await new Promise(setImmediate);
    return Date.now() - began;
  };
  return world;
}

const sleep = (ms) => new Promise((done) => setTimeout(done, ms));

for (const [urls, recordMs] of [[STATIONS.slice(0, 1), 5500], [STATIONS, 5500], [STATIONS, 11_000]]) {
  test(`an output comes through a proxy whose TLS records take ${recordMs} ms, with ${urls.length} stations`, async (t) => {
    const world = start(t, urls, {}, async (socket) => {
      await sleep(100);
      socket.accept();
      socket.say(OPENED);
      for (const record of [[MOVED, PART], [PART], [PART], [OUTPUT]]) await sleep(recordMs).then(() => socket.say(...record));
    });
    await world.runUntil(() => world.outputs, 90_000);
    assert.equal(world.outputs, 1, `it dialled ${world.dials} times`);
  });
}

test("a station is not left for the other because a packet's end delays a slow output's part", async (t) => {
  const world = start(t, STATIONS, {}, async (socket) => {
    await sleep(50);
    socket.accept();
    socket.say(OPENED, MOVED);
    for (let part = 1; part < 30; part++) await sleep(part % 20 ? 690 : 1000).then(() => socket.say(PART));
    socket.say(OUTPUT);
  });
  await world.runUntil(() => world.outputs, 60_000);
  assert.deepEqual([world.outputs, world.dials], [1, 1]);
});

/** A client with live data, on a link that has one queue, with no limit, for all of its handshakes of 4 kB. */
function onOneLink(t, bytesPerMs) {
  const link = { bytesPerMs, freeAt: 0 };
  const carry = (bytes) => {
    if (link.bytesPerMs === 0) return new Promise(() => {});
    link.freeAt = Math.max(link.freeAt, Date.now()) + bytes / link.bytesPerMs;
    return sleep(link.freeAt - Date.now());
  };
  const request = () => carry(4000).then(() => carry(200));
  const world = start(t, STATIONS[0], { tracks: [0] }, async (socket) => {
    await request();
    socket.accept();
    await carry(300);
    for (socket.say(OPENED, MOVED); socket === world.socket && link.bytesPerMs > 0; await sleep(500)) socket.say(ALIVE);
  });
  world.answer = request;
  world.untilServed = (ms) => {
    const since = Date.now();
    return world.runUntil(() => world.servedAt >= since, ms);
  };
  return [world, link];
}

test("a link of 24 kbit/s is not probed at the first dial, nor after a connection has been closed", async (t) => {
  const [world] = onOneLink(t, 3);
  assert.ok((await world.untilServed(9000)) < 2000);
  world.socket.onclose();
  await world.runUntil(() => false, 100);
  assert.ok((await world.untilServed(9000)) < 2000);
  assert.equal(world.probes, 0);
});

for (const [before, after, outageMs, withinMs] of [
  [1000, 1000, 3000, 150],
  [1000, 1000, 10_000, 150],
  [1000, 1000, 100_000, 3100],
  [3, 3, 10_000, 8000],
  [1000, 3, 60_000, 15_000],
  [1000, 3, 10_000, 180_000],
]) {
  test(`a link of ${before} kB/s that returns at ${after} kB/s after ${outageMs} ms is used within ${withinMs} ms`, async (t) => {
    const [world, link] = onOneLink(t, before);
    await world.untilServed(9000);
    link.bytesPerMs = 0;
    await world.runUntil(() => false, outageMs);
    link.bytesPerMs = after;
    const tookMs = await world.untilServed(200_000);
    t.diagnostic(`it took ${tookMs} ms, ${world.dials} dials and ${world.probes} probes`);
    assert.ok(tookMs < withinMs);
  });
}
