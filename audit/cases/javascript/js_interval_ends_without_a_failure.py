"""A rejection that is handled before its turn ends is no failure, so it must not end the interval that returned it."""

import time

from harness import Cluster, apps, case, demand

# Each tick hands its reading to a loop, which handles the rejection.
MAIN = """let ticks = 0, deliver;
async function read() { throw new Error("the sensor is not ready"); }
function put(reading) { return deliver({ reading }), reading; }
(async () => {
  for (;;) await (await new Promise((resolve) => (deliver = resolve))).reading.catch(() => ticks++);
})();
setInterval(() => RETURNS put(read()), 20);
export function input(client) { statite.send(client, `${ticks}`); }
"""


def ticks_on(returns):
    cluster, app = Cluster(engines=["winch"]), apps.javascript()
    (app / "src/main.js").write_text(MAIN.replace("RETURNS", returns))
    _, client = cluster.serve("job", app)
    time.sleep(1)
    ticks = int(client.must_be_answered(b"ticks"))
    demand(ticks > 10, f"the interval ended after {ticks} ticks, and nothing had failed")


@case("O142", seconds=45, online=True)
def returned():
    ticks_on("")


@case("O142", seconds=45, online=True)
def control():
    ticks_on("void")
