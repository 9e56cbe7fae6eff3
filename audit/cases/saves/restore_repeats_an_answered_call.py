"""With no fault, a session is closed with `--save` during a call, and restored. The close waits for that call's answer, so a
server that ignores `Idempotency-Key` must store the order once."""

import threading

import ordinary_services
from harness import Cluster, case, demand, need, wait, wait_for
from ordinary_services import reply, statuses


def close_and_restore(answers_first):
    cluster, stored, is_due = Cluster(), [], threading.Event()

    def post(_, body):
        stored.append(body)
        is_due.wait()
        return reply(201)

    session, client = ordinary_services.serve(cluster, post)
    client.send(b"order")
    wait_for(lambda: stored, "the call")
    if answers_first:
        is_due.set()
        wait_for(lambda: statuses(client), "the answer")
    saved = cluster.directory / "saved"
    close = cluster.operate_in_background("session", "close", session, "--save", saved, "--wait", "60s")
    wait_for(lambda: cluster.state(session) != "serving", "the close to begin")
    is_due.set()
    need(close.wait() == 0 and stored == [b"order"], f"the server stored {stored}, and {cluster.log('operator')}")

    cluster.operate("session", "restore", "again", "--from", saved)
    cluster.client("again").send(b"next")
    wait(lambda: b"next" in stored, 30)
    demand(stored == [b"order", b"next"], f"the server stored {stored}")


@case("O1981", cores=1)
def during_a_call():
    close_and_restore(answers_first=False)


@case("O1981", cores=1)
def control():
    close_and_restore(answers_first=True)
