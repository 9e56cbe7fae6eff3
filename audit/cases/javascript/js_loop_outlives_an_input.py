"""An app that hands its inputs to one long-lived loop must survive an input that makes the loop throw."""

from harness import Cluster, apps, case, demand, need, wait

MAIN = """const queue = [];
let wake;
(async () => {
  for (;;) {
    while (!queue.length) await new Promise((resolve) => (wake = resolve));
    const [text, done] = queue.shift();
    done(JSON.parse(text));
  }
})();
export async function input(client, payload) {
  const text = statite.text(payload);
  if (text == "slow") return new Promise((done) => setTimeout(done, 600_000));
  statite.send(client, `${await new Promise((done) => (queue.push([text, done]), wake?.()))}`);
}
"""


@case("O19", seconds=40, online=True)
def while_another_input_waits():
    cluster, app = Cluster(engines=["winch"]), apps.javascript()
    (app / "src/main.js").write_text(MAIN)
    session, client = cluster.serve("job", app)
    client.must_be_served(b"1", b"slow", b"{")
    if wait(lambda: cluster.state(session) == "suspended", 3, every=0.2):
        cluster.operate("session", "resume", session)
    client.must_be_served(b"7")
    is_answered = wait(lambda: b"7" in client.outputs(), 15)
    demand(is_answered and client.failed == {3}, f"{client}, and it was told that {sorted(client.failed)} failed")


RECURSIVE = """let wake;
async function loop() {
  const [text, done] = await new Promise((resolve) => (wake = resolve));
  done(JSON.parse(text));
  return loop();
}
loop();
export async function input(client, payload) {
  const text = statite.text(payload);
  if (text == "slow") return new Promise((done) => setTimeout(done, 600_000));
  statite.send(client, `${await new Promise((done) => wake([text, done]))}`);
}
"""


def fail_a_loop_that_calls_itself(rounds):
    cluster, app = Cluster(engines=["winch"]), apps.javascript()
    (app / "src/main.js").write_text(RECURSIVE)
    session, client = cluster.serve("job", app)
    client.must_be_answered(*[b"1"] * rounds)
    client.must_be_served(b"slow", b"{")
    if wait(lambda: cluster.state(session) == "suspended", 3, every=0.2):
        cluster.operate("session", "resume", session)
    client.must_be_served(b"7")
    is_answered = wait(lambda: b"7" in client.outputs(), 15)
    demand(is_answered, f"the loop has ended: {client}, and it was told that {sorted(client.failed)} failed")


@case("O19", seconds=55, online=True)
def after_it_has_called_itself_often():
    fail_a_loop_that_calls_itself(300)


@case("O19", seconds=40, online=True)
def control():
    fail_a_loop_that_calls_itself(3)


@case("O19", seconds=70, online=True)
def or_later_inputs_are_reported():
    """This loop throws in a timer's turn, so it cannot be undone with the input."""
    cluster, app = Cluster(engines=["winch"]), apps.javascript()
    pause = "await new Promise((done) => setTimeout(done, 5));\n    done(JSON"
    (app / "src/main.js").write_text(MAIN.replace("done(JSON", pause))
    session, client = cluster.serve("job", app)
    client.must_be_answered(b"1")
    client.must_be_served(b"slow", b"{")
    need(wait(lambda: cluster.state(session) == "suspended", 30, every=0.2), "the session was not suspended")
    cluster.operate("session", "resume", session)
    client.must_be_served(b"7", b"8")
    wait(lambda: client.pending | client.failed >= {3, 4, 5}, 40)
    is_true = client.pending == {2, 3, 4, 5} and not client.failed
    demand(is_true, f"{client}: {sorted(client.pending)} are said to be pending, and {sorted(client.failed)} to have failed")
