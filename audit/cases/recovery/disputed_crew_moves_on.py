"""A recovered crew that moves on must leave the state that another host's later entries follow on from.

Hosts 0 and 1 come back from backups, and host 2 without its disks. Its log is then mounted again, with every input, but its bases
are gone. Hosts 0 and 1 are drained.
"""

import shutil
import time

from harness import Cluster, apps, case, demand, say, wait, wait_for
from harness.histories import wait_for_an_operator


def recover_from_backups(client_stays):
    cluster = Cluster(6, keys="protocol.least_log_mib = 1")
    # An operator is answered only once hosts have met their neighbours, and so have heard of their disks.
    cluster.operate("status")
    cluster.kill(3, 4, 5)
    aside = lambda host: cluster.directory / f"aside-{host}"
    session, client = cluster.serve("job", apps.probe())
    is_trimmed = lambda: all(each["log_start"] for each in cluster.members(session).values())
    wait_for(lambda: client.must_be_served(*[bytes(60_000)] * 5) or is_trimmed(), "the logs to be trimmed", every=0.3)
    # No host may trim its log beyond the backups.
    client.must_be_served(b"count")
    time.sleep(3)
    for host in (0, 1):
        cluster.freeze(host)
        shutil.copytree(cluster.data(host), aside(host))
        cluster.thaw(host)
    for _ in range(10):
        client.must_be_served(b"count")
    if not client_stays:
        client.leave()
    has_one_end = lambda: len({each["log_end"]["index"] for each in cluster.members(session).values()}) == 1
    wait_for(has_one_end, "every log to have those", every=0.1)
    time.sleep(1)

    cluster.kill(0, 1, 2)
    for host in (0, 1):
        cluster.empty(host)
        aside(host).rename(cluster.data(host))
    cluster.data(2).rename(aside(2))
    for base in (aside(2) / "bases").glob("*.base"):
        base.unlink()
    if not client_stays:
        cluster.stations.forget()
    cluster.start(*cluster.hosts)
    return cluster, session, client


def drain_and_save(cluster, session):
    for host in (0, 1):
        cluster.attempt("host", "drain", host, "--wait", "0s")
    holders = lambda: {each["host"]: each for each in cluster.show(session).get("holders", [])}
    wait_for(lambda: len(set(cluster.with_a_base(session)) - {0, 1}) >= 3, "three other hosts to have a base", every=0.3)
    wait(lambda: not {0, 1} & set(holders()), 6, every=0.3)

    cluster.kill(2)
    cluster.empty(2)
    (cluster.directory / "aside-2").rename(cluster.data(2))
    cluster.start(2)
    end = wait_for(lambda: holders().get(2), "host 2 to show its log", every=0.3)["log_end"]
    saving = cluster.attempt("session", "save", "job", "--out", cluster.directory / "saved")
    say(saving.text)
    demand(f"the log through {end['index']}@{end['term']}" in saving.text, "the later entries cannot be saved")


@case("R41", seconds=30)
def while_it_is_disputed():
    cluster, session, client = recover_from_backups(client_stays=True)
    wait_for(lambda: cluster.state(session) == "disputed", "the dispute", every=0.2)
    drain_and_save(cluster, session)
    client.leave()
    cluster.operate("session", "resume", session, "--accept-loss", "--bar", 0, "--wait", "30s")
    drain = cluster.attempt("host", "drain", 0, "--wait", "30s")
    demand(drain.status == 0, f"host 0 is kept after the loss was accepted: {drain.text}")


@case("R41", seconds=30)
def before_anything_shows_that_it_is_old():
    cluster, session, _ = recover_from_backups(client_stays=False)
    wait_for_an_operator(cluster, session)
    drain_and_save(cluster, session)
