// The client library alone, against scripted terminals and in virtual time.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Session } from "../public/client.js";

/** A session that has just been served. It offers an input every 10 ms that `run` lets pass. */
function served(t, urls = "ws://terminal") {
  t.mock.timers.enable({ apis: ["setTimeout", "setInterval", "Date"] });
  t.mock.method(performance, "now", () => Date.now());
  const world = { socket: undefined, sent: [], refusals: [], reports: [], outputs: [], isServing: false };
  globalThis.WebSocket = class {
    constructor(url) {
      [world.socket, this.url] = [this, url];
    }
    send(message) {
      world.sent.push(message);
    }
    close() {}
  };
  const session = new Session(urls, "token", {
    output: (_, payload) => world.outputs.push([...payload]),
    inputPending: (input) => world.reports.push(`${input} pending`),
    inputSettled: (input) => world.reports.push(`${input} settled`),
    refused: (refusal) => ((world.isServing = false), world.refusals.push({ at: Date.now(), ...refusal })),
    serving: () => (world.isServing = true),
  });
  t.after(() => session.close());
  world.session = session;
  world.say = (message) => world.socket.onmessage?.({ data: JSON.stringify(message) });
  world.open = () => world.say({ type: "opened", window: 1 << 20 });
  world.serve = () => world.say({ type: "acknowledged", through: session.send(new Uint8Array(1)) });
  world.run = (ms, each = () => world.say({ type: "alive" })) => {
    for (let passed = 0; passed < ms; passed += 10) {
      session.send(new Uint8Array(1));
      t.mock.timers.tick(10);
      each();
    }
  };
  world.open();
  world.say({ type: "moved", host: 0, term: 1 });
  world.serve();
  return world;
}

/** Has so many bytes acknowledged in no time, so that the link seems fast. */
function upload(world, bytes) {
  for (; bytes > 0; bytes -= 1 << 16) world.say({ type: "acknowledged", through: world.session.send(new Uint8Array(1 << 16)) });
  world.sent.length = 0;
}

/**
 * Sends 160 inputs of 50 kB over a link with a buffer of any size. Returns how long that took, and the longest that a
 * confirmation would have waited in the buffer.
 */
function sendBacklog(t, { bytesPerMs, roundTripMs }) {
  const world = served(t);
  const pass = (ms) => {
    for (; ms > 0; ms -= 5) t.mock.timers.tick(5), world.say({ type: "alive" });
  };
  // TCP, the upgrade and `open` take one each.
  pass(3 * roundTripMs);
  world.say({ type: "opened", window: 8 << 20 });
  const [began, answerTimes] = [Date.now(), []];
  let [freeAt, longestWaitMs, through] = [0, 0, 1];
  world.socket.send = (frame) => {
    freeAt = Math.max(freeAt, Date.now()) + frame.length / bytesPerMs;
    longestWaitMs = Math.max(longestWaitMs, freeAt - Date.now());
    answerTimes.push(freeAt + roundTripMs);
  };
  for (let count = 0; count < 160; count++) world.session.send(new Uint8Array(50_000));
  for (; world.session.pending > 0; pass(5)) {
    for (; answerTimes[0] <= Date.now(); answerTimes.shift()) world.say({ type: "acknowledged", through: ++through });
  }
  const tookMs = Date.now() - began;
  t.diagnostic(`it took ${tookMs} ms, and the buffer held up to ${Math.round(longestWaitMs)} ms`);
  return { tookMs, longestWaitMs };
}

test("a terminal that is killed during an outage does not put off the refusal", (t) => {
  const world = served(t);
  world.run(1750);
  world.socket.onclose();
  world.run(300);
  world.open();
  world.run(1500);
  assert.deepEqual(world.refusals.map(({ at, reason, saved_through }) => [at, reason, saved_through]), [[1800, "unreachable", 1]]);
  world.say({ type: "moved", host: 1, term: 2 });
  world.run(3000, world.serve);
  assert.ok(world.isServing && world.refusals.length === 1);
});

test("nor does the next one's service of a backlog", (t) => {
  const world = served(t);
  let through = 1;
  const trickle = () => world.say({ type: "acknowledged", through: ++through });
  for (let count = 0; count < 1000; count++) world.session.send(new Uint8Array(1));
  world.run(100, trickle);
  world.socket.onclose();
  world.run(300);
  world.open();
  world.say({ type: "moved", host: 0, term: 1 });
  world.run(1700, trickle);
  assert.equal(world.refusals.length, 1);
  world.serve();
  assert.ok(world.isServing);
});

test("nor does a session that carries on from a closed one", (t) => {
  const world = served(t);
  world.run(1000);
  const refusals = [];
  const next = new Session("ws://terminal", "token", { refused: () => refusals.push(Date.now()) }, world.session.close());
  t.after(() => next.close());
  for (let passed = 0; passed < 2000; passed += 10) t.mock.timers.tick(10);
  assert.deepEqual(refusals, [1800]);
});

test("nor does one that falls silent", (t) => {
  const world = served(t);
  world.run(2000, () => {});
  assert.equal(world.refusals.length, 1);
});

test("a terminal that is soon back costs no refusal", (t) => {
  const world = served(t);
  world.run(3000, world.serve);
  world.socket.onclose();
  world.run(1000);
  world.open();
  world.say({ type: "moved", host: 0, term: 1 });
  world.run(3000, world.serve);
  assert.deepEqual(world.refusals, []);
});

test("no more inputs await acknowledgement than the session could compare if they were repeated", (t) => {
  const world = served(t);
  world.say({ type: "opened", window: 8 << 20 });
  upload(world, 3 << 20);
  for (let count = 0; count < 70_000; count++) world.session.send(new Uint8Array(1));
  assert.equal(world.sent.length, 65_536);
  world.say({ type: "acknowledged", through: 10_000 });
  assert.equal(world.sent.length, 70_000);
});

test("a confirmation does not wait behind a backlog of inputs", (t) => {
  const world = served(t);
  world.say({ type: "opened", window: 8 << 20 });
  upload(world, 6 << 20);
  const { socket } = world;
  [world.sent.length, socket.bufferedAmount] = [0, 0];
  socket.send = (message) => (world.sent.push(message), (socket.bufferedAmount += message.length));
  for (let count = 0; count < 100; count++) world.session.send(new Uint8Array(50_000));
  assert.ok(socket.bufferedAmount < 320_000, `it would wait behind ${socket.bufferedAmount} bytes`);
  for (let passed = 0; passed < 1000; passed += 10) {
    socket.bufferedAmount = 0;
    t.mock.timers.tick(10);
  }
  assert.equal(world.sent.length, 100);
});

test("a confirmation that may have been lost with its connection is sent again", (t) => {
  const world = served(t);
  const output = new DataView(new ArrayBuffer(16));
  output.setBigUint64(0, 7n);
  world.socket.onmessage({ data: output.buffer });
  world.socket.onclose();
  world.run(300);
  world.open();
  assert.ok(world.sent.includes('{"type":"confirm","through":7}'));
});

test("an output that takes long to arrive is waited for in the end, and the wait is still reported", (t) => {
  const world = served(t);
  let connections = 0;
  for (let socket; socket !== world.socket; connections++) {
    assert.ok(connections < 5, "it never waits long enough");
    socket = world.socket;
    world.open();
    world.say({ type: "moved", host: 0, term: 1 });
    world.sent.length = 0;
    for (let passed = 0; passed < 12_000 && socket === world.socket; passed += 10) t.mock.timers.tick(10);
  }
  assert.ok(!world.isServing && world.sent.length > 3);
  world.socket.onmessage({ data: new ArrayBuffer(16) });
  assert.ok(world.isServing);

  world.run(11_000, world.serve);
  const steady = world.socket;
  world.run(2100, () => {});
  assert.notEqual(world.socket, steady);
});

test("a page that is opened again much later is not refused for the time that it was closed", (t) => {
  const world = served(t);
  world.run(20);
  const [position, refusals] = [world.session.close(), []];
  t.mock.timers.tick(60_000);
  const next = new Session("ws://terminal", "token", { refused: () => refusals.push(Date.now()) }, position);
  t.after(() => next.close());
  for (let passed = 0; passed < 300; passed += 10) t.mock.timers.tick(10);
  assert.deepEqual(refusals, []);
});

for (const [bytesPerMs, roundTripMs] of [[8, 50], [31, 50], [12_500, 5], [12_500, 50], [1250, 600], [1250, 2000]]) {
  test(`a backlog fills a link of ${bytesPerMs} kB/s and ${roundTripMs} ms, and not its buffers`, (t) => {
    const { tookMs, longestWaitMs } = sendBacklog(t, { bytesPerMs, roundTripMs });
    assert.ok(longestWaitMs <= 1000 + 3 * roundTripMs + 170_000 / bytesPerMs);
    const slowStartRounds = Math.max(0, Math.log2((bytesPerMs * roundTripMs) / 14_600));
    assert.ok(tookMs <= 8_020_000 / bytesPerMs + (1 + slowStartRounds) * roundTripMs + 20, "TCP alone would be faster");
  });
}

test("a connection is given up if its link turns slow with many inputs under way, while outputs pile up", (t) => {
  const world = served(t);
  upload(world, 1 << 20);
  for (let count = 0; count < 20; count++) world.session.send(new Uint8Array(50_000));
  const { socket } = world;
  world.run(5000);
  assert.equal(world.socket, socket, "nothing needs confirming");
  world.run(2000, () => socket.onmessage?.({ data: new ArrayBuffer(1 << 16) }));
  assert.notEqual(world.socket, socket);
});

test("an input is reported once as pending and once as settled, also if that happens between connections", (t) => {
  const world = served(t);
  [3, 5].forEach((input) => world.say({ type: "pending", input }));
  world.socket.onclose();
  world.run(300);
  world.say({ type: "settled", first: 1, last: 4 });
  world.say({ type: "pending", input: 5 });
  world.say({ type: "settled", first: 1, last: 5 });
  assert.deepEqual(world.reports, ["3 pending", "5 pending", "3 settled", "5 settled"]);
});

test("the seal is presented by a session that carries on from a stored position", (t) => {
  const world = served(t);
  world.say({ type: "moved", host: 1, term: 2, seal: "the seal" });
  const next = new Session("ws://other", "token", {}, JSON.parse(JSON.stringify(world.session.close())));
  t.after(() => next.close());
  world.socket.onopen();
  assert.equal(JSON.parse(world.sent.at(-1)).resume.seal, "the seal");
});

/** The inputs that a session sends first, when it carries on from `position`. */
function inputsAfter(world, position) {
  const next = new Session("ws://terminal", "token", {}, position);
  world.sent.length = 0;
  world.open();
  next.close();
  return world.sent.filter((frame) => frame instanceof Uint8Array).map((frame) => [...frame.subarray(7)]);
}

test("the waiting inputs of a position are sent, however it was stored", (t) => {
  const world = served(t);
  const inputs = [[0, 255, 7], [], Array.from({ length: 300 }, (_, place) => place % 256)];
  inputs.forEach((input) => world.session.send(Uint8Array.from(input)));
  const position = world.session.close();
  const asJson = (store) => JSON.parse(JSON.stringify({ ...position, unacknowledged: position.unacknowledged.map(store) }));
  for (const stored of [structuredClone(position), asJson((it) => it), asJson((it) => [...it]), asJson((it) => Buffer.from(it))]) {
    assert.deepEqual(inputsAfter(world, stored), inputs.map((input, place) => [2 + place, ...input]));
  }
});

test("what is not a position is refused at once", (t) => {
  const position = served(t).session.close();
  const inputs = ["text", null, 7, { 1: 7 }, [256], [1.5], ["7"], new ArrayBuffer(4), new Uint16Array(2), new Uint8Array(65_537)];
  const changes = [{ acknowledged: "1" }, { outputs: -1 }, { digest: 0 }, { served: undefined }, { unacknowledged: {} }, { unsettled: 3 }];
  changes.push(...inputs.map((input) => ({ unacknowledged: [input] })));
  for (const wrong of [JSON.stringify(position), {}, ...changes.map((change) => ({ ...position, ...change }))]) {
    assert.throws(() => new Session("ws://terminal", "token", {}, wrong).close(), { name: "TypeError", message: /position/ });
  }
});

test("an input whose bytes JSON has lost is not taken for an empty one", (t) => {
  const world = served(t);
  world.session.send(Uint8Array.of(1, 2, 3));
  const position = world.session.close();
  const [input] = position.unacknowledged;
  for (const unacknowledged of [[input.buffer], [input, input.buffer]]) {
    const stored = JSON.parse(JSON.stringify({ ...position, unacknowledged }));
    assert.throws(() => new Session("ws://terminal", "token", {}, stored).close(), { name: "TypeError", message: /of the position/ });
  }
});

/** The clocks go on while no timer or handler runs. */
function busy(t, ms) {
  const before = performance.now;
  performance.now = () => before.call(performance) + ms;
  t.after(() => (performance.now = before));
}

test("a program that is busy for seconds keeps its connection, and is not refused", (t) => {
  const world = served(t);
  const { socket } = world;
  for (const ms of [3000, 1500, 8000]) {
    world.session.send(new Uint8Array(1));
    busy(t, ms);
    t.mock.timers.tick(50);
    world.run(200, world.serve);
  }
  assert.deepEqual([world.socket === socket, world.refusals], [true, []]);
});

test("nor if the terminal has hung up on it meanwhile", (t) => {
  const world = served(t);
  busy(t, 12_000);
  world.socket.onclose();
  world.run(300);
  world.open();
  world.say({ type: "moved", host: 0, term: 1 });
  world.run(3000, world.serve);
  assert.deepEqual(world.refusals, []);
});

test("a program that is always busy still learns of an outage", (t) => {
  const world = served(t);
  for (let count = 0; count < 2; count++) busy(t, 2000), t.mock.timers.tick(50);
  assert.deepEqual(world.refusals.map(({ reason }) => reason), ["unreachable"]);
});

const STATIONS = ["ws://first", "ws://second"];

test("a station that falls silent for a moment is kept while the other does not answer", (t) => {
  const world = served(t, STATIONS);
  const first = world.socket;
  world.run(1500, () => {});
  const spare = world.socket;
  assert.equal(spare.url, "ws://second");
  world.socket = first;
  world.run(5000, world.serve);
  assert.deepEqual([world.socket, spare.onopen, world.refusals], [first, null, []]);
});

test("while neither station reaches the session they are tried in turn, without haste", (t) => {
  const world = served(t, STATIONS);
  const tried = [world.socket];
  world.run(9000, () => {
    if (world.socket !== tried.at(-1)) tried.push(world.socket), world.socket.onopen();
    world.say({ type: "alive", unanswered_ms: 500 });
  });
  assert.deepEqual(tried.map(({ url }) => url), [...STATIONS, ...STATIONS]);
  assert.equal(world.refusals.length, 1);
});

test("a mistake in the addresses shows at once", () => {
  for (const urls of [[], ["ws://first", "second:7300"], ["ws://first", ""]]) {
    assert.throws(() => new Session(urls, "token", {}), /address|URL/);
  }
});

test("an output's parts are joined, and those of a lost connection are dropped", (t) => {
  const world = served(t);
  const hear = (number, ...rest) => world.socket.onmessage({ data: new Uint8Array([0, 0, 0, 0, 0, 0, 0, number, ...rest]).buffer });
  const part = (...rest) => world.socket.onmessage({ data: new Uint8Array([...Array(8).fill(255), ...rest]).buffer });
  const digest = Array(8).fill(0);
  part(9, 9);
  world.socket.onclose();
  t.mock.timers.tick(200);
  part(1, 2), part(3), hear(1, ...digest, 4), hear(2, ...digest, 5);
  assert.deepEqual(world.outputs, [[1, 2, 3, 4], [5]]);
});

test("a position that was damaged in storage presents no seal", (t) => {
  const world = served(t);
  world.say({ type: "moved", host: 1, term: 2, seal: "the seal" });
  const position = world.session.close();
  const seals = [0, 2].map((flipped) => {
    const next = new Session("ws://terminal", "token", {}, { ...position, acknowledged: position.acknowledged ^ flipped });
    world.socket.onopen();
    next.close();
    return JSON.parse(world.sent.at(-1)).resume.seal;
  });
  assert.deepEqual(seals, ["the seal", undefined]);
});
