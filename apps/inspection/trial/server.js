// An ordinary JSON server for work orders. It demands a bearer token, honours `Idempotency-Key`, and knows nothing of Statite.

import { once } from "node:events";
import { createServer } from "node:http";
import { json } from "node:stream/consumers";

/** @typedef {{ photograph: string, order: { reference: string, note: string, still: { frame: number, h264: string } | null } }} WorkOrder */

export class OrderServer {
  /** An order's id is its place here, from 1. @type {WorkOrder[]} */
  applied = [];
  requests = 0;
  /** It is awaited after an order has been applied, and before that is answered. */
  beforeAnswering = async () => {};
  /** @type {Map<unknown, number>} */
  #ids = new Map();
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
    const order = /** @type {WorkOrder} */ (await json(request));
    const key = request.headers["idempotency-key"] ?? Symbol();
    this.requests++;
    if (!this.#ids.has(key)) this.#ids.set(key, this.applied.push(order));
    await this.beforeAnswering();
    return [201, { id: this.#ids.get(key) }];
  }
}
