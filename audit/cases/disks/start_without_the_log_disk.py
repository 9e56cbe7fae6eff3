"""Hosts that start once before their log disks are mounted must lose nothing. The disks then come back intact."""

import shutil
import time

from harness import Cluster, apps, case, demand, disks, wait_for


def start_without_logs(cluster):
    logs = {cluster.data(host) / "log": cluster.directory / f"log-disk-{host}" for host in cluster.hosts}
    for mounted, unmounted in logs.items():
        mounted.rename(unmounted)
    cluster.start(*cluster.hosts, may_refuse=True)
    time.sleep(0.5)
    cluster.kill(*cluster.hosts)
    for mounted, unmounted in logs.items():
        shutil.rmtree(mounted, ignore_errors=True)
        unmounted.rename(mounted)


def check(misses_the_logs):
    cluster = Cluster(tables="[protocol]\nleast_log_mib = 1")
    _, client = cluster.serve("notes", apps.notes())
    client.must_be_answered(*(apps.note(f"note {number}") for number in range(1, 101)))
    for _ in range(80):
        client.must_be_answered(bytes(60000))
    wait_for(lambda: all(disks.bases(cluster)), "every host to save a base")
    time.sleep(2)
    cluster.kill(*cluster.hosts)
    if misses_the_logs:
        start_without_logs(cluster)

    left = disks.bases(cluster)
    cluster.start(*cluster.hosts)
    answer = client.answer_to(15, apps.read_note(7))
    demand(
        answer,
        f"the session did not come back, and the hosts had {left} bases left. The client is told {client.refusal}",
    )
    demand(apps.note_text(answer) == "note 7", f"note 7 is `{apps.note_text(answer)}`")


@case("R3", seconds=20)
def once():
    check(misses_the_logs=True)


@case("R3")
def control():
    check(misses_the_logs=False)
