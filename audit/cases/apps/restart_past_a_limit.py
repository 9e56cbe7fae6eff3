"""A host keeps a session that has grown past a limit on its disk, so it must take it back after a mere restart."""

from harness import Cluster, apps, case, demand, wait, wait_for

APP = f"""(module {apps.IMPORTS} (memory 1)
 (func (export "statite_input") (param $client i32) (param $length i32)
  (if (i32.eq (local.get $length) (i32.const 4)) (then (drop (memory.grow (i32.const 960)))))
  (drop (call $send (local.get $client) (i32.const 0) (i32.const 1)))))"""


def check(base_disk_mib):
    cluster = Cluster(tables=f"[limits]\nbase_disk_mib = {base_disk_mib}")
    session, client = cluster.serve("grower", apps.from_text(APP, limits="memory_mib = 128"))
    client.must_be_answered(b"grow")
    client.stream(10)
    wait_for(lambda: all(cluster.metric(host, "statite_state_bytes") >= 60 << 20 for host in cluster.hosts), "every copy to grow")
    follower = next(host for host in cluster.hosts if host != client.source)
    cluster.restart(follower)
    is_whole = wait(lambda: len(cluster.with_a_base(session)) == 3, 40, 0.3)
    demand(is_whole, f"40 s after a restart of host {follower}, only hosts {cluster.with_a_base(session)} are members")


@case("H17", seconds=45)
def of_one_follower():
    check(100)


@case("H17")
def control():
    check(1000)
