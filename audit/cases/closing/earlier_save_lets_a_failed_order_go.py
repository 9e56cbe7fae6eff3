"""docs/sessions.md: if a rejection comes too late for a closing session's app, "the session waits as `unsaved` and the command
exits with 1". Here the session was saved before the close, so that save lacks the rejection."""

import ordinary_services
from harness import Cluster, case, demand, wait_for
from ordinary_services import reply


def close_during_an_outage(saves_first):
    cluster, answers = Cluster(), [reply(503)]
    session, client = ordinary_services.serve(cluster, lambda *_: answers[-1])
    client.must_be_served(b"the last order of the shift")
    if saves_first:
        cluster.operate("session", "save", session, "--out", cluster.directory / "saved")
    close = cluster.operate_in_background("session", "close", session, "--wait", "40s")
    wait_for(lambda: client.ending, "the client to be told")
    answers.append(reply(500))
    demand(close.wait() == 1, f"the close succeeded: {cluster.log('operator')}")


@case("O1982", seconds=20)
def after_a_save():
    close_during_an_outage(saves_first=True)


@case("O1982", seconds=20)
def control():
    close_during_an_outage(saves_first=False)
