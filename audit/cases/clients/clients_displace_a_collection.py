"""docs/app-interface.md: a turn that fails at the limit on memory is tried once more after `statite_collect`.

Each input of this app fills its memory with garbage, so each needs a collection. None may fail, whoever else sends.
"""

from harness import Cluster, apps, case, demand, wait

APP = f"""(module {apps.IMPORTS} (memory 1) (global $is_full (mut i32) (i32.const 0))
 (func (export "statite_collect") (global.set $is_full (i32.const 0)))
 (func (export "statite_input") (param i32 i32)
  (if (global.get $is_full) (then (drop (memory.grow (i32.const 1000))) unreachable))
  (global.set $is_full (i32.const 1))
  (drop (call $send (local.get 0) (i32.const 0) (i32.const 1)))))"""
INPUTS = 10


def send_together(count):
    cluster = Cluster()
    session, first = cluster.serve("job", apps.from_text(APP, limits="memory_mib = 1"))
    clients = [first, *(cluster.client(session, number) for number in range(1, count))]
    for client in clients:
        client.must_be_answered(b"work")
    for client in clients:
        client.send(*[b"work"] * INPUTS)
    failed = lambda: sum(len(client.failed) for client in clients)
    are_answered = lambda: all(client.output_count > INPUTS for client in clients)
    wait(lambda: failed() or are_answered(), 60)
    demand(are_answered(), f"{failed()} inputs failed, and the session is {cluster.state(session)}")


@case("O1343")
def three_clients():
    send_together(3)


@case("O1343")
def control():
    send_together(1)
