"""A restore that was cut short must be repeatable under the same name."""

from harness import Cluster, apps, case, demand, say, wait_for


@case("H14", seconds=35)
def by_a_kill():
    cluster = Cluster()
    _, client = cluster.serve("turbine", apps.notes(64))
    client.must_be_served()
    saved = cluster.directory / "saved"
    cluster.operate("session", "save", "turbine", "--out", saved)
    cluster.operate("session", "close", "turbine", "--force")

    first = cluster.operate_in_background("session", "restore", "rescue", "--from", saved)
    wait_for(lambda: cluster.show("rescue"), "the new session to be founded", every=0)
    first.kill()
    say(cluster.state("rescue"))
    again = cluster.attempt("session", "restore", "rescue", "--from", saved)
    # The first may have got so far that the session runs, and then the second is rightly refused.
    demand(cluster.client("rescue").is_served(30), f"the restore could not be repeated: {again.text}")
