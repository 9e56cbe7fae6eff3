"""An app traps on the answers to its effects. Two operators see it suspended on the first answer, and each gives that one up
with `resume --drop-event`. No answer that neither of them was shown may be dropped."""

import re
import subprocess
import time

from harness import Cluster, Service, apps, case, demand, machine, one_line, wait_for

EFFECTS = 24


def version(service, on_answer):
    """An input makes an effect. Unless it traps, an answer's turn tells the client the effect's number."""
    text = f"""(module {apps.IMPORTS} (import "statite_v1" "effect" (func $effect (param i32 i32 i32 i32) (result i64)))
     (memory 1) (data (i32.const 16) "/x") (data (i32.const 32) "release brake 7.")
     (func (export "statite_input") (param i32 i32)
      (local i32) (loop (drop (call $effect (i32.const 16) (i32.const 2) (i32.const 32) (i32.const 16)))
       (br_if 0 (i32.lt_u (local.tee 2 (i32.add (local.get 2) (i32.const 1))) (i32.const {EFFECTS})))))
     (func (export "statite_answer") (param i64 i32 i32)
      {on_answer} (i64.store (i32.const 0) (local.get 0)) (drop (call $send (i32.const 0) (i32.const 0) (i32.const 8))))
     (func (export "statite_export")) (func (export "statite_import") (param i32)))"""
    return apps.from_text(text, f'service = "{service.url}"')


def start_to_drop(cluster):
    words = [machine.statite(), "session", "resume", "job", "--drop-event", "--cluster", cluster.file]
    return subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def drop(at_once):
    cluster = Cluster()
    service = Service(cluster)
    session, client = cluster.serve("job", version(service, "unreachable"))
    client.must_be_served(b"go")
    wait_for(lambda: service.applied(session) == EFFECTS, "the effects")
    said = []
    for _ in range(8):
        wait_for(lambda: cluster.state(session) == "suspended", "the suspension", every=0.2)
        first = start_to_drop(cluster)
        time.sleep(0.01) if at_once else (first.wait(), time.sleep(0.5))
        said += [one_line(it.communicate()[0], 2000) for it in (first, start_to_drop(cluster))]
        time.sleep(0.5)
    shown = {int(number) for text in said for number in re.findall(r"job failed on \D*(\d+)[^.]*\. A timer", text)}

    cluster.operate("session", "upgrade", "job", "--app", version(service, ""))
    cluster.operate("session", "resume", "job")
    told = lambda: {int.from_bytes(it, "little") for it in client.outputs()}
    wait_for(lambda: EFFECTS in told(), "the last answer")
    lost = sorted(set(range(1, EFFECTS + 1)) - shown - told())
    demand(not lost, f"the app never got the answers to effects {lost}, and the commands named only {sorted(shown)}")


@case("O1791", seconds=20)
def two_operators_at_once():
    drop(at_once=True)


@case("O1791", seconds=20)
def control():
    drop(at_once=False)
