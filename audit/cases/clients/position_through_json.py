"""The client keeps each input until it is acknowledged, also in a `Position` that the next page carries on from.

The position goes through JSON, as `localStorage` needs, while an input is waiting. That input becomes a plain object.
"""

import json
import subprocess

from harness import Cluster, apps, case, demand, machine, need

SCRIPT = """
const [library, url, token, copying] = process.argv.slice(1), { Session } = await import(library);
const told = { acknowledged: 0, errors: [] }, pause = (ms) => new Promise((done) => setTimeout(done, ms));
const handlers = { acknowledged: (through) => (told.acknowledged = through), failed: (code) => (told.failed = code) };
process.on("uncaughtException", (error) => told.errors.push(error.name));
const first = new Session(url, token, handlers);
first.send(Uint8Array.of(1));
while (!told.acknowledged) await pause(10);
// The second input is still waiting when the page is left.
const position = first.close();
position.unacknowledged.push(Uint8Array.of(2));
try {
  const second = new Session(url, token, handlers, copying === "json" ? JSON.parse(JSON.stringify(position)) : structuredClone(position));
  await pause(1000);
  second.send(Uint8Array.of(3));
  for (let tries = 0; tries < 500 && told.acknowledged < 3 && !told.failed; tries++) await pause(10);
} catch (error) {
  told.thrown = error.name;
}
console.log(JSON.stringify(told));
process.exit(0);
"""


def carry_on(copying):
    cluster = Cluster()
    session = cluster.create("job", apps.probe())
    url, library = "ws://%s:%d/v1/session" % cluster.address("t0"), machine.PROJECT / "headset/public/client.js"
    node = ["node", "--no-warnings", "--experimental-websocket", "--input-type=module", "-e", SCRIPT]
    done = subprocess.run([*node, library, url, cluster.token(session), copying], capture_output=True, text=True, timeout=90)
    told = json.loads(need(done.stdout, done.stderr))
    demand(told["acknowledged"] == 3, f"the position was taken, and its input never sent: {told}")


@case("O1804")
def as_text():
    carry_on("json")


@case("O1804")
def control():
    carry_on("clone")
