"""An input that has been reported as `pending` is reported as `settled` once the app has finished with it.

Trigger: the app finishes with it during a close, which waits for the answer that the input needs.
"""

from harness import Cluster, apps, case, demand, need, orders, wait, wait_for

# Each input makes a call, and is finished when that has its result.
APP = """(module
 (import "statite_v1" "call" (func $call (param i32 i32 i32 i32 i32 i32 i32 i32 i32 i32 i64) (result i64)))
 (import "statite_v1" "input_continues" (func $continues (param i32 i64) (result i32)))
 (import "statite_v1" "input_ended" (func $ended (param i32 i64 i32 i32)))
 (memory (export "memory") 1)
 (data (i32.const 0) "ordersPOST/held")
 (func (export "statite_input") (param $client i32) (param i32)
  (drop (call $continues (local.get $client)
   (call $call (i32.const 0) (i32.const 6) (i32.const 6) (i32.const 4) (i32.const 10) (i32.const 5)
    (i32.const 0) (i32.const 0) (i32.const 0) (i32.const 0) (i64.const 0)))))
 (func (export "statite_call_done") (param $call i64) (param i32 i32)
  (call $ended (i32.const 0) (local.get $call) (i32.const 0) (i32.const 0))))"""
# A client's hello fetches the news, so it is told if one happens to fall within the close's last milliseconds. So that the
# outcome does not depend on that, one of the clients is away meanwhile.
SESSIONS = 4


def finish(*, during_the_close: bool) -> None:
    cluster, app = Cluster(), apps.from_text(APP, 'services = ["orders"]')
    orders.name_service(cluster)
    server, clients = orders.Orders(cluster), dict(cluster.serve(f"job-{number}", app) for number in range(SESSIONS))
    for client in clients.values():
        client.must_be_served(b"order a bearing")
    wait_for(lambda: all(client.pending for client in clients.values()), "the inputs to be pending")
    if not during_the_close:
        server.release.set()
        wait(lambda: not any(client.pending for client in clients.values()), 30)
    absent = next(iter(clients.values()))
    absent.leave()
    closes = [cluster.operate_in_background("session", "close", session, "--wait", "90s") for session in clients]
    if during_the_close:
        wait_for(lambda: all(cluster.state(session) == "closing" for session in clients), "the closes to begin", every=0.2)
        server.release.set()
    need(all(close.wait() == 0 for close in closes), "a close failed")
    absent.come_back()
    wait_for(lambda: all(client.ending for client in clients.values()), "the clients to be told")
    need(all(client.ending == "closed" for client in clients.values()), "the app did not finish with an input")
    left = sum(bool(client.pending) for client in clients.values())
    demand(not left, f"{left} of {SESSIONS} clients were told `closed`, and their pending input was never settled")


@case("O2920", seconds=25)
def finished_during_the_close() -> None:
    finish(during_the_close=True)


@case("O2920", seconds=25)
def control() -> None:
    finish(during_the_close=False)
