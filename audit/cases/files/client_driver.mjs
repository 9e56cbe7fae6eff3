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
const open = (position, afresh) => new Session(addresses.split(","), token, handlers, position, { tracks: [0, 1], afresh });
let session = open(undefined, mode === "afresh");

for await (const line of createInterface({ input: process.stdin })) {
  const [command, ...words] = line.split(" ");
  if (session.isClosed) continue;
  if (command === "send") say("sent", session.send(bytes(words[0])));
  if (command === "renew") session.renew((token = words[0]));
  if (command === "restart") session = open(JSON.parse(JSON.stringify(session.close())), false);
  if (command === "live") {
    session.sendLive(words.slice(3).map(bytes), { lifetimeMs: Number(words[0]), track: Number(words[1]), dependent: words[2] === "1" });
  }
}
process.exit(0);
