"""Once an operator has accepted a loss, a host that still holds the lost history must catch up before it votes.

Hosts 0 to 2 are backed up, and host 3 then replaces host 0. Hosts 0 to 2 come back from their backups while host 3 is down,
and an operator resumes with `--accept-loss`. Later a follower dies, and host 3 returns to replace it. Then the other follower dies.
"""

import shutil
import time

from harness import Cluster, apps, case, demand, say, wait_for


def after_an_accepted_loss():
    cluster = Cluster(4, start=False)
    cluster.start(0, 1, 2, "t0")
    session, client = cluster.serve("notes", apps.notes())
    client.must_be_answered(apps.note("before the backup"))
    time.sleep(1)
    client.leave()
    cluster.freeze(0, 1, 2)
    for host in range(3):
        shutil.copytree(cluster.data(host), cluster.directory / f"backup-{host}")
    cluster.thaw(0, 1, 2)
    writer = cluster.client(session, 1)
    for _ in range(10):
        writer.must_be_answered(apps.note("lost"))
    cluster.start(3)
    cluster.operate("host", "drain", 0)
    writer.leave()
    cluster.kill(*cluster.hosts)
    for host in range(3):
        cluster.empty(host)
        shutil.copytree(cluster.directory / f"backup-{host}", cluster.data(host))
    cluster.start(0, 1, 2)
    client.come_back()
    wait_for(lambda: cluster.attempt("session", "resume", session, "--accept-loss").status == 0 and client.is_served(2), "service", 0.5)
    for _ in range(30):
        client.must_be_answered(apps.note("after the loss"))
    return cluster, session, client


def check(keeps_its_disk):
    cluster, session, client = after_an_accepted_loss()
    first, second = (host for host in range(3) if host != client.source)
    cluster.kill(first)
    time.sleep(3)
    if not keeps_its_disk:
        cluster.empty(3)
    cluster.start(3)
    client.stream(5, b"hello")
    wait_for(lambda: any(voter.startswith("3.") for voter in cluster.voters(client.source) or ()), "host 3 to vote")
    time.sleep(20)
    ends = {host: each["log_end"] for host, each in cluster.members(session).items()}
    say("hosts", cluster.with_a_base(session), "have a base, and the logs end at", ends)
    cluster.kill(second)
    time.sleep(1)
    demand(client.is_served(20), f"host 3 votes and has never caught up, so one fault stops the session. The logs ended at {ends}")


@case("R33", seconds=60)
def with_its_own_disk():
    check(keeps_its_disk=True)


@case("R33", seconds=45)
def control():
    check(keeps_its_disk=False)
