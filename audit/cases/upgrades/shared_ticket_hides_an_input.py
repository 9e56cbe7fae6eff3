"""An app uses a work order's number as its ticket, and a technician sends the same order twice.

`input_continues` accepts both, and no page says that open tickets must differ.
"""

from harness import Cluster, apps, case, demand, need, one_line, wait

# An input of one byte waits under that ticket, and is answered with the result of `input_continues`. A longer one fails it.
ORDERS = f"""(module {apps.IMPORTS}
 (import "statite_v1" "input_continues" (func $continues (param i32 i64) (result i32)))
 (import "statite_v1" "input_ended" (func $ended (param i32 i64 i32 i32)))
 (memory 1) (data (i32.const 100) "VERSION")
 (func (export "statite_export")) (func (export "statite_import") (param i32))
 (func (export "statite_input") (param $client i32) (param i32)
  (if (i32.eq (call $payload (i32.const 0) (i32.const 64)) (i32.const 1))
   (then (i32.store (i32.const 64) (call $continues (local.get $client) (i64.load8_u (i32.const 0)))))
   (else (call $ended (local.get $client) (i64.load8_u (i32.const 0)) (i32.const 0) (i32.const 8))))
  (drop (call $send (local.get $client) (i32.const 64) (i32.const 4)))))"""


def order(*numbers):
    cluster = Cluster()
    session, client = cluster.serve("orders", apps.from_text(ORDERS))
    accepted = {at: number for at, number in enumerate(numbers, 1) if client.must_be_answered(number) == bytes(4)}
    need(accepted, "`input_continues` declined every input")
    return cluster, session, client, accepted


def fail_each_input(*numbers):
    _, _, client, accepted = order(*numbers)
    client.must_be_answered(*(number + b" failed" for number in accepted.values()))
    wait(lambda: client.failed == set(accepted), 5)
    demand(client.failed == set(accepted), f"the app failed inputs {set(accepted)}, and the client heard of {client.failed}")


def end_each_ticket_and_upgrade(*numbers):
    cluster, session, client, _ = order(*numbers)
    client.must_be_answered(*(number + b" failed" for number in set(numbers)))
    result = cluster.attempt("session", "upgrade", session, "--app", apps.from_text(ORDERS.replace("VERSION", "2")))
    demand(result.status == 0, f"no ticket is open, and the upgrade is refused: {one_line(result.text)}")


@case("O1257")
def a_failure_is_not_reported():
    fail_each_input(b"7", b"7")


@case("O1257")
def the_count_never_falls_to_zero():
    end_each_ticket_and_upgrade(b"7", b"7")


@case("O1257")
def control():
    fail_each_input(b"7", b"8")
    end_each_ticket_and_upgrade(b"7", b"8")
