"""`cluster apply` must refuse a sky in which no host can serve a session's site. A revoked host can serve nothing."""

import time

from harness import Cluster, apps, case, changes, demand


def leave_only_the_revoked_host_in_range(keeps_its_address):
    cluster = Cluster(4)
    cluster.operate("cluster", "revoke", "host", 3)
    cluster.kill(3)
    if not keeps_its_address:
        ip, port = cluster.address(3)
        changes.edit(cluster.file, f'[[book.hosts]]\nhost = 3\nlive = "{ip}:{port}"\nbulk = "{ip}:{port + 1}"\n', "")
        cluster.operate("cluster", "apply")
    _, client = cluster.serve("job", apps.echo())
    for _ in range(3):
        changes.edit(cluster.file, "rise_s = -10.0", "rise_s = 5000.0")
    applied = cluster.attempt("cluster", "apply")
    time.sleep(3)
    demand(client.is_served(10), f"`apply` exited with {applied.status} and stranded the session: {client}")
    demand(applied.status == 2 and "strand" in applied.text, f"it was not refused for that: {applied.text}")


@case("T1183", seconds=25)
def that_is_still_in_the_book():
    leave_only_the_revoked_host_in_range(keeps_its_address=True)


@case("T1183")
def control():
    leave_only_the_revoked_host_in_range(keeps_its_address=False)
