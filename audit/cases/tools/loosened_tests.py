"""Two tests with real processes, as they were before they were made easier."""

import os
import signal
import time

from harness import advisory, apps, case, demand, machine, mixed_cluster, scenarios, wait_for


@case("K5", seconds=30, cores=4, memory_gib=8)
@advisory("it depends on how fast the machine copies 256 MiB")
def faults_do_not_wait_for_repair():
    """The audit rests for 3 s between single faults, but with large states it has come to wait for the repair instead."""
    cluster = mixed_cluster(6)
    session, client = cluster.serve("notes", apps.notes(256))
    client.stream(1000, apps.note("a note"))
    for host in sorted(cluster.members(session), key=lambda host: host == client.source):
        cluster.restart(host, emptied=True)
        time.sleep(3)
    demand(
        client.is_served(30),
        f"three disks were emptied 3 s apart, and the session is {cluster.state(session)}: {client}",
    )


@case("K5", seconds=60, cores=3, online=True)
@advisory("it depends on how fast the machine compiles QuickJS")
def javascript_under_the_tutorials_sky():
    """The tutorial's test slows this sky down for JavaScript, since a window lasts only 6 s."""
    app, fleet = apps.javascript(), machine.new_directory("up") / "fleet"
    log = fleet.with_name("up.log")
    up = machine.spawn([machine.statite(), "up", scenarios.SCENARIOS / "dev.toml", "--dir", fleet], log)
    wait_for(lambda: "Ctrl-C" in log.read_text(), "the cluster to be up")
    os.environ["STATITE_CLUSTER"] = str(fleet / "cluster.toml")
    try:
        machine.run("deploy", app)
        machine.run("session", "create", "turbine-7", "--app", app)
        move, shown = machine.attempt("session", "move", "turbine-7"), machine.attempt("session", "show", "turbine-7")
    finally:
        up.send_signal(signal.SIGINT)
        up.wait()
    demand("an operator asked" in shown.output, f"the session did not move at the operator's request: {move.text}")
