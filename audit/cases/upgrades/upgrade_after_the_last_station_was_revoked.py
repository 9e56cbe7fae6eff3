"""A site had three stations under `193c9407`, and revoked the third. Its session was created later, so the upgrade needs nobody.

files/revoked-third-station.tar.xz has what that build left. From the project's root, it is written by:

    STATITE=<its binary> PYTHONPATH=$(printf %s: audit audit/cases{,/*/}) python3 -m upgrade_after_the_last_station_was_revoked
"""

import shutil
import time

from harness import Cluster, apps, case, demand, expected_to_fail, machine, releases, wait_for
from upgrade_after_a_replaced_station import stop_everything

ARCHIVE = machine.FILES / "revoked-third-station.tar.xz"


def revoke(cluster, number, *flags):
    cluster.stations.kill(f"farm/{number}")
    wait_for(lambda: cluster.attempt("cluster", "revoke", "station", f"farm/{number}", *flags).status == 0, "the revocation")


def record(into, number):
    cluster = Cluster(stations=3)
    revoke(cluster, number)
    for name in cluster.stations.processes:
        cluster.stations.reload(name)
    _, client = cluster.serve("job", apps.notes())
    for _ in range(5):
        client.must_be_answered(apps.note("kept"))
        time.sleep(1)
    names = stop_everything(cluster)
    shutil.copytree(cluster.directory / "data", into, ignore=shutil.ignore_patterns("*.owner", "configuration*", "agreed-time"))
    for name in names:
        (into / name).mkdir(parents=True)
        shutil.copy(max(cluster.stations.data(name).glob("*.records")), into / name)


def upgrade(number):
    cluster, old = Cluster(stations=3), machine.new_directory("earlier")
    shutil.unpack_archive(ARCHIVE, old)
    revoke(cluster, number, "--will-never-run", "--discard-records")
    for name in cluster.stations.processes:
        cluster.stations.reload(name)
    names = stop_everything(cluster)
    for host in cluster.hosts:
        for path in cluster.data(host).glob("log/*.log"):
            path.unlink()
        shutil.copytree(old / str(number) / str(host), cluster.data(host), dirs_exist_ok=True)
    for name in names:
        max(cluster.stations.data(name).glob("*.records")).unlink()
        shutil.copytree(old / str(number) / name, cluster.stations.data(name), dirs_exist_ok=True)
    cluster.stations.start(*names)
    cluster.start(*cluster.hosts, "t0")
    token = wait_for(lambda: cluster.attempt("token", "job", "--client", 1).output, "a token", 0.2)
    answer = cluster.client("job", 1, token=token).answer_to(15, b"count")
    demand(answer, f"after the upgrade, the session waits for {cluster.show('job').get('waits_for')}")
    demand(apps.note_count(answer) == 5, "notes were lost")


@case("R1612", seconds=25)
@expected_to_fail("waits for an operator")
def the_third():
    upgrade(3)


@case("R1612")
def control():
    upgrade(2)


if __name__ == "__main__":
    with releases.recording():
        data = machine.new_directory("data")
        for revoked in (2, 3):
            record(data / str(revoked), revoked)
        releases.pack(data, ARCHIVE)
