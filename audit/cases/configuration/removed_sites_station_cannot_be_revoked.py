"""changing-a-cluster.md says to revoke a removed site's stations when they are switched off. Such a site needs none to be
left.
"""

import re

from harness import Cluster, apps, case, demand, one_line
from harness.cluster import still_sky


def remove_a_site_and_revoke(*names):
    cluster = Cluster(3, still_sky(3, sites=("farm", "mill")))
    cluster.serve("job", apps.notes(), "--site", "farm")
    cluster.file.write_text(re.sub(r"sites = \[[^\]]*\]", 'sites = ["farm"]', cluster.file.read_text()))
    cluster.operate("cluster", "apply")
    cluster.stations.kill(*names)
    for name in names:
        done = cluster.attempt("cluster", "revoke", "station", name, "--will-never-run", "--discard-records")
        demand(done.status == 0, f"revoking {name} was refused: {one_line(done.errors)}")


@case("T1750", seconds=20)
def in_order():
    remove_a_site_and_revoke("mill/1", "mill/2")


@case("T1750")
def control():
    remove_a_site_and_revoke("mill/2", "mill/1")
