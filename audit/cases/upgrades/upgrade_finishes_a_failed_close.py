"""O906 across the upgrade. A forced close fails under `193c9407`, which goes on acknowledging. The new build must keep that.

files/failed-close.tar.xz has what that release left on hosts and stations. From the project's root, it is written by:

    STATITE=<its binary> PYTHONPATH=$(printf %s: audit audit/cases{,/*/}) python3 -m upgrade_finishes_a_failed_close
"""

import itertools
import shutil
import time

from forwarder import FIRST_HOST, FIRST_STATION, OPERATOR
from harness import Cluster, apps, case, demand, machine, need, releases, wait

ARCHIVE = machine.FILES / "failed-close.tar.xz"


def serve_and_stop(closes):
    cluster = Cluster(start=False, has_network=True)
    cluster.stations.join_network()
    cluster.start(*cluster.hosts)
    session, data = cluster.create("job", apps.notes()), cluster.directory / "data"
    headset = cluster.client(session, terminal="farm/1")
    headset.must_be_answered(apps.note("first"))
    cluster.wait_until_whole(session)
    lone = max(host for host in cluster.hosts if host != headset.source)
    near = [OPERATOR, FIRST_HOST + lone, FIRST_STATION + 1]
    far = [FIRST_STATION, *(FIRST_HOST + host for host in cluster.hosts if host != lone)]
    cluster.network.impose([*itertools.product(near, far), *itertools.product(far, near)], loss=1)
    need(not closes or cluster.attempt("session", "close", session, "--force").status == 1, "the close succeeded")
    headset.must_be_served(*(apps.note(str(number)) for number in range(20)))
    time.sleep(2)
    cluster.kill(*cluster.hosts)
    releases.keep_station_disks(cluster, data)
    (data / "id").write_text(session)
    return data


def start_on(disks):
    cluster, session = Cluster(start=False), (disks / "id").read_text()
    releases.install(cluster, disks)
    cluster.start(*cluster.hosts)
    wait(lambda: sum("Retired" in cluster.log(host) for host in cluster.hosts) >= 2, 10, 0.2)
    saved = cluster.attempt("session", "save", session, "--out", cluster.directory / "saved")
    demand(saved.status == 0, f"20 notes acknowledged after the failed close are deleted. `save` says: {saved.text}")


@case("O1274")
def that_reached_one_station():
    old = machine.new_directory("earlier")
    shutil.unpack_archive(ARCHIVE, old)
    start_on(old)


@case("O1274", seconds=20)
def control():
    start_on(serve_and_stop(closes=False))


if __name__ == "__main__":
    with releases.recording():
        releases.pack(serve_and_stop(closes=True), ARCHIVE)
