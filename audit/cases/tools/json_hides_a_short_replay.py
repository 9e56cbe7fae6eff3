"""`restore --accept-divergence` leaves out a turn that cannot be replayed, and all later ones. docs/saving.md says that the
command says so. A power cut has left no host able to count the inputs that follow."""

import json

from diverged_source_ends_a_session import APP, serve
from harness import case, demand, need, wait_for

TRAP = "(if (i32.and (i64.gt_u (i64.load (i32.const 16)) (i64.const 200)) (i64.eqz (i64.load (i32.const 8)))) (then unreachable))"


def restore(*flags):
    cluster, session, client = serve(flips=True, app=APP.replace("(drop (call $send", f"{TRAP} (drop (call $send"))
    wait_for(lambda: client.acknowledged > 200, "later inputs to be acknowledged")
    cluster.restart(*cluster.hosts)
    wait_for(lambda: cluster.state(session) in ("loading", "stalled"), "the recovery", 0.2)
    cluster.attempt("session", "save", session, "--out", cluster.directory / "save")
    cluster.operate("session", "close", session, "--force")
    done = cluster.attempt("session", "restore", "again", "--from", cluster.directory / "save", "--accept-divergence", *flags)
    need(done.output, done.text)
    return done


@case("O1713", seconds=25)
def with_json():
    done = restore("--json")
    report = json.loads(done.output)
    need(report["last_inputs"] == {"0": 200}, done.text)
    demand(report.get("stopped_by"), f"nothing says that entries were left out: {done.text}")


@case("O1713", seconds=25)
def control():
    done = restore()
    demand("left out" in done.text, f"nothing says that entries were left out: {done.text}")
