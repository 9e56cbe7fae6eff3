// The project's JavaScript client. Each line in is a payload to send once or at a rate, and each line out its progress.
import { createInterface } from "node:readline";
import { Session } from "../../../headset/public/client.js";

const progress = { offered: 0, acknowledged: 0, outputs: 0, ending: null, refusals: [], departures: 0 };
const [url, token] = process.argv.slice(2);
const session = new Session(url.split(","), token, {
  acknowledged: (through) => (progress.acknowledged = through),
  output(number) {
    if (number !== ++progress.outputs) progress.ending ??= `output ${number} came out of order`;
  },
  refused({ reason, can_reopen }) {
    progress.refusals.push(reason);
    if (!can_reopen) progress.ending ??= reason;
  },
  disconnected: () => progress.departures++,
  failed: (code) => (progress.ending ??= code),
});
setInterval(() => console.log(JSON.stringify(progress)), 50);

function send(payload) {
  if (!session.isClosed) progress.offered = session.send(Buffer.from(payload)) ?? progress.offered;
}

function stream(payload, rate) {
  const began = performance.now();
  let sent = 0;
  return setInterval(() => {
    for (; sent < ((performance.now() - began) * rate) / 1000; sent++) send(payload);
  }, 2);
}

let streaming;
for await (const line of createInterface({ input: process.stdin })) {
  const { payload, rate } = JSON.parse(line);
  clearInterval(streaming);
  if (rate === undefined) send(payload);
  else streaming = stream(payload, rate);
}
process.exit(0);
