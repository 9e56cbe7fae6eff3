// The client library alone, against scripted terminals and in virtual time.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Session } from "../public/client.js";

/** A session that has just been served. It offers an input every 10 ms that `run` lets pass. */
function served(t) {
  t.mock.timers.enable({ apis: ["setTimeout", "setInterval", "Date"] });
  t.mock.method(performance, "now", () => Date.now());
  const world = { socket: undefined, sent: [], refusals: [], isServing: false };
  globalThis.WebSocket = class {
    constructor() {
      world.socket = this;
    }
    send(message) {
      world.sent.push(message);
    }
    close() {}
  };
  const session = new Session("ws://terminal", "token", {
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
  world.sent.length = 0;
  for (let count = 0; count < 70_000; count++) world.session.send(new Uint8Array(1));
  assert.equal(world.sent.length, 65_536);
  world.say({ type: "acknowledged", through: 10_000 });
  assert.equal(world.sent.length, 70_000);
});

test("a confirmation does not wait behind a backlog of inputs", (t) => {
  const world = served(t);
  world.say({ type: "opened", window: 8 << 20 });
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
