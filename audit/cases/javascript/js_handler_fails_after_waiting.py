"""Each input that a JavaScript app has acknowledged must be handled or reported as failed, even if it fails later.

Every input waits for one timer, in whose turn the second throws, or runs out of something.
"""

from harness import Cluster, apps, case, demand, wait, wait_for

MAIN = """let open;
const ready = new Promise((wake) => (open = wake));
export async function input(client, payload) {
  const code = statite.text(payload);
  if (code == "open") setTimeout(open, 100);
  else await ready;
  statite.send(client, `${code == "open" || eval(code)}`);
}
"""
VICES = {
    "throws": b"null.x",
    "memory": b"new Uint8Array(1 << 30)",
    "stack": b"const down = () => down() + 1; down()",
    "time": b"for (;;);",
}


@case("O19", seconds=90, online=True)
def whatever_runs_out():
    app = apps.javascript()
    (app / "src/main.js").write_text(MAIN)
    cluster = Cluster(engines=["winch"])
    for name, vice in VICES.items():
        client = cluster.client(cluster.create(name, app))
        client.must_be_served(b"1", vice, b"3", b"open")
        wait_for(lambda: cluster.state(name) == "suspended", "the suspension", every=0.2)
        cluster.operate("session", "resume", name)
        client.must_be_served(b"5")
        demand(
            wait(lambda: client.output_count == 4 and client.failed == {2}, 30),
            f"{name}: {client}, and it was told that {sorted(client.failed)} failed",
        )
