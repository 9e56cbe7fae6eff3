"""docs/services.md: a call's method is `POST` if there is a body, and otherwise `GET`.

Trigger: the app says that there is no body with `null`, as it would to `fetch`.
"""

from harness import Cluster, apps, case, demand, orders

MAIN = """
const ask = (path, body = NOTHING) => statite.call("orders", path, { body });
export const input = async (client) => void statite.send(client, (await ask("/work-orders")).outcome);
"""


def read_the_orders(nothing: str) -> None:
    cluster, app = Cluster(), apps.javascript(has_named_service=True)
    (app / "src/main.js").write_text(MAIN.replace("NOTHING", nothing))
    orders.name_service(cluster, app_name="notes")
    server, (_, client) = orders.Orders(cluster), cluster.serve("job", app)
    client.must_be_answered(b"list")
    got = [(order.method, order.body) for order in server.stored]
    demand(got == [("GET", b"")], f"a call with no body reached the server as {got}")


@case("O2923", seconds=25, online=True)
def with_null() -> None:
    read_the_orders("null")


@case("O2923", seconds=25, online=True)
def control() -> None:
    read_the_orders("undefined")
