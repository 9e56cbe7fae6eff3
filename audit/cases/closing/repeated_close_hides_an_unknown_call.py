"""docs/sessions.md: a close names a call whose outcome is unknown.

Trigger: the last turn's call is still open when the app's time and the command's wait are over. A gateway then gives up on
it, and the operator repeats the command as it has advised.
"""

from harness import Cluster, case, demand, need, orders, wait_for
from harness.orders import Handler, Orders


class Slow(Handler):
    def answer(self, status: int, value: object) -> None:
        self.server.release.wait()
        super().answer(504, value)


@case("O2082", seconds=20)
def after_the_last_turn() -> None:
    cluster = Cluster()
    orders.name_service(cluster)
    server = Orders(cluster)
    server.RequestHandlerClass = Slow
    session, client = cluster.serve("orders", orders.app('closing_time = "1s"'))
    need(cluster.attempt("session", "close", session, "--wait", "2s").status == 1, "the close did not wait for the call")
    wait_for(lambda: server.paths() and "its app" not in cluster.show(session)["waits_for"], "the app's turns to stop")
    server.release.set()
    wait_for(lambda: cluster.state(session) in (None, "unsaved"), "the close to end")
    said = cluster.attempt("session", "close", session).text
    demand(client.output_count or "may or may not" in said, f"nobody is told that the call is unknown: {said}")
