"""A crew is cut off from all but one station. That station answers the operator, and is revoked with no flag while it runs.

The session is then closed by force and restored, also with no flag. Of a session and its restored copy only one may run.
"""

import itertools

from forwarder import FIRST_HOST, FIRST_STATION, OPERATOR
from harness import Cluster, apps, case, demand, histories, originals, say

CREW, OTHERS = (0, 1, 2), (3, 4, 5, 6)


def restore_beside_the_crew(revokes):
    cluster = Cluster(7, start=False, has_network=True)
    cluster.stations.join_network()
    cluster.start(*cluster.hosts, "t0")
    histories.drain(cluster, OTHERS)
    session = cluster.create("job", apps.notes())
    headset = cluster.client(session, terminal="farm/2")
    headset.must_be_answered(apps.note("first"))
    cluster.wait_until_whole(session)
    cluster.operate("session", "save", session, "--out", cluster.directory / "saved")

    near, far = [FIRST_HOST + host for host in CREW], [OPERATOR, FIRST_STATION, *(FIRST_HOST + host for host in OTHERS)]
    cluster.network.impose([*itertools.product(near, far), *itertools.product(far, near)], loss=1)
    histories.drain(cluster, OTHERS, "--undo")
    headset.must_be_answered(apps.note("after the cut"))
    if revokes:
        say(cluster.operate("cluster", "revoke", "station", "farm/2"))
    originals.close_by_force(cluster, session)
    copys_client = originals.restore(cluster, "copy")
    copys_client.must_be_answered(apps.note("in the copy"))

    is_served = headset.is_served(8, apps.note("after the restore"))
    say(headset, cluster.stations.states())
    demand(not is_served, f"the closed session serves beside its restored copy: {headset}")


@case("R2907", seconds=45)
def beside_a_restored_copy():
    restore_beside_the_crew(revokes=True)


@case("R2907", seconds=45)
def control():
    restore_beside_the_crew(revokes=False)
