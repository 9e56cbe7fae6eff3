"""An app places one order, on a timer. The hosts' disks go back to before it, and an operator resumes without the service.

The one order must be applied once, and a later power cut that harms no disk must need nobody.
"""

import shutil
import time

from harness import Cluster, Service, apps, case, demand, need, one_line, say, wait, wait_for

# An input of one byte sets the timer. The answer is announced to every client.
APP = f"""(module {apps.TIMER_IMPORTS}
 (import "statite_v1" "effect" (func $effect (param i32 i32 i32 i32) (result i64)))
 (import "statite_v1" "broadcast" (func $broadcast (param i32 i32) (result i32)))
 (memory 1) (data (i32.const 16) "/orders") (data (i32.const 64) "order one blade!")
 (func (export "statite_input") (param i32 i32)
  (if (i32.eq (local.get 1) (i32.const 1))
   (then (drop (call $timer_set (i64.const 1) (i64.add (call $clock) (i64.const 4000000000)))))))
 (func (export "statite_timer") (param i64) (drop (call $effect (i32.const 16) (i32.const 7) (i32.const 64) (i32.const 16))))
 (func (export "statite_answer") (param i64 i32 i32) (drop (call $broadcast (i32.const 64) (i32.const 16)))))"""
# Its order has the time in it, and so differs when it is made again.
DATED = APP.replace("(param i64) (drop (call $effect", "(param i64) (i64.store (i32.const 64) (call $clock)) (drop (call $effect")


def order_once(rolls_back, recovers_first=False, is_noticed=True, app=APP):
    cluster = Cluster()
    service, data, backup = Service(cluster, keeps_position=True), cluster.directory / "data", cluster.directory / "backup"
    session, client = cluster.serve("job", apps.from_text(app, f'clock = true\ntimers = true\nservice = "{service.url}"'))
    client.must_be_served(b"!")
    client.leave()
    cluster.freeze(*cluster.hosts)
    shutil.copytree(data, backup)
    stations = cluster.stations
    put_back = [] if is_noticed else stations.names
    for name in put_back:
        stations.kill(name)
        shutil.copytree(stations.data(name), stations.file(name, "backup"))
    stations.start(*put_back)
    need(not service.applied(session), "the backup came too late")
    if recovers_first:
        cluster.restart(*cluster.hosts)
    else:
        cluster.thaw(*cluster.hosts)
    wait_for(lambda: service.applied(session), "the order")
    time.sleep(1)

    cluster.kill(*cluster.hosts)
    if rolls_back:
        shutil.rmtree(data)
        backup.rename(data)
    for name in put_back:
        stations.kill(name)
        shutil.rmtree(stations.data(name))
        stations.file(name, "backup").rename(stations.data(name))
    stations.start(*put_back)
    service.without_position[session] = 503
    began = time.time()
    cluster.start(*cluster.hosts)
    if rolls_back and is_noticed:
        wait_for(lambda: cluster.state(session) == "unconfirmed", "the stations to catch the old disks")
        time.sleep(3)
        resumed = cluster.attempt("session", "resume", session, "--accept-loss", "--without-service")
        say(resumed.text)
        need(resumed.status == 0, "it was not resumed")
    if rolls_back:
        wait_for(lambda: service.record.of("request", since=began), "the timer to fire again")
    client.come_back()
    client.must_be_served()
    service.without_position.clear()
    return cluster, service, session, client


def demand_one_order(service, session):
    keys = sorted({key[len(session) :] for *_, key, _, _ in service.record.of("request")})
    demand(service.applied(session) == 1, f"the app's one order was applied under each of the keys {keys}")


def cut_the_power(cluster, session, client):
    cluster.restart(*cluster.hosts)
    if not client.is_served(10):
        resumed = cluster.attempt("session", "resume", session, "--accept-loss", "--without-service")
        say(one_line(resumed.text))
        demand(False, f"after a plain power cut it is {cluster.state(session)}, and `resume` exits with {resumed.status}")


@case("R1210", seconds=25)
def it_is_applied_twice():
    _, service, session, _ = order_once(rolls_back=True)
    demand_one_order(service, session)


@case("R1210", seconds=35)
def the_next_power_cut_stops_the_session():
    cluster, _, session, client = order_once(rolls_back=True)
    cut_the_power(cluster, session, client)


@case("R1210", seconds=25)
def a_recovery_is_lost_too():
    _, service, session, _ = order_once(rolls_back=True, recovers_first=True)
    demand_one_order(service, session)


@case("R1210", seconds=25)
def nobody_notices_the_loss():
    _, service, session, _ = order_once(rolls_back=True, is_noticed=False)
    demand_one_order(service, session)


@case("R1210", seconds=35)
def a_different_order_is_applied_and_the_next_power_cut_needs_nobody():
    cluster, service, session, client = order_once(rolls_back=True, app=DATED)
    demand(wait(lambda: service.applied(session) == 2, 10), "a different order got the lost one's key")
    cut_the_power(cluster, session, client)


@case("R1210", seconds=20)
def control():
    cluster, service, session, client = order_once(rolls_back=False)
    demand_one_order(service, session)
    cut_the_power(cluster, session, client)
