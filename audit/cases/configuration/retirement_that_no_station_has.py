"""docs/changing-a-cluster.md: a bare majority "confirms a change only once a station has stored that too", so "no single disk
can cost a confirmed change".

`retire --force` runs while host 2 is down, before the stations have new credentials. Host 0 then falls silent, and host 1
returns on an old disk. A second operator's revocation must not be confirmed, or must last. The stations are up throughout.
"""

import shutil
import time

from harness import Cluster, case, changes, demand, machine, say, wait

FINGERPRINT = f"{1:032x}"


def retire_and_revoke(renews_stations):
    cluster = Cluster(terminals=0)
    new_key = changes.add_key(cluster)
    bob = changes.other_operator(cluster, "bob")
    time.sleep(2)
    if renews_stations:
        changes.renew_all(cluster, new_key)
    else:
        renewed = [it for it in cluster.directory.glob("*.credential") if not it.name.startswith("station")]
        machine.run("keys", "renew", "--key", new_key, *renewed)
        cluster.reload(*cluster.hosts)
    time.sleep(2)
    cluster.freeze(1)
    shutil.copytree(cluster.data(1), cluster.directory / "old")
    cluster.thaw(1)
    cluster.kill(2)
    retired = cluster.attempt("cluster", "authority", "retire", "--force", "--key", new_key)
    say("retire", retired.status, retired.text)
    if retired.status:
        return "the retirement was not confirmed"
    time.sleep(3)
    cluster.kill(0, 1)
    cluster.empty(1)
    shutil.copytree(cluster.directory / "old", cluster.data(1))
    cluster.start(1, 2)
    time.sleep(5)
    say("versions", changes.versions(cluster, [1, 2]))
    revoked = cluster.attempt("cluster", "revoke", "credential", FINGERPRINT, file=bob)
    say("revoke", revoked.status, revoked.text)
    if revoked.status:
        return "the revocation was not confirmed"
    cluster.start(0)
    time.sleep(7)
    is_revoked = lambda: cluster.attempt("cluster", "pull") and FINGERPRINT in cluster.file.read_text()
    say([line for line in cluster.log(1).splitlines() if "revo" in line])
    demand(wait(is_revoked, 5, 0.5), "`retire` and `revoke` both exited with 0, and the revocation is gone with every host back")


@case("O1202", seconds=55)
def stations_have_old_credentials():
    return retire_and_revoke(renews_stations=False)


@case("O1202", seconds=40)
def control():
    return retire_and_revoke(renews_stations=True)
