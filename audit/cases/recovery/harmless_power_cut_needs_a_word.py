"""Promise 17: after a power cut that harms no disk, a session reopens with no operator.

One voter has nothing of the session on its disk, although that disk is sound and is the one that it has always had.
"""

import itertools
import subprocess

from forwarder import FIRST_HOST, FIRST_STATION, OPERATOR
from harness import Cluster, apps, case, demand, expected_to_fail, need, wait
from harness.power import Power
from power_cut_at_a_founding_keeps_its_name import SLOW_SYNCS

ASKS = "without one of its hosts' disks"


def must_reopen(cluster, session, client):
    cluster.stations.start(*cluster.stations.names)
    cluster.start(*cluster.hosts)
    client.send(b"count")
    is_answered = lambda: client.output_count == client.offered
    waits_for = lambda: cluster.show(session).get("waits_for") or ""
    wait(lambda: is_answered() or ASKS in waits_for(), 30, 0.2)
    if not wait(is_answered, 6):
        said = waits_for()
        need(ASKS in said, f"the session waits for something else: {said}")
        cluster.stations.vouch_for_disks(session)
        need(wait(is_answered, 20), f"the operator's word did not reopen it: {client}")
        demand(False, f"no disk was harmed, and the session needed an operator: {said}")
    demand(apps.note_count(client.last_output) == 1, "the note is missing")


def cut_after_a_creation(is_late):
    cluster = Cluster(start=False)
    power, library, twin = Power(cluster), cluster.directory / "slow.so", cluster.data(2) / "log.slow"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, "-xc", "-", "-ldl"], input=SLOW_SYNCS, text=True, check=True)
    cluster.environment["LD_PRELOAD"] = f"{library} {cluster.environment['LD_PRELOAD']}"
    cluster.start(*cluster.hosts, "t0")
    if is_late:
        twin.touch()
    session = cluster.create("job", apps.notes())
    client = cluster.client(session)
    client.must_be_answered(apps.note("first"))
    if not is_late:
        cluster.wait_until_whole(session)
    power.cut(cluster.hosts, cluster.stations.names)
    twin.unlink(missing_ok=True)
    must_reopen(cluster, session, client)


@case("T3060", seconds=20)
@expected_to_fail("needed an operator")
def before_the_third_founder_has_synced():
    cut_after_a_creation(is_late=True)


@case("T3060")
def control():
    cut_after_a_creation(is_late=False)


def cut_after_a_partition(closes):
    cluster = Cluster(start=False, has_network=True)
    cluster.stations.join_network()
    cluster.start(*cluster.hosts)
    session = cluster.create("job", apps.notes())
    headset = cluster.client(session, terminal="farm/1")
    headset.must_be_answered(b"count")
    cluster.wait_until_whole(session)
    lone = max(host for host in cluster.hosts if host != headset.source)
    near = [OPERATOR, FIRST_HOST + lone]
    far = [FIRST_STATION, FIRST_STATION + 1, *(FIRST_HOST + host for host in cluster.hosts if host != lone)]
    links = [*itertools.product(near, far), *itertools.product(far, near)]
    cluster.network.impose(links, loss=1)
    if closes:
        need(cluster.attempt("session", "close", session, "--force").status, "the close succeeded")
    headset.must_be_answered(apps.note("first"))
    cluster.kill(*cluster.hosts)
    cluster.stations.kill(*cluster.stations.names)
    cluster.network.impose(links)
    must_reopen(cluster, session, headset)


@case("T3060", seconds=40)
def after_a_failed_forced_close():
    cut_after_a_partition(closes=True)


@case("T3060")
def control_without_the_close():
    cut_after_a_partition(closes=False)
