"""A session with no client is parked, is kept whole meanwhile, and wakes for a client, a timer or an operator."""

import struct
import time

from harness import Cluster, apps, case, demand, sky_of, wait, wait_for
from harness.apps import IMPORTS, TIMER_IMPORTS

SOON = '[protocol]\npark_after = "1s"'
# Times are measured in journal/parking.md. Here only a hang fails.
EVENTUALLY_S = 60


def await_parking(cluster, *sessions):
    is_parked = lambda: all(cluster.state(session) == "parked" for session in sessions)
    demand(wait(is_parked, EVENTUALLY_S, 0.2), f"not parked: {[cluster.show(session) for session in sessions]}")


def leave_a_note(cluster, name):
    session, client = cluster.serve(name, apps.notes())
    client.must_be_answered(apps.note(name))
    client.leave()
    return session, client


def demand_note(client, text):
    client.come_back()
    answer = client.answer_to(EVENTUALLY_S, apps.read_note(1))
    demand(answer and apps.note_text(answer) == text, f"the note is {answer}: {client}")
    client.leave()


@case("parking", seconds=35)
def out_of_range():
    """Its hosts set, and one of them loses its disk as the client returns."""
    windows = [((host - 2) * 4, (host - 2) * 4 + 13) for host in range(9)]
    cluster = Cluster(9, sky_of(windows, more="period_s = 36"), tables=SOON)
    session, client = leave_a_note(cluster, "turbine")

    def parked_on_hosts_that_have_set():
        shown, now = cluster.show(session), time.time() - cluster.epoch
        hosts = [each["host"] for each in shown.get("holders", [])]
        return shown.get("state") == "parked" and all(14 < (now - windows[host][0]) % 36 < 33 for host in hosts) and hosts

    await_parking(cluster, session)
    hosts = wait_for(parked_on_hosts_that_have_set, "its hosts to set", 0.2)
    cluster.kill(hosts[0])
    demand_note(client, "turbine")
    await_parking(cluster, session)
    demand(len({*cluster.with_a_base(session)} - {hosts[0]}) >= 3, f"it has too few copies: {cluster.show(session)}")


@case("parking", seconds=30)
def timer_and_power_cut():
    """The timer fires with no client there, neither early nor after a second wait."""
    app = apps.from_text(
        f"""(module {IMPORTS} {TIMER_IMPORTS} (import "statite_v1" "wall_clock" (func $wall (result i64))) (memory 1)
     (func (export "statite_input") (param i32 i32)
      (drop (call $timer_set (i64.const 0) (i64.add (call $clock) (i64.const 12_000_000_000))))
      (i64.store (i32.const 0) (call $wall)))
     (func (export "statite_timer") (param i64)
      (i64.store (i32.const 0) (i64.sub (call $wall) (i64.load (i32.const 0))))
      (drop (call $send (i32.const 0) (i32.const 0) (i32.const 8)))))""",
        "clock = true\ntimers = true\nwall_clock = true",
    )
    cluster = Cluster(tables=SOON)
    session, client = cluster.serve("alarm", app)
    client.must_be_served()
    client.leave()
    time.sleep(15)
    await_parking(cluster, session)
    cluster.restart(*cluster.hosts)
    await_parking(cluster, session)
    cut_at = time.time()
    client.come_back()
    demand(wait(lambda: client.output_count, EVENTUALLY_S), f"the timer has not fired: {client}")
    waited = struct.unpack("<q", client.outputs()[0])[0] / 1e9
    demand(11.9 < waited < cut_at - cluster.epoch, f"a timer of 12 s fired after {waited:.1f} s")
    return f"a timer of 12 s fired after {waited:.2f} s"


@case("parking", seconds=30)
def commands():
    cluster = Cluster(4, tables=SOON)
    saved, client = leave_a_note(cluster, "saved")
    closed, upgraded = cluster.create("closed", apps.echo()), cluster.create("upgraded", upgradable(1))
    await_parking(cluster, saved, closed, upgraded)

    def succeeds(*words):
        result = cluster.attempt(*words)
        demand(result.status == 0, f"`{' '.join(map(str, words))}` failed: {result.text}")

    succeeds("status")
    succeeds("token", "saved", "--client", 1)
    succeeds("session", "save", "saved", "--out", cluster.directory / "save")
    succeeds("session", "upgrade", "upgraded", "--app", upgradable(2))
    succeeds("session", "close", "closed")
    await_parking(cluster, saved, upgraded)
    drained = min(cluster.members(saved))
    succeeds("host", "drain", drained)
    cluster.kill(drained)
    demand_note(client, "saved")
    demand(cluster.client(upgraded).answer_to(EVENTUALLY_S, b"which") == b"\2", "the old version answers")


def upgradable(version):
    return apps.from_text(f"""(module {IMPORTS} (memory 1) (data (i32.const 0) "\\0{version}")
     (func (export "statite_export")) (func (export "statite_import") (param i32))
     (func (export "statite_input") (param $client i32) (param i32)
      (drop (call $send (local.get $client) (i32.const 0) (i32.const 1)))))""")
