// Connects the JavaScript client to the suite for clients. ../clients/README.md describes the lines.
import { createInterface } from "node:readline";
import { Session } from "../../../headset/public/client.js";

const say = (...words) => console.log(words.join(" "));
const text = (bytes) => Buffer.from(bytes).toString("base64");
const bytes = (word) => Buffer.from(word, "base64");
const handlers = {
  serving: () => say("serving"),
  joinedAfresh: ({ acknowledged, outputs }) => say("afresh", acknowledged, outputs),
  acknowledged: (through) => say("acknowledged", through),
  output: (number, payload) => say("output", number, text(payload)),
  transient: ({ track, number, missed, payload }) => say("transient", track, number, missed, text(payload)),
  inputFailed: (input) => say("failed", input),
  liveSent: (ticket, input) => say("live-sent", ticket, input),
  liveDropped: (ticket) => say("live-dropped", ticket),
  refused: ({ reason, can_reopen }) => say(can_reopen ? "refused" : "ended", reason),
  failed: (code) => say("ended", code),
};
const [addresses, firstToken, mode] = process.argv.slice(2);
let token = firstToken;
const open = (position, afresh, own = token) => new Session(addresses.split(","), own, handlers, position, { tracks: [0, 1], afresh });
let session = open(undefined, mode === "afresh");

function restart(tried) {
  const stored = JSON.stringify(session.close());
  try {
    session = open(JSON.parse(stored), false, tried);
  } catch {
    say("declined");
    session = open(JSON.parse(stored), false);
  }
}

for await (const line of createInterface({ input: process.stdin })) {
  const [command, ...words] = line.split(" ");
  if (session.isClosed) continue;
  if (command === "send") say("sent", session.send(bytes(words[0])));
  if (command === "renew") session.renew((token = words[0]));
  if (command === "restart") restart(words[0] ?? token);
  if (command === "live") {
    session.sendLive(words.slice(3).map(bytes), { lifetimeMs: Number(words[0]), track: Number(words[1]), dependent: words[2] === "1" });
  }
}
process.exit(0);
