"""Ending a ticket that is not open is to be ignored. That must hold while a restored session has inherited unfinished inputs too,
or an upgrade passes one of them."""

from harness import Cluster, apps, case, demand, need
from old_ticket_hides_a_later_failure import APP


def upgrade_after(*endings):
    cluster = Cluster()
    _, client = cluster.serve("job", apps.from_text(APP.replace("VERSION", "1")))
    client.must_be_served(b"P1", b"P2")
    cluster.operate("session", "close", "job", "--save", cluster.directory / "saved")
    cluster.operate("session", "restore", "job", "--from", cluster.directory / "saved")
    cluster.client("job").must_be_served(*endings)
    upgrade = cluster.attempt("session", "upgrade", "job", "--app", apps.from_text(APP.replace("VERSION", "2")))
    demand(upgrade.status != 0, "an upgrade passed an unfinished input")
    need("has not finished" in upgrade.text, upgrade.text)


@case("O1190", seconds=30)
def after_a_restore():
    upgrade_after(b"D1", b"D1")


@case("O1190", seconds=30)
def control():
    upgrade_after(b"D1")
