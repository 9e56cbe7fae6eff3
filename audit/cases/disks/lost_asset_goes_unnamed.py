"""Every host has lost one part of an app's assets, and `statite deploy` would give it back. The commands must say so, and not
that the session is loading, or that its base and log are gone."""

import os

from harness import Cluster, case, demand, need, say, wait, wait_for
from large_assets import files, must_read, reader


def lose_a_part(hosts):
    cluster, model = Cluster(), os.urandom(9 << 20)
    app = reader(model)
    session, client = cluster.serve("job", app)
    must_read(client, model, "at first")
    cluster.kill(*cluster.hosts)
    for host in hosts:
        next(path for path in files(cluster, host) if path.stat().st_size > 4 << 20).unlink()
    cluster.start(*cluster.hosts)
    has_given_up = lambda: all("cannot replace a bundle" in cluster.log(host) for host in cluster.hosts)
    wait_for(lambda: has_given_up() or cluster.state(session) == "serving", "the hosts to look for the part", every=0.3)

    said = lambda: f"{cluster.attempt('status').text} {cluster.show(session).get('waits_for')}"
    names_the_cause = lambda text: any(word in text for word in ("asset", "bundle", "deploy"))
    is_explained = wait(lambda: cluster.state(session) == "serving" or names_the_cause(said()), 10, 0.5)
    waits_for = cluster.show(session).get("waits_for")
    saved = cluster.attempt("session", "save", session, "--out", cluster.directory / "saved")
    say(said(), saved.text)

    cluster.operate("deploy", app)
    need(client.is_served(90, bytes(4)), f"a deployment did not bring the session back: {client}")
    demand(
        is_explained and (saved.status == 0 or names_the_cause(saved.text)),
        f"no command named the lost asset. The session waited for {waits_for}, and `save` said: {saved.text}",
    )


@case("O2944", seconds=30)
def on_every_host():
    lose_a_part([0, 1, 2])


@case("O2944")
def control():
    lose_a_part([0, 1])
