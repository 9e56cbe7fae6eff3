// A client of live.c. It prints all that it sees, as a list of events every 50 ms. Each is [kind, time in seconds, ...].
import { Session } from "../../../headset/public/client.js";

const [url, token, settings] = process.argv.slice(2);
const { telemetry = 0, frame_bytes = 0, key_frame_bytes = 0, ...options } = JSON.parse(settings);
const [OVERLAYS, VIDEO, PART_BYTES] = [0, 1, 6000];
const now = () => (performance.timeOrigin + performance.now()) / 1000;
const [events, offered, unacknowledged] = [[], new Map(), []];
const note = (kind, ...details) => events.push([kind, now(), ...details]);
const take = (ticket) => [offered.get(ticket), offered.delete(ticket)][0];

let began;
const handlers = {
  serving() {
    if (began) return;
    began = now();
    note("served", session.send(Buffer.from("E")));
  },
  joinedAfresh: ({ missed }) => note("afresh", missed),
  liveSent: (ticket, input) => unacknowledged.push({ input, ...take(ticket) }),
  liveDropped: (ticket) => note(`dropped ${take(ticket).kind}`),
  acknowledged(through) {
    while (unacknowledged[0]?.input <= through) {
      const { kind, stamp } = unacknowledged.shift();
      note(`saved ${kind}`, stamp);
    }
  },
  output: (number, payload) => note("output", number, Buffer.from(payload).toString()),
  transient({ track, number, missed, payload }) {
    const bytes = Buffer.from(payload);
    if (track === OVERLAYS) note("overlay", number, missed, bytes.readDoubleLE(0), bytes.readDoubleLE(8));
    else note("frame", number, missed, bytes.readDoubleLE(8), bytes.readUInt32LE(4), bytes[2], bytes.length);
  },
  refused: ({ reason, can_reopen }) => note(can_reopen ? "refused" : "ended", reason),
  failed: (code) => note("ended", code),
};
const session = new Session(url, token, handlers, undefined, options);
setInterval(() => console.log(JSON.stringify(events.splice(0))), 50);

function offer(kind, number, length, isKey, how) {
  const [parts, stamp] = [[], now()];
  for (; length > 0; length -= PART_BYTES) {
    const part = Buffer.alloc(Math.min(length, PART_BYTES));
    part.set([kind.charCodeAt(0), length <= PART_BYTES, isKey]);
    part.writeUInt32LE(number, 4);
    part.writeDoubleLE(stamp, 8);
    parts.push(part);
  }
  offered.set(session.sendLive(parts, how), { kind, stamp });
}

let [packets, frames] = [0, 0];
setInterval(() => {
  if (!began || session.isClosed) return;
  for (; frames < (now() - began) * (frame_bytes ? 30 : 0); frames++) {
    const isKey = frames % 30 === 0;
    offer("V", frames, isKey ? key_frame_bytes : frame_bytes, isKey, { lifetimeMs: 400, track: VIDEO, dependent: !isKey });
  }
  for (; packets < (now() - began) * telemetry; packets++) offer("T", packets, 80, false, { lifetimeMs: 1500 });
}, 1);
