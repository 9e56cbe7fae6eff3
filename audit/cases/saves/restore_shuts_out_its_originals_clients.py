"""No fault: a suspended session is saved and restored. Its clients can collect nothing, and its close deletes their outputs."""

from harness import Cluster, apps, case, demand, wait, wait_for

# It passes each input on to client 1, and fails on an empty one.
RELAY = f"""(module {apps.IMPORTS} (memory 1)
 (func (export "statite_input") (param i32) (param $length i32)
  (if (i32.eqz (local.get $length)) (then unreachable))
  (drop (call $send (i32.const 1) (i32.const 0) (call $payload (i32.const 0) (i32.const 64))))))"""


def close(is_restored):
    cluster = Cluster()
    session, expert = cluster.serve("job", apps.from_text(RELAY, limits="suspend_after_failures = 1"))
    technician = cluster.client(session, 1, terminal="farm/1")
    wait_for(lambda: technician.served, "the technician to join")
    technician.leave()
    expert.must_be_served(b"one", b"two", b"three", b"")
    wait_for(lambda: cluster.state(session) == "suspended", "the suspension")
    cluster.operate("session", "save", session, "--out", cluster.directory / "saved")
    if is_restored:
        cluster.operate("session", "restore", "copy", "--from", cluster.directory / "saved")
    technician.come_back()
    wait_for(lambda: "suspended" in technician.refusals(), "the technician to hear from the session")
    cluster.operate("session", "close", session)
    wait(lambda: technician.ending, 30)
    demand(technician.outputs() == [b"one", b"two", b"three"], f"a connected client never got its outputs: {technician}")


@case("O1162")
def after_a_restore():
    close(is_restored=True)


@case("O1162")
def control():
    close(is_restored=False)
