"""A timer that fails is one event, and only that is dropped. An interval must go on once the session is resumed."""

import time

from harness import Cluster, apps, case, demand, wait_for

MAIN = """let ticks = 0, latest = "1";
setInterval(() => (ticks += JSON.parse(latest)), 500);
export async function input(client, payload) {
  const text = statite.text(payload);
  if (text == "slow") return new Promise((done) => setTimeout(done, 600_000));
  if (text == "ticks") return statite.send(client, `${ticks}`);
  latest = text;
  setTimeout(() => (latest = "1"), 550);
}
"""


def ticks_on(*earlier):
    cluster, app = Cluster(engines=["winch"]), apps.javascript()
    (app / "src/main.js").write_text(MAIN)
    session, client = cluster.serve("job", app)
    client.must_be_served(*earlier, b"{")
    wait_for(lambda: cluster.state(session) == "suspended", "the suspension", every=0.2)
    for _ in range(15):
        if cluster.state(session) == "suspended":
            cluster.operate("session", "resume", session)
        time.sleep(0.2)
    client.must_be_served(b"ticks")
    time.sleep(3)
    client.must_be_served(b"ticks")
    wait_for(lambda: client.output_count == 2, "the answers")
    before, after = map(int, client.outputs())
    demand(after > before, f"the interval has ended: {before} ticks, and {after} after 3 s more")


@case("O52", seconds=45, online=True)
def when_no_input_is_waiting():
    ticks_on()


@case("O52", seconds=45, online=True)
def control():
    ticks_on(b"slow")
