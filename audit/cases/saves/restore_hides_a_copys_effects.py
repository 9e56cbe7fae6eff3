"""A restore or a resumption must name a copy that has had the state since, even if that made only effects."""

import json
import time

from harness import Cluster, Service, apps, case, demand, say, wait_for

TICKER = f"""(module {apps.IMPORTS} {apps.TIMER_IMPORTS}
 (import "statite_v1" "effect" (func $effect (param i32 i32 i32 i32) (result i64)))
 (memory 1) (data (i32.const 16) "/x")
 (func $arm (drop (call $timer_set (i64.const 1) (i64.add (call $clock) (i64.const 200000000)))))
 (func (export "statite_start") (param i32) (call $arm))
 (func (export "statite_input") (param i32 i32))
 (func (export "statite_timer") (param i64)
  (i64.store (i32.const 64) (i64.add (i64.load (i32.const 64)) (i64.const 1)))
  (drop (call $effect (i32.const 16) (i32.const 2) (i32.const 64) (i32.const 16)))
  (call $arm)))"""


@case("O131")
def only_effects():
    cluster = Cluster()
    service, saved = Service(cluster, keeps_position=True), cluster.directory / "saved"
    cluster.serve("job", apps.from_text(TICKER, f'service = "{service.url}"\nclock = true\ntimers = true'))
    cluster.operate("session", "close", "job", "--save", saved)
    copy = json.loads(cluster.operate("session", "restore", "copy", "--from", saved, "--json"))["id"]
    wait_for(lambda: service.applied(copy) >= 10, "the copy's effects")
    cluster.operate("session", "close", copy)
    told = cluster.operate("session", "restore", "again", "--from", saved)
    time.sleep(1)
    bodies = [body for *_, body, _ in service.record.of("applied")]
    say(told, f"\n{len(bodies) - len(set(bodies))} effects have been applied twice")
    demand(copy in told, f"the restore did not name the copy, which made {service.applied(copy)} effects: {told}")
