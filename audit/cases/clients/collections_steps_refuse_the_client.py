"""No fault: an app collects its garbage in short steps for 5 s, while the input that needs the room waits.

A source that holds a client's inputs for the app says so, and that counts as service. The client must not be refused.
"""

from harness import Cluster, apps, case, demand


def wait_behind_steps(is_collection):
    begin = "(global.set $end (i64.add (call $clock) (i64.const 5000000000))) (global.set $is_full (i32.const 0)) (call $go_on)"
    if_full = "(drop (memory.grow (i32.const 1000))) unreachable" if is_collection else begin
    text = f"""(module {apps.TIMER_IMPORTS} (import "statite_v1" "turn_continues" (func $go_on))
     (memory 1) (global $is_full (mut i32) (i32.const 1)) (global $end (mut i64) (i64.const 0))
     (func (export "statite_collect")
      {begin})
     (func (export "statite_retry") (param i32) (result i32) (local $work i32)
      (loop (br_if 0 (i32.lt_u (local.tee $work (i32.add (local.get $work) (i32.const 1))) (i32.const 1000000))))
      (i64.lt_u (call $clock) (global.get $end)))
     (func (export "statite_timer") (param i64))
     (func (export "statite_input") (param i32 i32) (if (global.get $is_full) (then {if_full}))))"""
    cluster = Cluster()
    session, client = cluster.serve("job", apps.from_text(text, "clock = true\ntimers = true", "memory_mib = 1"))
    is_served = client.is_served(40, b"work", b"more")
    demand(is_served, f"the input was never run, and the session is in term {cluster.show(session)['term']}: {client}")
    demand(not client.refusals(), f"the client was refused with no fault: {client.refusals()}")


@case("T1721", seconds=20, cores=3)
def they_are_a_collections():
    wait_behind_steps(is_collection=True)


@case("T1721", seconds=20, cores=3)
def control():
    """The same steps follow an ordinary input."""
    wait_behind_steps(is_collection=False)
