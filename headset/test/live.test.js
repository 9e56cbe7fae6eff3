// Live data in the client library, against a scripted link and in virtual time.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Session } from "../public/client.js";

/** A served session on a link with a round trip of 20 ms, and a buffer of any size. */
function linked(t, bytesPerMs, options) {
  t.mock.timers.enable({ apis: ["setTimeout", "setInterval", "Date"] });
  t.mock.method(performance, "now", () => Date.now());
  const link = { inputs: [], controls: [], sent: [], dropped: [], transients: [], isUp: true, freeAt: 0, acknowledged: 0 };
  globalThis.WebSocket = class {
    static CONNECTING = 0;
    constructor() {
      link.socket = this;
    }
    send(frame) {
      if (typeof frame === "string") return link.controls.push(JSON.parse(frame));
      link.freeAt = Math.max(link.freeAt, Date.now()) + frame.length / bytesPerMs;
      link.inputs.push({ mark: frame[8], arrivesAt: link.freeAt });
    }
    close() {}
  };
  t.mock.method(globalThis, "fetch", async () => {});
  const handlers = {
    liveSent: (ticket, input) => link.sent.push([ticket, input]),
    liveDropped: (ticket) => link.dropped.push(ticket),
    transient: (output) => link.transients.push(output),
    joinedAfresh: (standing) => (link.standing = standing),
  };
  link.session = new Session("ws://terminal", "token", handlers, undefined, options);
  t.after(() => link.session.close());
  link.say = (message) => link.socket.onmessage({ data: JSON.stringify(message) });
  link.run = async (ms, each = () => {}) => {
    for (; ms > 0; ms--) {
      each();
      t.mock.timers.tick(1);
      const before = link.acknowledged;
      while (link.isUp && link.inputs[link.acknowledged]?.arrivesAt + 20 <= Date.now()) link.acknowledged++;
      link.say(link.acknowledged > before ? { type: "acknowledged", through: link.acknowledged } : { type: "alive" });
    }
  };
  link.say({ type: "opened", window: 8 << 20 });
  if (!options?.afresh) link.say({ type: "moved", host: 0, term: 1 });
  return link;
}

const parts = (count, mark) => Array.from({ length: count }, () => new Uint8Array(6000).fill(mark));

for (const mbit of [5, 20, 100]) {
  test(`telemetry passes frames of 300 kB on ${mbit} Mbit/s`, async (t) => {
    const [link, due] = [linked(t, mbit * 125), []];
    await link.run(2000, () => {
      if (Date.now() % 1000 === 0) link.session.sendLive(parts(50, 1), { lifetimeMs: 400, track: 1 });
      link.session.send(new Uint8Array(80));
      link.session.sendLive(new Uint8Array(80), { lifetimeMs: 400 });
      due.push(Date.now(), Date.now());
    });
    const waits = link.inputs.filter(({ mark }) => mark === 0).map(({ arrivesAt }, place) => arrivesAt - due[place]);
    const bytesAhead = Math.max(...waits) * mbit * 125;
    assert.ok(bytesAhead < 60_000, `telemetry waited as long as ${bytesAhead} bytes take`);
    assert.deepEqual([link.inputs.length, link.dropped], [4100, []]);
  });
}

test("in a stall, live inputs are dropped whole and told, and a reliable one passes them", async (t) => {
  const link = linked(t, 1000);
  link.isUp = false;
  const frame = (mark, dependent) => link.session.sendLive(parts(5, mark), { lifetimeMs: 100, dependent });
  const [begun, stale] = [frame(1, false), frame(2, true)];
  const reliable = link.session.send(Uint8Array.of(9));
  await link.run(300);
  assert.deepEqual([reliable, link.dropped], [4, [stale]]);
  const [useless, key] = [frame(3, true), frame(4, false)];
  link.isUp = true;
  await link.run(200);
  assert.deepEqual(link.inputs.map(({ mark }) => mark), [1, 1, 1, 9, 1, 1, 4, 4, 4, 4, 4]);
  assert.deepEqual([link.sent, link.dropped], [[[begun, 6], [key, 11]], [stale, useless]]);
});

test("a close leaves what has begun in the position, and drops the rest", async (t) => {
  const link = linked(t, 1000);
  const [begun, waiting] = [1, 2].map((mark) => link.session.sendLive(parts(5, mark), { lifetimeMs: 100 }));
  assert.equal((await link.session.close()).unacknowledged.length, 5);
  assert.deepEqual([link.sent, link.dropped], [[[begun, 5]], [waiting]]);
});

test("bad live inputs are refused, and none of their parts is sent", (t) => {
  const [link, good] = [linked(t, 1000), new Uint8Array(1)];
  assert.throws(() => link.session.sendLive([good, "text"], { lifetimeMs: 1 }), TypeError);
  assert.throws(() => link.session.sendLive([good, new Uint8Array(65537)], { lifetimeMs: 1 }), RangeError);
  for (const options of [{}, { lifetimeMs: NaN }, { lifetimeMs: 1, track: 16 }]) {
    assert.throws(() => link.session.sendLive(good, options), RangeError);
  }
  assert.deepEqual(link.inputs, []);
});

test("pieces are joined by track, what was missed is counted, and echoes are returned", (t) => {
  const link = linked(t, 1000, { tracks: [0, 1] });
  for (const piece of [[4, 1, 0, 10], [1, 0, 1, 20], [4, 1, 1, 11], [7, 1, 1]]) {
    link.socket.onmessage({ data: Uint8Array.of(...new Uint8Array(15), ...piece).buffer });
  }
  link.say({ type: "echo", id: 3 });
  const seen = link.transients.map(({ track, number, missed, payload }) => [track, number, missed, ...payload]);
  assert.deepEqual(seen, [[0, 1, 0, 20], [1, 4, 3, 10, 11], [1, 7, 2]]);
  assert.deepEqual([link.controls.at(-1), link.session.close().outputs], [{ type: "echo", id: 3 }, 0]);
});

test("a client that joins afresh numbers nothing until it is served, and then carries on", (t) => {
  const link = linked(t, 1000, { afresh: true });
  const standing = { acknowledged: 41, outputs: 7, missed: { reason: "expired", after: 3 } };
  link.say({ type: "position", digest: "1".repeat(16), ...standing });
  assert.equal(link.session.send(new Uint8Array(1)), undefined);
  link.say({ type: "moved", host: 0, term: 1 });
  assert.equal(link.session.send(new Uint8Array(1)), 42);
  assert.deepEqual(link.standing, standing);
});
