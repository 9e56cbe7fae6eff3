"""No command sees a cell that was removed by force. So its sessions must be kept and refuse their clients, until it is back."""

import re

from harness import Cluster, apps, case, changes, demand, wait


@case("H30", seconds=20)
def with_a_client_that_was_connected():
    cluster = Cluster()
    changes.add_cell(cluster)
    _, client = cluster.serve("turbine", apps.probe(), "--cell", 1)
    client.stream(20, b"note")
    entry = r"\[\[book\.hosts\]\]\nhost = \d+\ncell = 1\n(?:\w.*\n)*"
    entries = re.findall(entry, cluster.file.read_text())
    for each in entries:
        changes.edit(cluster.file, each, "")
    cluster.operate("cluster", "apply", "--force")
    demand(wait(client.refusals, 20), f"a session is served while `session list` has {cluster.sessions()}: {client}")

    cluster.file.write_text("\n".join([cluster.file.read_text(), *entries]))
    cluster.operate("cluster", "apply")
    demand(client.is_served(60), f"the session did not carry on once its cell was back: {client}")
