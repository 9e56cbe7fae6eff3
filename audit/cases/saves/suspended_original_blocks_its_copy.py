"""A suspended session has been restored, and its copy serves. Both stations then restart, one on a new disk.

`resume --accept-loss` must reopen the copy, since its original is still suspended and has given up the state.
"""

import shutil

from harness import Cluster, apps, case, demand, need, one_line, wait, wait_for


def resume_the_copy(is_closed, has_unnoted_input=False):
    cluster = Cluster()
    stations, saved = cluster.stations, cluster.directory / "saved"
    session, client = cluster.serve("job", apps.probe())
    client.send(b"T", b"T", b"T")
    wait_for(lambda: cluster.state(session) == "suspended", "the suspension", 0.2)
    cluster.operate("session", "save", session, "--out", saved)
    cluster.operate("session", "restore", "copy", "--from", saved)
    client = cluster.client("copy")
    client.must_be_served()
    if is_closed:
        cluster.operate("session", "close", session, "--force")
    stations.kill(*stations.names)
    if has_unnoted_input:
        need(not client.is_served(1), "it serves without stations")
    shutil.rmtree(stations.data("farm/2"))
    stations.start(*stations.names)
    names = ["copy"] if is_closed else ["copy", "job"]
    wait(lambda: all(cluster.state(name) == "unconfirmed" for name in names), 10, 0.2)
    resumed = cluster.attempt("session", "resume", "copy", "--accept-loss")
    demand(client.is_served(5), f"the copy cannot be resumed: {one_line(resumed.errors)}")


@case("O1610")
def while_it_is_kept():
    resume_the_copy(is_closed=False)


@case("O1650", seconds=25)
def with_an_input_that_no_station_noted():
    resume_the_copy(is_closed=True, has_unnoted_input=True)


@case("O1610")
def control():
    resume_the_copy(is_closed=True)
