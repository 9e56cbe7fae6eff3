"""A session that fits on three hosts must not be refused for the room that was reserved for it."""

from harness import Cluster, apps, case, demand, need


@case("O139", seconds=15)
def after_a_refusal_and_while_one_host_drains():
    """Each host has room for it once."""
    cluster, app = Cluster(4, tables="[limits]\nmemory_mib = 160"), apps.notes(70)
    for host in (0, 1):
        cluster.operate("host", "drain", host)
    need(cluster.attempt("session", "create", "job", "--app", app).status != 0, "it was founded on two hosts")
    cluster.operate("host", "drain", 1, "--undo")
    told = cluster.attempt("session", "create", "job", "--app", app)
    demand(told.status == 0, f"three empty hosts have room, and the creation was refused: {told.text}")
