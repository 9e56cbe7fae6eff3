"""O1163 for a session that `193c9407` closed: a headset misses its last acknowledgements, and returns after the upgrade.

files/earlier-tombstone.tar.xz has that release's disks and save. From the project's root, it is written by:

    STATITE=<its binary> PYTHONPATH=$(printf %s: audit audit/cases{,/*/}) python3 -m earlier_tombstone_understates_saved_inputs
"""

import json
import shutil

from harness import Cluster, apps, case, demand, machine, need, releases, wait_for
from harness.clients import Client
from harness.headset import Radio
from tombstone_understates_saved_inputs import RELAY

ARCHIVE = machine.FILES / "earlier-tombstone.tar.xz"


def close_and_stop():
    """Returns the disks and the save of a session that took 11 inputs from a headset which had one acknowledgement."""
    cluster = Cluster()
    radio, data = Radio(cluster), cluster.directory / "data"
    session = cluster.create("job", apps.from_text(RELAY))
    headset, watcher = Client(0, cluster.token(session), radio.address), cluster.client(session, 1)
    wait_for(lambda: watcher.served, "the watcher to join")
    cluster.wait_until_whole(session)
    headset.must_be_served(b"first")
    radio.delay_down_s = 30
    headset.send(*[b"reading"] * 10)
    wait_for(lambda: watcher.output_count == 11, "the inputs to run")
    headset.leave()
    need(headset.acknowledged == 1, "the acknowledgements arrived")
    cluster.operate("session", "close", "job", "--save", data / "saved")
    wait_for(lambda: all("Retired" in cluster.log(host) for host in cluster.hosts), "the session to be deleted", every=0.2)
    cluster.kill(*cluster.processes)
    releases.keep_station_disks(cluster, data)
    (data / "id").write_text(session)
    return data


def come_back(disks):
    cluster = Cluster(start=False)
    releases.install(cluster, disks)
    cluster.start(*cluster.hosts, "t0")
    held = json.loads(cluster.operate("session", "restore", "job", "--from", disks / "saved", "--json"))["last_inputs"]["0"]
    need(held == 11, f"the save has {held} inputs")
    headset = cluster.client((disks / "id").read_text(), is_away=True)
    headset.resume_from(1, headset.latest)
    wait_for(lambda: headset.ending, "the headset to be told")
    told = headset.record.of("refused")[-1][-1]
    is_honest = told["reason"] != "closed" or told["saved_through"] == held
    demand(is_honest, f"the save has {held} inputs, and the headset was told `closed`, saved through {told['saved_through']}")


@case("O1271")
def closed_before_the_upgrade():
    old = machine.new_directory("earlier")
    shutil.unpack_archive(ARCHIVE, old)
    come_back(old)


@case("O1271", seconds=20)
def control():
    come_back(close_and_stop())


if __name__ == "__main__":
    with releases.recording():
        releases.pack(close_and_stop(), ARCHIVE)
