"""Sessions that three hosts admitted and served together must all come back after a power cut that loses no disk.

Each host has `memory_mib = 256`. One session computes for a moment and grows to 100 MiB. Sessions of 12 MiB are then created,
up to eight, for as long as the hosts admit them.
"""

from harness import Cluster, apps, case, demand, need, wait_for

APP = f"""(module {apps.IMPORTS} (memory 1)
 (func (export "statite_input") (param $client i32) (param $length i32) (local $left i32)
  (if (i32.eq (local.get $length) (i32.const 4)) (then
   (local.set $left (i32.const 500000000))
   (loop $next (br_if $next (local.tee $left (i32.sub (local.get $left) (i32.const 1)))))
   (drop (memory.grow (i32.const 1599))) (memory.fill (i32.const 0) (i32.const 1) (i32.const 0x6400000))))
  (drop (call $send (local.get $client) (i32.const 0) (i32.const 1)))))"""


def small_session(cluster, name):
    """Its client, unless hosts have no room for it."""
    if cluster.attempt("session", "create", name, "--app", apps.notes(12)).status:
        return None
    client = cluster.client(name)
    return client if client.is_served(10) else None


def check(small_sessions):
    cluster = Cluster(tables="[limits]\nmemory_mib = 256")
    large, client = cluster.serve("large", apps.from_text(APP, limits='memory_mib = 128\nturn_time = "30s"'))
    client.must_be_answered(b"grow")
    wait_for(lambda: all(cluster.metric(host, "statite_state_bytes") >= 100 << 20 for host in cluster.hosts), "every copy to grow")
    wait_for(lambda: all(each["lag_ms"] is not None and each["lag_ms"] < 20 for each in cluster.members(large).values()), "hot copies")
    others = [each for number in range(small_sessions) if (each := small_session(cluster, f"small-{number}"))]
    need(len(others) >= 4, f"only {len(others)} small sessions were admitted")
    for each in [client, *others]:
        each.must_be_answered(b"hello")
    cluster.restart(*cluster.hosts)
    for each in others:
        each.must_be_answered(b"hello")
    is_served = client.is_served(60)
    says = [line[line.find("detail=") :] for line in cluster.log(0).splitlines() if "CopyFailed" in line][-1:]
    demand(is_served, f"60 s after a power cut, the large session is {cluster.state(large)}: {client}. Host 0 says {says}")


@case("H19", seconds=70)
def after_a_power_cut():
    check(small_sessions=8)


@case("H19")
def control():
    check(small_sessions=4)
