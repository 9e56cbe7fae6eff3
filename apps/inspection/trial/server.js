// An ordinary JSON server for work orders. It demands a bearer token, and has never heard of keys or of Statite.

import { once } from "node:events";
import { createServer } from "node:http";
import { json } from "node:stream/consumers";

/** @typedef {{ photograph: string, order: { reference: string, note: string, still: { frame: number, h264: string } | null } }} WorkOrder */

export class OrderServer {
  /** An order's id is its place here, from 1. @type {WorkOrder[]} */
  applied = [];
  /** The orders whose senders had gone by the time of the answer. @type {Set<number>} */
  abandoned = new Set();
  /** It is awaited after an order has been applied, and before that is answered. @type {(id: number) => Promise<void>} */
  beforeAnswering = async () => {};
  #server = createServer(async (request, response) => {
    const [status, body] = await this.#answer(request).catch((error) => [400, { error: String(error) }]);
    response.writeHead(Number(status), { "Content-Type": "application/json" }).end(JSON.stringify(body));
  });

  /** @param {string} token */
  constructor(token) {
    this.token = token;
  }

  async listen() {
    await once(this.#server.listen(0, "127.0.0.1").unref(), "listening");
    return `http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (this.#server.address()).port}/api`;
  }

  /** @param {import("node:http").IncomingMessage} request @returns {Promise<[number, object]>} */
  async #answer(request) {
    if (request.headers.authorization !== `Bearer ${this.token}`) return [401, { error: "log in first" }];
    if (request.method !== "POST" || request.url !== "/api/work-orders") return [404, { error: "no such thing" }];
    const { socket } = request;
    const order = /** @type {WorkOrder} */ (await json(request));
    const id = this.applied.push(order);
    await this.beforeAnswering(id);
    if (socket.destroyed) this.abandoned.add(id);
    return [201, { id }];
  }
}
