"""Two of a crew's hosts come back empty, and the third is revoked. It can never answer, so nothing may wait for it."""

import json
import shutil

from harness import Cluster, apps, case, demand, wait, wait_for


def lose_the_crew(is_revoked):
    cluster = Cluster()
    session, client = cluster.serve("job", apps.notes())
    client.must_be_answered(apps.note("first"))
    *emptied, last = crew = cluster.with_a_base(session)
    if is_revoked:
        cluster.kill(last)
        wait_for(lambda: cluster.attempt("cluster", "revoke", "host", last).status == 0, "the revocation", 0.3)
    for host in emptied:
        shutil.copy(cluster.file, cluster.directory / f"etc-{host}")
    cluster.restart(*(emptied if is_revoked else crew), emptied=True)
    listed = lambda: next(iter(json.loads(cluster.attempt("session", "list", "--json").output or "[]")), {})
    is_told = wait(lambda: "suspended" in client.refusals() and listed().get("state") == "missing", 20, 0.5)
    shown = listed()
    demand(is_told, f"it is {shown.get('state')}, and waits for {shown.get('waits_for')}. Its client hears {client.refusals()}")


@case("O1561", seconds=30)
def one_is_revoked():
    lose_the_crew(is_revoked=True)


@case("O1561")
def control():
    lose_the_crew(is_revoked=False)
