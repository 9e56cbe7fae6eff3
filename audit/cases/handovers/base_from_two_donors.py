"""A base whose donor is lost late is completed by another donor, and must then be exactly the session's state."""

import re
import time

from harness import Cluster, apps, case, demand, machine, need, say, still_sky, wait_for

MIB, LINK_MBIT = 32, 20
CROSSING_TAKES = MIB * 8 * 1.05 / LINK_MBIT


def scribbler() -> str:
    """It starts as noise. An empty input is answered with a hash of all memory, and any other zeroes or fills some page."""
    start = re.search(r'(?s)\(func \(export "statite_start"\).*?\n\n', (machine.FILES / "notes.wat").read_text())
    assert start
    return f"""(module {apps.IMPORTS} (memory {16 * MIB}) (global $count (mut i32) (i32.const 0)) {start[0]}
     (func (export "statite_input") (param $client i32) (param $length i32) (local $at i32) (local $hash i64)
      (if (local.get $length) (then
       (global.set $count (i32.add (global.get $count) (i32.const 1)))
       (memory.fill (i32.and (i32.mul (global.get $count) (i32.const 0x9e3779b1)) (i32.const {(MIB << 20) - 4096}))
        (i32.rem_u (global.get $count) (i32.const 3)) (i32.const 4096)))
      (else (i64.store (i32.const 0) (i64.const 0)) (loop $next
       (local.set $hash (i64.add (i64.mul (local.get $hash) (i64.const 31)) (i64.load (local.get $at))))
       (br_if $next (i32.lt_u (local.tee $at (i32.add (local.get $at) (i32.const 8))) (i32.const {MIB << 20}))))))
      (i64.store (i32.const 0) (local.get $hash))
      (drop (call $send (local.get $client) (i32.const 0) (i32.const 8)))))"""


@case("handovers", seconds=30, cores=1)
def donor_is_killed_late() -> None:
    cluster = Cluster(4, still_sky(4, more=f"link_mbit = {LINK_MBIT}"), engines=("cranelift", "winch"))
    session, client = cluster.serve("job", apps.from_text(scribbler(), limits=f"memory_mib = {MIB + 1}"))
    client.stream(50, b"scribble")
    founders = cluster.with_a_base(session)
    newcomer = next(host for host in cluster.hosts if host not in founders)
    donors = lambda: [int(each) for each in re.findall(r"Seeding .*donor: HostId\((\d+)\)", cluster.log(newcomer))]
    cluster.operate_in_background("session", "move", session, "--to", newcomer, "--wait", "60s")
    lost = wait_for(donors, "the base to be asked for")[0]
    time.sleep(0.7 * CROSSING_TAKES)
    need(newcomer not in cluster.with_a_base(session), "the base has arrived already")
    cluster.kill(lost)
    killed_at = time.time()
    wait_for(lambda: newcomer in cluster.with_a_base(session), "the base to arrive", every=0.2)
    say(f"donors {donors()}: the rest took {time.time() - killed_at:.1f} s, and a whole base takes {CROSSING_TAKES:.1f} s")
    client.stream(0)

    hashes = {}
    for host in (newcomer, next(each for each in founders if each != lost)):
        wait_for(lambda: cluster.attempt("session", "move", session, "--to", host).status == 0, f"a move to {host}", every=0.5)
        hashes[host] = client.must_be_answered(b"")
    demand(len(set(hashes.values())) == 1, f"the hosts' states differ: {hashes}")
    demand(not any("iverge" in cluster.log(host) for host in cluster.hosts), "a host has logged a divergence")
