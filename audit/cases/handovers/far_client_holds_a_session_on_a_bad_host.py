"""Promise 11: no refusal after a single fault if the sky offered a standby, and "one fault costs at most 2 s".

One station is 0.4 s from every host, each way. Its client is served throughout, but complains all the time, so the session
makes a futile move at once and another after 30 s. Then the source's link to the other station is cut, or becomes late.
The waits that those moves have earned apply to every client (source/handover/reasons.rs), so the near one is refused.
"""

import itertools
import time

from forwarder import FIRST_HOST, FIRST_STATION
from harness import Cluster, apps, case, demand, say

FAR, NEAR = FIRST_STATION, FIRST_STATION + 1
FAR_S, FAR_FOR_S, WATCH_S = 0.4, 36, 8


def links(hosts, station):
    return [link for host in hosts for link in ((FIRST_HOST + host, station), (station, FIRST_HOST + host))]


def check(*, has_far_client, **fault):
    cluster = Cluster(4, has_network=True, terminals=0, start=False)
    cluster.stations.join_network()
    cluster.start(*cluster.hosts)
    session = cluster.create("job", apps.echo())
    far, near = cluster.client(session, terminal="farm/1"), cluster.client(session, 1, terminal="farm/2")
    for client in far, near:
        client.must_be_served()
        client.stream(20)
    cluster.wait_until_whole(session)
    if has_far_client:
        cluster.network.impose(links(cluster.hosts, FAR), hold_s=FAR_S)
        time.sleep(FAR_FOR_S)
    near.must_be_served()

    began = time.time()
    cluster.network.impose([(FIRST_HOST + near.source, NEAR)], **fault)
    time.sleep(WATCH_S)
    times = [began, *(at for at, *_ in near.record.of("acknowledged", since=began)), time.time()]
    outage, refusals = max(later - earlier for earlier, later in itertools.pairwise(times)), near.refusals(began)
    moves, reopenings = (len(near.record.of(kind, since=began)) for kind in ("moved", "reopened"))
    say(f"an outage of {outage:.1f} s, refusals {refusals}, {reopenings} reopenings and {moves} moves")
    demand(outage <= 2 and not refusals, f"one bad link cost the near client {outage:.1f} s, with refusals {refusals}")


@case("T3041", seconds=50, cores=1)
def link_is_cut():
    check(has_far_client=True, loss=1)


@case("T3041", seconds=50, cores=1)
def link_is_late():
    check(has_far_client=True, hold_s=2)


@case("T3041", cores=1)
def control():
    """Both stations are near."""
    check(has_far_client=False, hold_s=2)
