"""Inputs in an unconfirmed save that were never committed must not cancel those that the original acknowledged later."""

import time

from forwarder import FIRST_HOST, OPERATOR
from harness import Cluster, apps, case, demand, say, wait_for


def check(uncommitted):
    cluster = Cluster(3, keys="file_pool_mib = 8", has_network=True)
    session, first = cluster.serve("job", apps.probe())
    first.must_be_answered(b"x")
    source = first.source
    others = [FIRST_HOST + host for host in cluster.hosts if host != source]
    cluster.network.impose([link for one in (OPERATOR, FIRST_HOST + source) for other in others for link in ((one, other), (other, one))], loss=1)
    time.sleep(0.03)
    first.send(*[b"x"] * uncommitted)
    time.sleep(1)
    first.leave()
    time.sleep(2)
    saved = cluster.directory / "saved"
    say(cluster.attempt("session", "save", "job", "--out", saved))
    cluster.lose(0)
    second = cluster.client(session, 1)
    second.must_be_answered(*[b"y"] * 50)
    cluster.operate("session", "close", "job", "--discard-unsaved")
    wait_for(lambda: not cluster.sessions(), "the original to be deleted", every=0.3)
    text = cluster.operate("session", "restore", "job", "--from", saved)
    say(first, text)
    demand("acknowledged 50 inputs" in text or "cannot be known" in text, f"the restored session lacks 50 acknowledged inputs: {text}")


@case("O111", seconds=15)
def save_from_a_cut_off_source():
    check(100)


@case("O111", seconds=15)
def control():
    check(0)
