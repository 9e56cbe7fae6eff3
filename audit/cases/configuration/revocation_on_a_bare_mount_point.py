"""A revocation that was confirmed must outlast a start on the real disks.

Every host is started once without its base directory, as after a disk that was not mounted. A token is revoked meanwhile.
The hosts are then started with their real directories. In the control those are there throughout.
"""

import shutil
import time

from harness import Cluster, apps, case, changes, demand, say


def restart_without_bases(cluster, is_unmounted=True):
    cluster.kill(*cluster.hosts)
    for host in cluster.hosts * is_unmounted:
        (cluster.data(host) / "bases").rename(cluster.data(host) / "real")
    cluster.start(*cluster.hosts)


def restart_with_bases(cluster, was_unmounted=True):
    cluster.kill(*cluster.hosts)
    for host in cluster.hosts * was_unmounted:
        shutil.rmtree(cluster.data(host) / "bases")
        (cluster.data(host) / "real").rename(cluster.data(host) / "bases")
    cluster.start(*cluster.hosts)


def check(is_unmounted):
    cluster = Cluster(start=False)
    # A terminal with the new file would keep the token out by itself.
    cluster.terminal_file = shutil.copy(cluster.file, cluster.directory / "old.toml")
    cluster.start(*cluster.hosts, "t0")
    session, client = cluster.serve("notes", apps.notes())
    stolen = cluster.directory / "stolen.token"
    stolen.write_text(cluster.token(session, 1))
    restart_without_bases(cluster, is_unmounted)
    time.sleep(2)
    revoked = cluster.attempt("cluster", "revoke", "credential", stolen)
    say(revoked)
    time.sleep(2)
    restart_with_bases(cluster, is_unmounted)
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


@case("S12")
def after_an_upgrade():
    """An earlier build stored the configuration only beside the bases."""
    cluster = Cluster()
    cluster.operate("cluster", "revoke", "credential", f"{1:032x}")
    confirmed = changes.versions(cluster)
    cluster.kill(*cluster.hosts)
    for host in cluster.hosts:
        (cluster.data(host) / "log/configuration").unlink()
    cluster.start(*cluster.hosts)
    restart_without_bases(cluster)
    found = changes.versions(cluster)
    demand(found == confirmed, f"the hosts had confirmed versions {confirmed}, and are back at {found}")


@case("S11")
def of_a_key():
    cluster = Cluster()
    cluster.operate("cluster", "revoke", "credential", f"{1:032x}")
    thief = changes.other_operator(cluster, "thief")
    restart_without_bases(cluster)
    changes.finish_replacing_key(cluster, changes.add_key(cluster))
    restart_with_bases(cluster)
    cluster.operate("status")
    demand(cluster.attempt("status", file=thief).status == 2, "the retired key is accepted again")
