"""A save over a slow ground link must finish, although the session's crew moves on meanwhile."""

import json
import os
import shutil
import signal
import time

from forwarder import FIRST_HOST, OPERATOR
from harness import Cluster, apps, case, demand, moving_sky, say, still_sky, wait_for


def check(sky):
    cluster = Cluster(6, sky, has_network=True)
    session, client = cluster.serve("job", apps.notes(8))
    client.must_be_served(apps.note("x"))
    time.sleep(30)
    # So that the session has a base under a still sky too.
    cluster.restart(cluster.show(session)["source"], emptied=True)
    time.sleep(8)
    cluster.network.impose([(FIRST_HOST + host, OPERATOR) for host in cluster.hosts], mbit=1.5, queue_s=0.2)
    began = time.time()
    close = cluster.attempt("session", "close", "job", "--save", cluster.directory / "saved")
    say(time.time() - began, close, cluster.state(session))
    demand(close.status == 0, close.text)
    cluster.operate("session", "restore", "job", "--from", cluster.directory / "saved")


@case("O68", cores=1, seconds=100)
def moving():
    check(moving_sky(6))


@case("O68", cores=1, seconds=100)
def control():
    check(still_sky(6))


@case("O83", cores=1, seconds=100)
def with_a_log_that_is_trimmed_meanwhile():
    """The session writes twice as fast as the link carries."""
    cluster = Cluster(has_network=True)
    _, client = cluster.serve("job", apps.notes(8))
    client.stream(400, b"h" + os.urandom(1000))
    wait_for(lambda: client.acknowledged > 5000, "a long log")
    client.must_be_served(apps.note("before the save"))
    cluster.network.impose([(FIRST_HOST + host, OPERATOR) for host in cluster.hosts], mbit=1.5, queue_s=0.2)
    save = cluster.attempt("session", "save", "job", "--out", cluster.directory / "saved")
    demand(save.status == 0, save.text)
    client.leave()
    cluster.lose(0)
    cluster.operate("session", "close", "job", "--force")
    copy = json.loads(cluster.operate("session", "restore", "copy", "--from", cluster.directory / "saved", "--json"))["id"]
    answer = cluster.client(copy).must_be_answered(apps.read_note(1))
    demand(apps.note_text(answer) == "before the save", "the save lacks what was acknowledged before it")


@case("O97")
def with_a_rollback_meanwhile():
    """The first attempt has a confirmed end. The later ones find logs of another history."""
    cluster = Cluster(has_network=True)
    session, client = cluster.serve("job", apps.notes(8))
    client.must_be_served(*[b"h" + os.urandom(1000) for _ in range(3000)])
    cluster.freeze(*cluster.hosts)
    shutil.copytree(cluster.directory / "data", cluster.directory / "backup")
    cluster.thaw(*cluster.hosts)
    client.must_be_served(apps.note("before the save"))

    links = [(FIRST_HOST + host, OPERATOR) for host in cluster.hosts]
    cluster.network.impose(links, mbit=1, queue_s=0.2)
    saved = cluster.directory / "saved"
    save = cluster.operate_in_background("session", "save", "job", "--out", saved)
    wait_for((saved / "turns.log").exists, "the save to begin", every=0.01)
    save.send_signal(signal.SIGSTOP)
    cluster.kill(*cluster.hosts)
    cluster.empty(*cluster.hosts)
    shutil.copytree(cluster.directory / "backup", cluster.directory / "data", dirs_exist_ok=True)
    cluster.empty(2)
    cluster.start(*cluster.hosts)
    wait_for(lambda: cluster.state(session) == "disputed", "the dispute", every=0.2)
    cluster.network.impose(links)
    save.send_signal(signal.SIGCONT)
    save.wait()
    said = cluster.log("operator")
    demand("No source confirmed" in said, f"what is left was not saved as unconfirmed: {said}")
