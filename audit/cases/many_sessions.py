"""Commands on many sessions or hosts succeed only when they have dealt with all of them."""

import json

from harness import Cluster, apps, case, demand, wait_for
from harness.outcomes import SET_UP_S


@case("many", seconds=20)
def a_plane_is_drained_although_one_of_its_hosts_is_dead():
    passes = [f"{{ host = {host}, plane = {int(host > 1)}, rise_s = -10, set_s = {100_000 - host} }}" for host in range(5)]
    cluster = Cluster(5, f"[sky]\nsites = ['farm']\npasses = [{', '.join(passes)}]\n")
    for host in (3, 4):
        cluster.operate("host", "drain", host)
    session, client = cluster.serve("job", apps.echo())
    cluster.operate("host", "drain", "--plane", 1, "--undo")
    client.stream(20, b"input")
    cluster.kill(1)

    done = cluster.attempt("host", "drain", "--plane", 0, "--json")
    demand(done.status == 0 and 1 in json.loads(done.output)["silent"], f"a dead host failed the drain: {done.text}")
    cluster.kill(0)
    demand(client.is_served(SET_UP_S), f"the session needed the plane: {client}")
    cluster.wait_until_whole(session)

    cluster.kill(2)
    done = cluster.attempt("host", "drain", "--plane", 1, "--wait", "1s")
    demand(done.status != 0, f"the session's last hosts count as drained: {done.text}")
    demand(cluster.attempt("host", "drain", "--plane", 9).status == 2, "a plane without hosts was drained")


@case("many", seconds=20)
def a_session_that_cannot_be_seen_fails_the_command():
    cluster = Cluster(5)
    for host in (3, 4):
        cluster.operate("host", "drain", host)
    cluster.serve("job", apps.echo())
    cluster.kill(0, 1, 2)
    for words in (["close"], ["save", "--out", cluster.directory / "saves"]):
        attempt = lambda words=words: cluster.attempt("session", *words, "--all")
        done = wait_for(lambda attempt=attempt: (done := attempt()).status != 2 and done, "a host to answer")
        demand(done.status == 1, f"`session {words[0]} --all` passed over a session: {done.text}")
