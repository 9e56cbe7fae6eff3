"""Repeating `session close NAME` must not close another session whose id begins with that name.

Sessions are named after turbines: 1, 2, 3 and so on.
"""

import time

from harness import Cluster, apps, case, demand, need, say, wait_for


def find_a_clash(ids):
    """A name that is the start of exactly one other session's id, and that session's name."""
    for name in ids:
        others = [other for other, id in ids.items() if other != name and id.startswith(name)]
        if len(others) == 1:
            return name, others[0]
    return None


@case("O1", seconds=30)
def repeated_close():
    cluster, app, ids = Cluster(), apps.probe(), {}
    while len(ids) < 9 or not find_a_clash(ids):
        need(len(ids) < 60, "no name is the start of an id")
        ids[str(len(ids) + 1)] = cluster.create(len(ids) + 1, app)
    name, other = find_a_clash(ids)
    cluster.client(ids[other]).must_be_served(*[b"note"] * 100)

    say(cluster.operate("session", "close", name))
    # A closed session is deleted after 10 s.
    time.sleep(12)
    wait_for(lambda: ids[name] not in [each["id"] for each in cluster.sessions()], "the closed session to go", every=0.5)
    again = cluster.attempt("session", "close", name)
    time.sleep(12)
    states = {each["id"]: each["state"] for each in cluster.sessions()}
    demand(
        states.get(ids[other], "closed") != "closed",
        f"session `{other}`, with 100 acknowledged inputs, has been deleted by a second `session close {name}`, "
        f"which exited with {again.status}: {again.text}",
    )
