"""docs/services.md: the app gets "the status, the headers and the body" of a server's answer.

Trigger: a server refuses a large call at once, reads the rest of it, and only then ends its answer.
"""

import time

from harness import Cluster, case, demand, machine, orders, wait_for
from harness.orders import PORT, order, results

DEADLINE_S = 20
# It reads on after its refusal, so that the caller is not reset, and says at the end how much there was.
SERVER = """
require("http").createServer((request, answer) => {
  let bytes = 0;
  answer.statusCode = 413;
  if (request.url.endsWith("/early")) answer.flushHeaders();
  request.on("data", (piece) => {
    bytes += piece.length;
    request.pause();
    setTimeout(() => request.resume(), 5);
  });
  request.on("end", () => answer.end(`${bytes} bytes are too many`));
}).listen(process.argv[2], process.argv[1]);
"""


def upload(path: str) -> None:
    cluster, size = Cluster(), 11 << 20
    orders.name_service(cluster)
    machine.spawn(["node", "-e", SERVER, cluster.ground_ip, PORT], cluster.directory / "server.log")
    wait_for(lambda: machine.is_listening((cluster.ground_ip, PORT)), "the server to start")
    _, client = cluster.serve("orders", orders.app())
    began = time.time()
    client.send(order(path, method="PUT", size=size, timeout_ms=1000 * DEADLINE_S))
    got = [(each.status, each.body) for each in results(client, 1, 2 * DEADLINE_S)]
    is_whole = got == [(413, f"{size} bytes are too many")]
    demand(is_whole, f"the refusal did not end: after {time.time() - began:.1f} s the app got {got}")


@case("T3440", seconds=30)
def the_status_comes_first() -> None:
    upload("/early")


@case("T3440")
def control() -> None:
    upload("/late")
