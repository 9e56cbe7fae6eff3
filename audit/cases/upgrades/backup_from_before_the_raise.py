"""The hosts are backed up at version 6, and the cluster is then raised. An app's timer sends an order, which the stations record.
The disks go back to those backups, and an operator accepts the loss. `resume` says that the order is not sent again."""

import json
import os
import subprocess

from accepted_loss_sends_a_call_again import PROGRAM
from cluster_one_process_at_a_time import RELEASED
from harness import Cluster, apps, case, demand, disks, histories, machine, need, orders, say, wait, wait_for

# That leaves time for the backup and the raise before the timer fires.
LATER = PROGRAM.replace("3000000000", "12000000000")


def at_version_6() -> Cluster:
    """The last release writes the cluster's files, and this build runs them."""
    need(os.path.exists(RELEASED), f"there is no {RELEASED}; run `.ci/run released`")
    own, os.environ["STATITE"] = machine.statite(), RELEASED
    cluster = Cluster(start=False)
    os.environ["STATITE"] = own
    cluster.start(*cluster.hosts, "t0")
    return cluster


def raise_version(cluster: Cluster) -> None:
    wait_for(lambda: cluster.attempt("cluster", "raise", 7).status == 0, "the raise", every=0.2)
    behind = lambda: json.loads(cluster.attempt("status", "--json").output or "{}").get("at_earlier_protocol")
    wait_for(lambda: behind() == [], "the session to be raised", every=0.2)


def order_once(is_raised_first: bool) -> None:
    cluster, app = at_version_6(), apps.with_manifest('services = ["orders"]\nclock = true\ntimers = true')
    (app / "app.c").write_text(LATER)
    subprocess.run(["sh", machine.PROJECT / "sdk/c/build.sh", app / "app", app / "app.c"], check=True)
    server = orders.Orders(cluster)
    orders.name_service(cluster)
    session, client = cluster.serve("job", app)
    if is_raised_first:
        raise_version(cluster)
    client.must_be_served(b"order a bearing soon")
    disks.back_up(cluster, *cluster.hosts)
    need(not server.stored, "the order was sent before the backup")
    raise_version(cluster)
    wait_for(lambda: server.stored and not cluster.show(session)["calls"], "the order's answer", every=0.2)
    cluster.kill(*cluster.hosts)
    disks.put_back(cluster, *cluster.hosts)
    cluster.start(*cluster.hosts)
    histories.wait_for_an_operator(cluster, session)
    said = cluster.attempt("session", "resume", session).text
    said += cluster.attempt("session", "resume", session, "--accept-loss").text
    say(said)
    wait_for(lambda: cluster.state(session) == "serving", "the session to serve", every=0.2)
    wait(lambda: len(server.stored) > 1, 16)
    demand(len(server.stored) == 1, f"the server got the order twice: {server.paths()}")


@case("R3000", seconds=40)
def repeats_a_call() -> None:
    order_once(is_raised_first=False)


@case("R3000", seconds=40)
def control() -> None:
    order_once(is_raised_first=True)
