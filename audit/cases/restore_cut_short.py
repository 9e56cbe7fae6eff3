"""A restore that was cut short must be repeatable under the same name."""

from harness import Cluster, apps, case, demand, expected_to_fail, say, wait_for


@case("H14")
@expected_to_fail("could not be repeated")
def by_its_wait():
    cluster = Cluster()
    _, client = cluster.serve("turbine", apps.notes(64))
    client.must_be_served()
    saved = cluster.directory / "saved"
    cluster.operate("session", "save", "turbine", "--out", saved)
    cluster.operate("session", "close", "turbine", "--force")

    first = cluster.operate_in_background("session", "restore", "rescue", "--from", saved)
    wait_for(lambda: any("rescue" in cluster.log(host) for host in cluster.hosts) or cluster.show("rescue"), "the restore to begin", every=0)
    first.kill()
    say(cluster.state("rescue"))
    again = cluster.attempt("session", "restore", "rescue", "--from", saved)
    demand(again.status == 0 or cluster.client("rescue").is_served(10), f"the restore could not be repeated: {again.text}")
