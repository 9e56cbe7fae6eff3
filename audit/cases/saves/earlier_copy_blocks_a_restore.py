"""A copy that was closed before an effect was even made must not keep a later save with that effect from being restored."""

from harness import Cluster, Service, apps, case, demand, need, wait_for


def check(has_power_cut):
    cluster = Cluster()
    service = Service(cluster, keeps_position=True)
    _, client = cluster.serve("job", apps.probe(service.url))
    client.must_be_served()
    first, second = cluster.directory / "first", cluster.directory / "second"
    cluster.operate("session", "close", "job", "--save", first)
    cluster.operate("session", "restore", "trial", "--from", first)
    if has_power_cut:
        cluster.wait_until_whole("trial")
        cluster.restart(*cluster.hosts)
        wait_for(lambda: cluster.state("trial") == "unconfirmed", "the recovery", every=0.2)
    cluster.operate("session", "close", "trial", "--force")

    cluster.operate("session", "restore", "job", "--from", first)
    client = cluster.client("job")
    service.available = False
    client.must_be_served(b"E")  # The first effect that this state has ever made.
    closing = cluster.operate_in_background("session", "close", "job", "--save", second, "--wait", "60s")
    wait_for(lambda: cluster.state("job") in ("closing", "unsaved"), "the close", every=0.1)
    service.available = True
    need(closing.wait() == 0, "the close failed")
    told = cluster.attempt("session", "restore", "job", "--from", second)
    demand(told.status == 0, f"the restore was refused: {told.text}")


@case("O130")
def after_a_forced_close():
    check(True)


@case("O130")
def control():
    check(False)
