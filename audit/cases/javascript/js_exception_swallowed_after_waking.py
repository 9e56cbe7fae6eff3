"""A rejection that nothing handles must fail its input or suspend the session, also if that input has woken another."""

from harness import Cluster, apps, case, demand, wait

MAIN = """let wake;
const notes = [];
async function store(text) {
  await null;
  notes.push(JSON.parse(text));
}
export async function input(client, payload) {
  const text = statite.text(payload);
  if (text == "watch") return await new Promise((resolve) => (wake = resolve)), statite.send(client, "changed");
  if (text == "count") return statite.send(client, `${notes.length} notes`);
  wake?.();
  store(text);
  statite.send(client, "stored");
}
"""


def is_reported(*earlier):
    cluster, app = Cluster(engines=["winch"]), apps.javascript()
    (app / "src/main.js").write_text(MAIN)
    session, client = cluster.serve("job", app)
    client.must_be_served(*earlier, b"{")
    client.send(b"count")
    is_told = wait(lambda: client.failed or cluster.state(session) == "suspended", 10, every=0.2)
    demand(is_told, f"the exception was swallowed: {client}, outputs {client.outputs()}")


@case("O51", seconds=50, online=True)
def while_another_input_waits():
    is_reported(b"watch")


@case("O51", seconds=40, online=True)
def control():
    is_reported()
