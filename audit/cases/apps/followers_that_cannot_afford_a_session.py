"""A session that has outgrown its followers' memory must survive the loss of its source, if hosts with room are in range.

Five hosts stay in range. Hosts 1 and 2 have `memory_mib = 256`, and the others have no limit. The app grows to 160 MiB
on host 0. Forty seconds later host 0 is killed, and comes back with an empty disk. Hosts 3 and 4 are idle throughout.
"""

import time

from harness import Cluster, apps, case, demand, need, say, wait_for

APP = f"""(module {apps.IMPORTS} (memory 1)
 (func (export "statite_input") (param $client i32) (param $length i32)
  (if (i32.eq (local.get $length) (i32.const 4)) (then
   (drop (memory.grow (i32.const 2560))) (memory.fill (i32.const 0) (i32.const 1) (i32.const 0xa000000))))
  (drop (call $send (local.get $client) (i32.const 0) (i32.const 1)))))"""


def check(small, comes_back=True, pause_s=40):
    cluster = Cluster(5, start=False)
    for host in small:
        with open(cluster.directory / f"host-{host}.toml", "a") as file:
            file.write("[limits]\nmemory_mib = 256\n")
    cluster.start(0, 1, 2, "t0")
    session, client = cluster.serve("grower", apps.from_text(APP, limits='memory_mib = 512\nturn_time = "30s"'))
    cluster.start(3, 4)
    cluster.attempt("session", "move", session, "--to", 0)
    client.stream(20)
    wait_for(lambda: client.source == 0, "host 0 to be the source")
    client.must_be_served(b"grow")
    time.sleep(pause_s)
    holders = lambda: {host: (each["role"], each["lag_ms"]) for host, each in cluster.members(session).items()}
    say("before the fault:", holders(), client)
    source = client.source
    need(source not in small and not client.refusals(), f"the app did not grow on a large host: {client}")
    cluster.restart(source, emptied=True) if comes_back else cluster.kill(source)
    time.sleep(1)
    is_served = client.is_served(60)
    shown = cluster.show(session)
    demand(is_served, f"no service 60 s after one fault: it is {shown.get('state')}, held by {holders()}, and {client}")


@case("H18", seconds=50, memory_gib=3)
def source_emptied():
    check(small=[1, 2])


@case("H18", seconds=50, memory_gib=3)
def source_stays_down():
    check(small=[1, 2], comes_back=False)


@case("H18", seconds=40, memory_gib=3)
def before_they_are_replaced():
    check(small=[1, 2], comes_back=False, pause_s=0)


@case("H18", seconds=20, memory_gib=3)
def control():
    check(small=[], pause_s=0)
