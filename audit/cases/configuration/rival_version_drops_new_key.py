"""A rival version of the cluster file must not undo `authority add`, and so split the cluster.

Operator B revokes two credentials while no host answers, so that is signed and saved but not delivered. Operator A, who
cannot know, adds a key and renews all hosts but one. Then B runs `apply`, as B was told to.
"""

import time

from harness import Cluster, apps, case, changes, demand, machine, need, say

UNREACHABLE = 'bind = "[::1]:0"\n'


def sign_two_versions_unheard(cluster, file):
    file.write_text(UNREACHABLE + file.read_text())
    for digit in "12":
        say("B:", cluster.attempt("cluster", "revoke", "credential", digit.rjust(32, "0"), file=file).text)
    changes.edit(file, UNREACHABLE, "")
    need(
        set(changes.versions(cluster)) == {1} and "version = 3" in file.read_text(),
        "B did not sign two versions unheard",
    )


def check(renewed):
    cluster = Cluster(4)
    _, client = cluster.serve("turbine", apps.probe())
    rival = changes.other_operator(cluster, "operator-b")
    sign_two_versions_unheard(cluster, rival)

    new_key = changes.add_key(cluster)
    cluster.reload("t0")
    for host in renewed:
        machine.run("keys", "renew", "--key", new_key, cluster.directory / f"host-{host}.credential")
    cluster.reload(*renewed)
    client.reconnect()
    client.must_be_served()
    say("B:", cluster.attempt("cluster", "apply", file=rival).text)
    time.sleep(5)
    demand(
        client.is_served(30),
        f"after B's apply the session was refused for 30 s. Versions are {changes.versions(cluster)}",
    )


@case("S6", seconds=45)
def after_renewals():
    check(renewed=[0, 1, 2])


@case("S6")
def control():
    check(renewed=[])
