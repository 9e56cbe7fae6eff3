"""As js_handler_fails_after_waiting, but what the inputs wait for is a client's joining, or another input."""

from harness import Cluster, apps, case, demand, wait

MAIN = """let open;
const ready = new Promise((wake) => (open = wake));
export function joined(client) {
  if (client == 1) open();
}
export async function input(client, payload) {
  const code = statite.text(payload);
  if (code == "open") open();
  else await ready;
  statite.send(client, `${code == "open" || eval(code)}`);
}
"""
VICE = b"const down = () => down() + 1; down()"


def run(cluster, app, waker):
    session, client = cluster.serve(waker, app)
    client.must_be_served(b"1", VICE, b"3")
    if waker == "joining":
        cluster.client(session, 1)
    else:
        client.must_be_served(waker.encode())
    if wait(lambda: cluster.state(session) == "suspended", 3, every=0.2):
        cluster.operate("session", "resume", session)
    client.must_be_served(b"5")
    wait(lambda: 2 in client.failed and {b"1", b"3", b"5"} <= set(client.outputs()), 15)
    demand(
        client.failed == {2} and {b"1", b"3", b"5"} <= set(client.outputs()),
        f"{client}, and it was told that {sorted(client.failed)} failed",
    )


@case("O19", seconds=50, online=True)
def or_for_another_input():
    cluster, app = Cluster(engines=["winch"]), apps.javascript()
    (app / "src/main.js").write_text(MAIN)
    run(cluster, app, "joining")
    run(cluster, app, "open")
