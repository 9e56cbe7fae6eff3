"""A session is suspended, and a bit flips in one follower. The other two members are then replaced, one after the other,
from that follower or from a copy of it. Once resumed, the session must not serve the damaged state unnoticed."""

from dead_hosts_objection_stands import flip_a_bit, trim_all_so_far, with_failing_memory
from harness import apps, case, demand, say, wait, wait_for
from one_wrong_follower_stops_a_session import APP

TRAPS_ON_ONE_BYTE = APP.replace("(br_if 0", "(if (i32.eq (local.get $len) (i32.const 1)) (then unreachable)) (br_if 0")


def replace_the_others(stays_suspended):
    cluster = with_failing_memory(5)
    cluster.start(0, 1, 2, "t0")
    session, client = cluster.serve("turbine", apps.from_text(TRAPS_ON_ONE_BYTE, limits="suspend_after_failures = 1"))
    trim_all_so_far(cluster, session, client)
    client.send(b"!")
    wait_for(lambda: cluster.state(session) == "suspended", "the suspension", every=0.2)
    if not stays_suspended:
        cluster.operate("session", "resume", session)
        client.must_be_served(bytes(2000))
    # The failed turn has spoiled the source's copy, which is built again.
    copies = lambda: [it for it in cluster.members(session).values() if it["lag_ms"] is not None]
    wait_for(lambda: len(copies()) == 3, "three copies", every=0.2)
    has_noticed = lambda: any("Diverged" in cluster.log(host) for host in cluster.processes)
    roles = lambda: {host: it["role"] for host, it in cluster.members(session).items()}
    first = wait_for(lambda: [host for host, role in roles().items() if role == "source"], "a source", every=0.2)[0]
    faulty, other = (host for host in (0, 1, 2) if host != first)
    flip_a_bit(cluster, faulty)
    for lost, spare, crew in ((other, 3, [first, faulty, 3]), (first, 4, [faulty, 3, 4])):
        cluster.start(spare)
        cluster.kill(lost)
        wait_for(lambda crew=crew: cluster.with_a_base(session) == sorted(crew), "the crew to be repaired", every=0.2)
        # A check of this state takes milliseconds.
        if wait(has_noticed, 4):
            return
    if stays_suspended:
        cluster.operate("session", "resume", session)
    client.must_be_served(b"this reads the bit")
    wait_for(client.outputs, "its answer")
    counts = [int.from_bytes(output, "little") for output in client.outputs()]
    say(counts, cluster.state(session), client)
    demand(counts == [1] or wait(has_noticed, 3), f"no host has noticed, and the app counts its inputs as {counts}")


@case("O3241", seconds=30)
def after_two_repairs():
    replace_the_others(stays_suspended=True)


@case("O3241", seconds=20)
def control():
    replace_the_others(stays_suspended=False)
