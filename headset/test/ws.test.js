// The client library with the `ws` package as its WebSocket.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:net";
import { test } from "node:test";
import WebSocket from "ws";
import { Session } from "../public/client.js";

globalThis.WebSocket = WebSocket;

for (const stations of [1, 2]) {
  test(`dials that hang are given up without an uncaught error, with ${stations} addresses`, async (t) => {
    const silent = createServer((socket) => t.after(() => socket.destroy())).listen(0, "127.0.0.1");
    await once(silent, "listening");
    const session = new Session(Array(stations).fill(`ws://127.0.0.1:${silent.address().port}/v1/session`), "token", {});
    t.after(() => (session.close(), silent.close()));
    for (let dials = 0; dials <= stations; dials++) await once(silent, "connection");
    assert.equal(session.isClosed, false);
  });
}
