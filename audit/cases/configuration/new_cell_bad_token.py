"""A terminal whose cluster file lacks a new cell must not end a good token for that cell as `bad_token`."""

import time

from harness import Cluster, apps, case, changes, demand


def with_a_new_cell():
    cluster = Cluster(start=False)
    cluster.terminal_file = changes.other_operator(cluster, "terminal")
    cluster.start(*cluster.hosts, "t0")
    changes.add_cell(cluster)
    app = apps.probe()
    return cluster, cluster.create("new", app, "--cell", 1), cluster.create("old", app, "--cell", 0)


@case("O17")
def at_an_idle_terminal():
    cluster, new, _ = with_a_new_cell()
    client = cluster.client(new)
    client.is_served(6)
    demand(client.ending != "bad_token", "a good token for the new cell got bad_token")
    return str(client)


@case("O17")
def after_the_terminal_restarts():
    cluster, new, old = with_a_new_cell()
    # A client of the old cell makes the terminal learn the new version.
    other = cluster.client(old)
    other.must_be_served()
    time.sleep(2)
    client = cluster.client(new, 1)
    client.must_be_served(*[b"note"] * 10)
    other.leave()
    cluster.restart("t0")
    client.is_served(8)
    demand(client.ending != "bad_token", "a client of the new cell, which was being served, got bad_token")
    return str(client)
