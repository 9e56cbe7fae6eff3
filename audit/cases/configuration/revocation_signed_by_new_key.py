"""A host that was down while a key was added must still learn of the revocations that this key has signed."""

import time

from harness import Cluster, apps, case, changes, demand, disks, machine, need, say

SECRET = b"written-after-the-revocation"


def check(signs_with_the_new_key):
    cluster = Cluster()
    session, client = cluster.serve("turbine", apps.probe())
    thief, loot = changes.other_operator(cluster, "thief"), cluster.directory / "loot"
    credential, token = thief.with_name("operator.credential"), thief.with_name("stolen.token")
    for file in (thief.with_name("cluster.key"), credential):
        file.unlink()
    machine.run("keys", "operator", "--key", cluster.key, "--out", credential)
    token.write_text(cluster.token(session, 1))

    cluster.kill(2)
    new_key = changes.add_key(cluster)
    key = new_key if signs_with_the_new_key else cluster.key
    for stolen in (credential, token):
        cluster.operate("cluster", "revoke", "credential", stolen, "--key", key)
    need(cluster.attempt("session", "list", file=thief).status, "the revocation did not work on the hosts that are up")
    cluster.start(2)
    time.sleep(15)
    client.must_be_served(SECRET)
    time.sleep(1)

    cluster.attempt("session", "save", "turbine", "--out", loot, file=thief)
    has_read = disks.holds(loot, SECRET)
    say(cluster.attempt("session", "move", "turbine", "--to", 2).text)
    cluster.terminal_file = thief
    cluster.start("t1")
    has_written = cluster.client(session, 1, token=token.read_text(), terminal="t1").is_served(6)
    demand(
        not has_read and not has_written,
        f"the revoked were served. The operator read the session: {has_read}. The token wrote to it: {has_written}. "
        f"Versions are {changes.versions(cluster)}",
    )


@case("S3", seconds=35)
def while_a_host_is_down():
    check(signs_with_the_new_key=True)


@case("S3", seconds=35)
def control():
    check(signs_with_the_new_key=False)
