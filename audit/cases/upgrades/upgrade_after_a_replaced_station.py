"""CHANGELOG.md says that this upgrade is only a stop and a start. That must hold for a site that once replaced a station.

files/replaced-station.tar.xz has what the earlier build left on hosts and stations. From the project's root, it is written by:

    STATITE=<the earlier binary> PYTHONPATH=$(printf %s: audit audit/cases{,/*/}) python3 -m upgrade_after_a_replaced_station
"""

import shutil
import time

from harness import Cluster, apps, case, demand, machine, releases, wait_for

ARCHIVE = machine.FILES / "replaced-station.tar.xz"


def replace_a_station(cluster):
    cluster.stations.kill("farm/2")
    cluster.stations.revoke("farm/2")
    cluster.stations.add("farm/3")


def stop_everything(cluster):
    names = list(cluster.stations.processes)
    cluster.kill(*cluster.processes)
    cluster.stations.kill(*names)
    return names


def record(into, is_replaced):
    cluster = Cluster()
    _, client = cluster.serve("job", apps.notes())
    if is_replaced:
        replace_a_station(cluster)
    for _ in range(5):
        client.must_be_answered(apps.note("kept"))
        time.sleep(1)
    names = stop_everything(cluster)
    shutil.copytree(cluster.directory / "data", into, ignore=shutil.ignore_patterns("*.owner", "configuration*", "agreed-time"))
    for name in names:
        (into / name).mkdir(parents=True)
        shutil.copy(max(cluster.stations.data(name).glob("*.records")), into / name)


def upgrade(history):
    """The cluster has its own key, so it makes the same changes of configuration before it is given the earlier build's data."""
    cluster, old = Cluster(), machine.new_directory("earlier")
    shutil.unpack_archive(ARCHIVE, old)
    if history == "replaced":
        replace_a_station(cluster)
    names = stop_everything(cluster)
    for host in cluster.hosts:
        for path in cluster.data(host).glob("log/*.log"):
            path.unlink()
        shutil.copytree(old / history / str(host), cluster.data(host), dirs_exist_ok=True)
    for name in names:
        max(cluster.stations.data(name).glob("*.records")).unlink()
        shutil.copytree(old / history / name, cluster.stations.data(name), dirs_exist_ok=True)
    cluster.stations.start(*names)
    cluster.start(*cluster.hosts, "t0")
    token = wait_for(lambda: cluster.attempt("token", "job", "--client", 1).output, "a token", 0.2)
    answer = cluster.client("job", 1, token=token).answer_to(15, b"count")
    demand(answer, f"after the upgrade, the session waits for {cluster.show('job').get('waits_for')}")
    demand(apps.note_count(answer) == 5, "notes were lost")


@case("R1220", seconds=25)
def long_before():
    upgrade("replaced")


@case("R1220")
def control():
    upgrade("plain")


if __name__ == "__main__":
    with releases.recording():
        data = machine.new_directory("data")
        record(data / "plain", is_replaced=False)
        record(data / "replaced", is_replaced=True)
        releases.pack(data, ARCHIVE)
