"""An upgrade that exits with 0 must leave that version running, even if an earlier command's upgrade was under way."""

import time

from harness import Cluster, apps, case, demand, machine, need

IMPORT = '(func (export "statite_import") (param i32)'
SPIN = " (local $n i64) (loop $l (br_if $l (i64.lt_u (local.tee $n (i64.add (local.get $n) (i64.const 1))) (i64.const 6000000000))))"
LIMITS = 'start_time = "30s"'


def check(pause_s):
    cluster, old = Cluster(), apps.probe(limits=LIMITS)
    new = apps.from_text((machine.FILES / "probe.wat").read_text().replace(IMPORT, IMPORT + SPIN), limits=LIMITS)
    session, _ = cluster.serve("job", old)
    wanted = cluster.show(session)["app"]
    first = cluster.attempt("session", "upgrade", "job", "--app", new, "--wait", "1s")  # Or Ctrl-C.
    need("may or may not" in first.output, first.text)
    time.sleep(pause_s)
    told = cluster.operate("session", "upgrade", "job", "--app", old, "--wait", "90s")
    time.sleep(12)
    runs = cluster.show(session)["app"]
    demand(runs == wanted, f"the last command said `{told[:18]}… already`, and the session runs {runs[:8]}")


@case("O27", seconds=35)
def at_once():
    check(0)


@case("O27", seconds=35)
def control():
    check(15)
