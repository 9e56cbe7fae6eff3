"""An app with large assets must cross an operator's slow link, as a base of that size does.

Bases and logs go in parts of 1 MiB. A bundle goes in one call, which must not be cut off while it makes progress.
"""

import os

from forwarder import FIRST_HOST, OPERATOR
from harness import Cluster, apps, case, changes, demand, one_line, wait

# That takes 34 s.
MIB, MBIT, WITHIN_S = 12, 3, 52


def add_assets(app):
    (app / "assets/manual").write_bytes(os.urandom(MIB << 20))
    changes.edit(app / "statite.toml", "output = true", 'output = true\nassets = "assets"')


def close_and_save(is_in_the_bundle):
    cluster = Cluster(has_network=True, tables="[protocol]\nleast_log_mib = 1\nlog_budget_mib = 1")
    app = apps.notes(2 if is_in_the_bundle else MIB + 1)
    if is_in_the_bundle:
        add_assets(app)
    session, client = cluster.serve("notes", app)
    client.must_be_served(apps.note("a note"))
    has_base = lambda host: any((cluster.data(host) / "bases").glob("*.base"))
    while not is_in_the_bundle and not wait(lambda: all(map(has_base, cluster.hosts)), 0.02):
        client.must_be_served(bytes(60_000))

    cluster.network.impose([(FIRST_HOST + host, OPERATOR) for host in cluster.hosts], mbit=MBIT, queue_s=0.1)
    command = cluster.operate_in_background("session", "close", session, "--save", cluster.directory / "saved")
    wait(lambda: command.poll() is not None, WITHIN_S)
    said = one_line((cluster.directory / "operator.log").read_text())
    demand(command.poll() == 0, f"there is no save after {WITHIN_S} s, and the session is {cluster.state(session)}: {said}")


@case("H1182", seconds=60)
def in_its_assets():
    close_and_save(is_in_the_bundle=True)


@case("H1182", seconds=55)
def on_its_way_to_the_hosts():
    cluster, app = Cluster(has_network=True), apps.notes()
    add_assets(app)
    cluster.network.impose([(OPERATOR, FIRST_HOST + host) for host in cluster.hosts], mbit=MBIT, queue_s=0.1)
    command = cluster.operate_in_background("deploy", app)
    wait(lambda: command.poll() is not None, 3 * WITHIN_S)
    demand(command.poll() == 0, f"it was not deployed: {one_line((cluster.directory / 'operator.log').read_text())}")


@case("H1182", seconds=55)
def control():
    """As many bytes, in its state."""
    close_and_save(is_in_the_bundle=False)
