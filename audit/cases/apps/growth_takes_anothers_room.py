"""After a power cut, a session that grows must not keep one that has yet to load from being served.

Each host has `memory_mib = 256`. One session computes for seconds and grows to 100 MiB, and has to replay that after the cut.
The other is back at once, and asks for 70 MiB, which it would have been refused before the cut.
"""

import time

from harness import Cluster, apps, case, demand, wait, wait_for

# By then hosts have also stored a session's size with a record of how far it has committed.
STORED_WITHIN_S = 5


def grower(mib, steps, steps_after=0):
    spin = lambda count: f"""(local.set $left (i64.const 0))
       (loop $next (br_if $next (i64.lt_u (local.tee $left (i64.add (local.get $left) (i64.const 1))) (i64.const {count}))))"""
    text = f"""(module {apps.IMPORTS} (memory 1)
     (func (export "statite_input") (param $client i32) (param $length i32) (local $left i64)
      (if (i32.eq (local.get $length) (i32.const 4)) (then
       {spin(steps)} (drop (memory.grow (i32.const {16 * mib - 1}))) {spin(steps_after)}))
      (drop (call $send (local.get $client) (i32.const 0) (i32.const 1)))))"""
    return apps.from_text(text, limits='memory_mib = 128\nturn_time = "60s"')


def cut_power_and_grow(is_stored, emptied=(), shares_a_source=False):
    cluster = Cluster(tables="[limits]\nmemory_mib = 256")
    large, client = cluster.serve("large", grower(100, 8_000_000_000))
    session, other = cluster.serve("other", grower(70, 1))
    client.must_be_answered(b"grow")
    if is_stored:
        has_grown = lambda host: cluster.metric(host, "statite_state_bytes") >= 100 << 20
        wait_for(lambda: all(map(has_grown, cluster.hosts)), "every copy to grow")
        time.sleep(STORED_WITHIN_S)
    cluster.kill(*cluster.hosts)
    cluster.empty(*emptied)
    other.send(b"grow")
    cluster.start(*cluster.hosts)
    other.must_be_served()
    if shares_a_source:
        cluster.attempt("session", "move", session, "--to", cluster.show(large).get("source"))
    return cluster, large, client, other


def check(**how):
    cluster, large, client, other = cut_power_and_grow(**how)
    demand(client.is_served(120), f"after a power cut, the large session is {cluster.state(large)}: {client}")
    demand(other.is_served(120), f"the other session is no longer served: {other}")


@case("H19", seconds=30, cores=3)
def after_a_power_cut():
    check(is_stored=True)


@case("H19", seconds=40, cores=3)
def just_after_its_growth():
    check(is_stored=False)


@case("H19", seconds=40, cores=3)
def on_the_host_that_serves_the_other():
    check(is_stored=False, shares_a_source=True)


@case("H19", seconds=40, cores=3)
def with_one_disk_emptied():
    """The hosts that know the size refuse the growth, which is then tried on the one that does not."""
    check(is_stored=True, emptied=[1])


@case("H19", seconds=60, cores=3)
def while_every_host_fills_with_a_source():
    """Each of three others asks to grow on a host of its own, and would fit beside no other.

    Their turns go on for a while after that, so that no host hears of one growth before the next begins.
    """
    cluster = Cluster(tables="[limits]\nmemory_mib = 256")
    _, client = cluster.serve("large", grower(100, 1))
    bundles = {path: path.read_bytes() for path in cluster.directory.glob("data/*/bases/*.bundle")}
    others = [cluster.serve(f"other{host}", grower(90, 1, 4_000_000_000)) for host in cluster.hosts]
    client.must_be_answered(b"grow")
    cluster.kill(*cluster.hosts)
    # This stands in for a long replay, which the others would have to race.
    for path in bundles:
        path.unlink()
    cluster.start(*cluster.hosts)
    for host, (session, other) in enumerate(others):
        other.must_be_served()
        cluster.attempt("session", "move", session, "--to", host)
    for _, other in others:
        other.send(b"grow")
    wait(lambda: all(other.output_count == other.offered for _, other in others), 15)
    for path, contents in bundles.items():
        path.write_bytes(contents)
    demand(client.is_served(20), f"no host has room for the large session: {client}")
