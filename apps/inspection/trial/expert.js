// An expert who watches the overlays and the previews, on a thread of its own.

import { parentPort, workerData } from "node:worker_threads";

import { Session } from "../../../headset/public/client.js";
import { OVERLAYS, PREVIEWS, now } from "./media.js";

/**
 * @typedef {{ at: number, frame: number, jpeg: Uint8Array }} Preview
 * @typedef {{ overlays: import("./headset.js").Message[], previews: Preview[], missed: number }} ExpertRecord
 */

/** @type {{ urls: string[], token: string, start: number }} */
const { urls, token, start } = workerData;
/** @type {ExpertRecord} */
const record = { overlays: [], previews: [], missed: 0 };

/** @type {import("../../../headset/src/client.ts").Handlers} */
const handlers = {
  transient({ track, missed, payload }) {
    const [at, bytes] = [now() - start, Buffer.from(payload)];
    record.missed += missed;
    if (track === OVERLAYS) record.overlays.push({ at, text: bytes.toString() });
    else record.previews.push({ at, frame: bytes.readUInt32LE(), jpeg: payload.slice(4) });
  },
  refused({ can_reopen, message }) {
    if (!can_reopen) throw new Error(`the expert was refused: ${message}`);
  },
  failed(_, message) {
    throw new Error(`the expert failed: ${message}`);
  },
};
const session = new Session(urls, token, handlers, undefined, { tracks: [OVERLAYS, PREVIEWS] });

parentPort?.once("message", () => {
  session.close();
  parentPort?.postMessage({ record });
});
