// A client's link to its stations, on a thread of its own. It can be slow, and can go down.

import { once } from "node:events";
import { connect, createServer } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";
import { parentPort, workerData } from "node:worker_threads";

import { now } from "./media.js";

/** @typedef {import("node:net").Socket} Socket */

const PACKET_BYTES = 1500;

/** @type {{ stations: string[], bitsPerSecond?: number }} */
const { stations, bitsPerSecond = Infinity } = workerData;
/** An outage silences these for good, and those that are opened during it. Neither end is told. @type {Set<Socket>} */
const working = new Set();
let isDown = false;
/** When each direction has carried all that it has been given. */
const [up, down] = [{ freeAt: 0 }, { freeAt: 0 }];

/** @param {Socket} from @param {Socket} to @param {{ freeAt: number }} direction */
function carry(from, to, direction) {
  working.add(from);
  from.on("close", () => working.delete(from) && to.destroy());
  from.on("data", async (bytes) => {
    if (!working.has(from)) return;
    if (bitsPerSecond === Infinity) return void to.write(bytes);
    from.pause();
    for (let start = 0; start < bytes.length; start += PACKET_BYTES) {
      const packet = bytes.subarray(start, start + PACKET_BYTES);
      // Timers are late by up to a millisecond or two, which must not slow the link.
      direction.freeAt = Math.max(direction.freeAt, now() - 2) + (8000 * packet.length) / bitsPerSecond;
      await sleep(Math.max(0, direction.freeAt - now()));
      to.write(packet);
    }
    from.resume();
  });
}

/** @param {string} station */
async function listenFor(station) {
  const { hostname: host, port } = new URL(station);
  const server = createServer({ noDelay: true }, (client) => {
    client.on("error", () => {});
    if (isDown) return void client.resume();
    const upstream = connect({ host, port: Number(port), noDelay: true }).on("error", () => {});
    carry(client, upstream, up);
    carry(upstream, client, down);
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  return `ws://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (server.address()).port}/v1/session`;
}

parentPort?.postMessage({ urls: await Promise.all(stations.map(listenFor)) });
parentPort?.on("message", (state) => {
  isDown = state === "down";
  if (isDown) working.clear();
});
