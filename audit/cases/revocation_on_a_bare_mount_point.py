"""A revocation that was confirmed must outlast a start on the real disks.

Every host is started once without its base directory, as after a disk that was not mounted. A token is revoked meanwhile.
The hosts are then started with their real directories. In the control those are there throughout.
"""

import shutil
import time

from harness import Cluster, apps, case, demand, say


def check(is_unmounted):
    cluster = Cluster(start=False)
    # A terminal with the new file would keep the token out by itself.
    cluster.terminal_file = shutil.copy(cluster.file, cluster.directory / "old.toml")
    cluster.start(*cluster.hosts, "t0")
    session, client = cluster.serve("notes", apps.notes())
    stolen = cluster.directory / "stolen.token"
    stolen.write_text(cluster.token(session, 1))
    cluster.kill(*cluster.hosts)
    for host in cluster.hosts * is_unmounted:
        (cluster.data(host) / "bases").rename(cluster.data(host) / "real")
    cluster.start(*cluster.hosts)
    time.sleep(2)
    revoked = cluster.attempt("cluster", "revoke", "credential", stolen)
    say(revoked)
    time.sleep(2)
    cluster.kill(*cluster.hosts)
    for host in cluster.hosts * is_unmounted:
        shutil.rmtree(cluster.data(host) / "bases")
        (cluster.data(host) / "real").rename(cluster.data(host) / "bases")
    cluster.start(*cluster.hosts)
    cluster.restart("t0")
    client.must_be_served()
    thief = cluster.client(session, 1, token=stolen.read_text())
    demand(revoked.status or not thief.is_served(10), "the revocation was confirmed, and the token is served again")


@case("S11")
def on_every_host():
    check(True)


@case("S11")
def control():
    check(False)
