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
  const copy = copying === "json" ? JSON.parse(JSON.stringify(position)) : structuredClone(position);
  const second = new Session(url, token, handlers, copy);
  await pause(1000);
  second.send(Uint8Array.of(3));
  for (let tries = 0; tries < 500 && told.acknowledged < 3 && !told.failed; tries++) await pause(10);
} catch (error) {
  told.thrown = error.name;
}
console.log(JSON.stringify(told));
process.exit(0);
"""


def run_client(script, argument):
    """Runs a script with the library, a new session's address and token, and `argument`. Returns the JSON that it prints."""
    cluster = Cluster()
    session = cluster.create("job", apps.probe())
    cluster.wait_until_whole(session)
    url, library = "ws://{}:{}/v1/session".format(*cluster.address("t0")), machine.PROJECT / "headset/public/client.js"
    node = ["node", "--no-warnings", "--experimental-websocket", "--input-type=module", "-e", script]
    words = [*node, library, url, cluster.token(session), argument]
    done = subprocess.run(words, capture_output=True, text=True, timeout=90, check=False)
    return json.loads(need(done.stdout, done.stderr))


def carry_on(copying):
    told = run_client(SCRIPT, copying)
    demand(told["acknowledged"] == 3, f"the position was taken, and its input never sent: {told}")


@case("O1804")
def as_text():
    carry_on("json")


@case("O1804")
def control():
    carry_on("clone")
