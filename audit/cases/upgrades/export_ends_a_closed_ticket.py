"""docs/app-interface.md: `input_ended` ignores a ticket that is not open, and an unfinished input refuses an upgrade.

This app's export ends its long poll, which has ticket 1, whether or not one is waiting. An order with ticket 2 is unfinished.
"""

from harness import Cluster, apps, case, demand, need, wait


def version(number):
    """An input waits under its first byte."""
    return apps.from_text(f"""(module {apps.IMPORTS}
     (import "statite_v1" "input_continues" (func $continues (param i32 i64) (result i32)))
     (import "statite_v1" "input_ended" (func $ended (param i32 i64 i32 i32)))
     (memory 1) (data (i32.const 100) "{number}")
     (func (export "statite_input") (param i32 i32)
      (drop (call $payload (i32.const 0) (i32.const 1)))
      (drop (call $continues (local.get 0) (i64.load8_u (i32.const 0)))))
     (func (export "statite_export") (call $ended (i32.const 0) (i64.const 1) (i32.const 0) (i32.const 0)))
     (func (export "statite_import") (param i32)))""")


def upgrade_after(*inputs):
    cluster = Cluster()
    session, client = cluster.serve("job", version(1))
    client.must_be_served(*inputs)
    upgrade = cluster.attempt("session", "upgrade", session, "--app", version(2))
    wait(lambda: upgrade.status or client.failed, 3)
    demand(upgrade.status != 0, f"a plain upgrade abandoned an unfinished input, and these have failed: {client.failed}")
    need("has not finished" in upgrade.text, upgrade.text)


@case("O1429")
def no_poll_is_waiting():
    upgrade_after(b"\2")


@case("O1429")
def control():
    upgrade_after(b"\1", b"\2")
