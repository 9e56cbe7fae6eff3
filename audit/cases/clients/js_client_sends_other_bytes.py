"""The JavaScript client must send what it is given, or throw. Otherwise it reports as saved what was never sent."""

import json
import subprocess

from harness import Cluster, apps, case, demand, machine

SCRIPT = """const { Session } = await import(process.argv[1]);
const end = (told) => (console.log(JSON.stringify(told)), process.exit());
let acknowledged = 0;
const session = new Session(process.argv[2], process.argv[3], {
  acknowledged: (through) => (acknowledged = through),
  output: (_, payload) => end({ acknowledged, echo: new TextDecoder().decode(payload) }),
});
try { session.send(PAYLOAD); } catch { end({ thrown: true }); }
"""


def sends(payload, expected):
    cluster = Cluster()
    token = cluster.token(cluster.create("s", apps.echo()))
    words = [(machine.PROJECT / "headset/public/client.js").as_uri(), "ws://%s:%d/v1/session" % cluster.address("t0"), token]
    node = ["node", "--no-warnings", "--experimental-websocket", "--input-type=module", "-e", SCRIPT.replace("PAYLOAD", payload)]
    told = json.loads(subprocess.run([*node, *words], stdout=subprocess.PIPE, timeout=60).stdout)
    demand(told.get("thrown") or told["echo"] == expected, f"the app was given other bytes: {told}")


@case("O126")
def a_string():
    sends('"torque 1250"', "torque 1250")


@case("O126")
def a_data_view():
    sends('new DataView(new TextEncoder().encode("torque 1250").buffer)', "torque 1250")


@case("O126")
def wider_numbers():
    sends('new Uint16Array(new TextEncoder().encode("torque 12500").buffer)', "torque 12500")


@case("O126")
def control():
    sends('new TextEncoder().encode("torque 1250")', "torque 1250")
