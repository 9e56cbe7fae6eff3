"""docs/sessions.md: a close names the inputs and jobs that its app is left with.

Trigger: the command hears nothing from the moment that the close has begun until the session is deleted, about 11 s later.
"""

import signal
import subprocess

from close_hides_abandoned_inputs import PROGRAM
from harness import Cluster, apps, case, demand, machine, need, orders, wait, wait_for


def close(is_paused: bool) -> None:
    cluster = Cluster()
    app = apps.with_manifest('services = ["orders"]\nclock = true', 'closing_time = "30s"\n[workers.w]')
    # The jobs' calls are made one at a time, so the app cannot finish while the server is down.
    answered = "void statite_call_done(uint64_t call, int32_t status, size_t len) { statite_input_ended(0, call, 0, 0); }"
    program = PROGRAM.replace("    statite_input_ended(0, job, 0, 0);\n", "").replace("700000000", "0")
    (app / "app.c").write_text(program[: program.index("void statite_call_done")] + answered)
    subprocess.run(["sh", machine.PROJECT / "sdk/c/build.sh", app / "app", app / "app.c"], check=True)
    orders.name_service(cluster)
    session, client = cluster.serve("job", app)
    client.must_be_served(*[b"a photograph"] * 3)
    closing = cluster.operate_in_background("session", "close", session, "--wait", "120s")
    wait_for(lambda: cluster.state(session) == "closing", "the close to begin")
    if is_paused:
        closing.send_signal(signal.SIGSTOP)
    server = orders.Orders(cluster)
    wait_for(lambda: cluster.state(session) in ("closed", None), "the close")
    if is_paused:
        need(wait(lambda: not cluster.sessions(), 30, 0.2), "the session was not deleted")
        closing.send_signal(signal.SIGCONT)
    need(closing.wait() == 0 and len(server.stored) == 3, f"the app did not finish: {cluster.log('operator')}")
    said = cluster.log("operator")
    demand("unfinished" not in said, f"the app finished every input, and the close said: {said}")


@case("O3021", seconds=30)
def after_a_pause() -> None:
    close(is_paused=True)


@case("O3021")
def control() -> None:
    close(is_paused=False)
