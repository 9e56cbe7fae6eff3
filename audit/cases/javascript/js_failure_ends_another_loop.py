"""A failure elsewhere must not end an app's `for (;;)` loop, which never failed. Later inputs are then acknowledged, and
neither handled nor reported."""

from harness import Cluster, apps, case, demand, wait, wait_for

LOOP = """const queue = [];
let wake;
(async () => {
  for (;;) {
    while (!queue.length) await new Promise((resolve) => (wake = resolve));
    const [value, done] = queue.shift();
    done(`did ${value}`);
  }
})();
const submit = (value) => new Promise((done) => (queue.push([value, done]), wake?.()));
"""
IN_A_TIMER = """export async function input(client, payload) {
  const text = statite.text(payload);
  if (text[0] == "@") return void setTimeout(() => submit(JSON.parse(text.slice(1))), 100);
  statite.send(client, await submit(text));
}"""
AFTER_WAITING = """export async function input(client, payload) {
  const text = statite.text(payload);
  if (text[0] == "@") return await new Promise((done) => setTimeout(done, 100)), JSON.parse(text.slice(1));
  statite.send(client, await submit(text));
}"""


def survives(main):
    cluster, app = Cluster(engines=["winch"]), apps.javascript()
    (app / "src/main.js").write_text(LOOP + main)
    session, client = cluster.serve("job", app)
    client.must_be_answered(b"1")
    client.must_be_served(b"@{")
    wait_for(lambda: cluster.state(session) == "suspended", "the suspension", every=0.2)
    cluster.operate("session", "resume", session)
    client.must_be_served(b"3", b"4")
    is_told = wait(lambda: b"did 4" in client.outputs(), 15)
    demand(is_told, f"inputs 3 and 4 were not handled: {client}, failed {sorted(client.failed)}")


@case("O50", seconds=55, online=True)
def a_timer_throws_before_it_submits():
    survives(IN_A_TIMER)


@case("O50", seconds=55, online=True)
def an_input_throws_late_and_the_queue_is_global():
    survives("globalThis.submit = submit;\n" + AFTER_WAITING)


@case("O50", seconds=40, online=True)
def control():
    survives(AFTER_WAITING)


WAKES_TWO = LOOP.replace("${value}", "${JSON.parse(value)}") + """let watcher;
export async function input(client, payload) {
  const text = statite.text(payload);
  if (text == "watch") return await new Promise((resolve) => (watcher = resolve));
  watcher?.();
  statite.send(client, await submit(text));
}"""


def is_undone(second):
    """The loop throws for an input, and must be undone with it, or else later inputs must be reported."""
    cluster, app = Cluster(engines=["winch"]), apps.javascript()
    (app / "src/main.js").write_text(WAKES_TWO)
    session, client = cluster.serve("job", app)
    client.must_be_served(b"1", second, b"{")
    if second == b"watch":
        wait_for(lambda: cluster.state(session) == "suspended", "the suspension", every=0.2)
        cluster.operate("session", "resume", session)
    client.must_be_served(b"4", b"5")
    is_told = wait(lambda: all(b"did %d" % each in client.outputs() or each in client.pending for each in (4, 5)), 15)
    demand(is_told and client.failed <= {3}, f"inputs 4 and 5 were neither handled nor reported: {client}, failed {sorted(client.failed)}")


@case("O50", seconds=55, online=True)
def an_input_wakes_a_waiting_input_and_then_the_loop():
    is_undone(b"watch")


@case("O50", seconds=40, online=True)
def control_with_no_waiting_input():
    is_undone(b"2")
