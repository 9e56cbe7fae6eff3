"""An app finishes its import in steps, which a suspended session does not run. A second upgrade must not take its data
before they have run."""

from harness import Cluster, apps, case, demand, say, wait_for


def version(number):
    """It counts inputs. One of four bytes sets a timer, on which the first version fails. An import's step sets the count."""
    text = f"""(module {apps.IMPORTS} {apps.TIMER_IMPORTS}
     (import "statite_v1" "export_data" (func $export (param i32 i32) (result i32)))
     (import "statite_v1" "turn_continues" (func $continues))
     (memory 1)
     (func (export "statite_input") (param i32 i32)
      (if (i32.eq (local.get 1) (i32.const 4)) (then (drop (call $timer_set (i64.const 1) (call $clock)))))
      (i32.store (i32.const 0) (i32.add (i32.load (i32.const 0)) (i32.const 1)))
      (drop (call $send (local.get 0) (i32.const 0) (i32.const 1))))
     (func (export "statite_timer") (param i64) (drop (i32.div_u (i32.const 1) (i32.const {number - 1}))))
     (func (export "statite_export") (drop (call $export (i32.const 0) (i32.const 4))))
     (func (export "statite_import") (param i32) (drop (call $payload (i32.const 8) (i32.const 4))) (call $continues))
     (func (export "statite_retry") (param i32) (result i32)
      (i32.store (i32.const 0) (i32.add (i32.load (i32.const 0)) (i32.load (i32.const 8))))
      (i32.store (i32.const 8) (i32.const 0))
      (i32.const 0)))"""
    return apps.from_text(text, "clock = true\ntimers = true")


def upgrade_while_suspended(*numbers):
    cluster = Cluster()
    session, client = cluster.serve("job", version(1))
    client.must_be_answered(b"+")
    client.must_be_answered(b"fail")
    wait_for(lambda: cluster.state(session) == "suspended", "the suspension", every=0.2)
    for number in numbers:
        say(cluster.attempt("session", "upgrade", session, "--app", version(number)).text)
    cluster.operate("session", "resume", session)
    count = client.must_be_answered(b"+")[0]
    demand(count == 3, f"the app has counted {count} of 3 inputs")
    cluster.operate("session", "upgrade", session, "--app", version(4))
    demand(client.must_be_answered(b"+")[0] == 4, "the upgrade after the resumption lost the count")


@case("O1342")
def twice():
    upgrade_while_suspended(2, 3)


@case("O1342")
def control():
    upgrade_while_suspended(2)
