"""A JavaScript app with a top-level `await` must handle each acknowledged input, or report it as failed.

Three inputs arrive while the module is still loading, and the second makes the handler throw.
"""

import time

from harness import Cluster, apps, case, demand, need, say, wait

MAIN = """const notes = [];
await new Promise((resolve) => setTimeout(resolve, 4000));
export function input(client, payload) {
  notes.push(JSON.parse(statite.text(payload)));
  statite.send(client, `${notes.length} notes`);
}
export const exportData = () => JSON.stringify(notes);
export const importData = (data) => notes.push(...JSON.parse(statite.text(data)));
"""


def send_while_loading(cluster, name, app, inputs):
    """Five more inputs follow once the wait is over. Returns the client."""
    client = cluster.client(cluster.create(name, app))
    for payload in inputs:
        client.must_be_served(payload)
    say(f"{name}: {client.output_count} answers by the time that the first inputs were acknowledged")
    time.sleep(6)
    if cluster.state(name) == "suspended":
        cluster.operate("session", "resume", name)
    for _ in range(5):
        client.must_be_served(b"7")
    wait(lambda: client.acknowledged == client.output_count + len(client.failed), 3)
    return client


@case("O13", seconds=80, online=True)
def when_one_throws():
    app = apps.javascript()
    (app / "src/main.js").write_text(MAIN)
    cluster = Cluster(engines=["winch"])
    control = send_while_loading(cluster, "control", app, [b"1", b"2", b"3"])
    need(control.output_count == 8, f"the app does not work: {control}")

    client = send_while_loading(cluster, "faulty", app, [b"1", b"not JSON", b"3"])
    lost = client.acknowledged - client.output_count - len(client.failed)
    demand(not lost, f"{lost} of {client.acknowledged} acknowledged inputs were never handled, nor reported as failed")
