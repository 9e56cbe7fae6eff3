"""A crew whose repair waits for its turn on thin links must still outlive the restart of a host.

Host 2 is lost for good. The only spare hosts are on the next plane, and the links to it are too thin for every base.
"""

import re
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, apps, case, demand, wait

SESSIONS = 4

PASSES = [f"{{ host = {host}, plane = 0, rise_s = -60, set_s = 900, reach_after_s = 5 }}" for host in (0, 1, 2)]
PASSES += [f"{{ host = {host}, plane = 1, rise_s = 880, set_s = 9000, reach_before_s = 900 }}" for host in (3, 4, 5)]
LINKS = [f"{{ between = [{one}, {other}] }}" for one, other in [(0, 1), (1, 2), (2, 0), (3, 4), (4, 5), (5, 3)]]
LINKS += [f"{{ between = [{host}, {host + 3}], mbit = 0.1 }}" for host in (0, 1, 2)]
SKY = f'[sky]\nsites = ["farm"]\ntopology = "listed"\npasses = [{", ".join(PASSES)}]\nlinks = [{", ".join(LINKS)}]\n'


def repaired_crews(cluster):
    """How many sets of voters host 0 has seen without host 2."""
    crews = re.findall(r"CrewChanged.*?voters: \[([^]]*)\], outgoing: \[\]", cluster.log(0))
    return len({voters for voters in crews if not re.search(r"\b2\.", voters)})


@case("T14", seconds=30)
def restart():
    cluster, app = Cluster(6, SKY, start=False), apps.notes(8)
    cluster.start(0, 1, 2, "t0")
    with ThreadPoolExecutor(SESSIONS) as pool:
        served = list(pool.map(lambda number: cluster.serve(f"notes-{number}", app), range(SESSIONS)))
    cluster.start(3, 4, 5)
    cluster.kill(2)
    wait(lambda: repaired_crews(cluster) >= SESSIONS, 30, 0.2)
    for _, client in served:
        client.must_be_served()
    cluster.restart(1)
    stopped = [session for session, client in served if not client.is_served(20)]
    demand(not stopped, f"{len(stopped)} of {SESSIONS} sessions wait for the lost host")
