"""A restore must not say that nothing was acknowledged after its save, when the state's last owner acknowledged more."""

import json

from harness import Cluster, apps, case, demand, say, wait_for


def check(inputs):
    cluster = Cluster()
    saved = cluster.directory / "saved"
    _, client = cluster.serve("job", apps.probe())
    client.must_be_served(*[b"x"] * 10)
    cluster.operate("session", "close", "job", "--save", saved)
    cluster.operate("session", "restore", "job", "--from", saved)
    if inputs:
        cluster.client("job").must_be_served(*[b"x"] * inputs)
    say(close := cluster.attempt("session", "close", "job"))
    if close.status == 0:
        restored = json.loads(cluster.operate("session", "restore", "job", "--from", saved, "--json"))
        told = restored["after_the_save"]
        demand(told is None or told["inputs"] == inputs, f"{inputs} acknowledged inputs are gone, and the restore says {told}")
        demand(sum(it["inputs"] for it in restored.get("later_owners", [])) == inputs, f"the restore says {restored}")


@case("O58")
def second_restore():
    check(100)


@case("O58")
def control():
    check(0)


def resume_after_a_copy(*waits):
    cluster = Cluster()
    saved = cluster.directory / "saved"
    session, client = cluster.serve("job", apps.probe())
    client.send(b"T", b"T", b"T")
    wait_for(lambda: cluster.state(session) == "suspended", "the suspension", every=0.2)
    cluster.operate("session", "save", "job", "--out", saved)
    cluster.operate("session", "restore", "copy", "--from", saved)
    cluster.client("copy").must_be_served(*[b"x"] * 7)
    cluster.operate("session", "close", "copy")
    said = "".join(cluster.attempt("session", "resume", "job", *wait).text for wait in waits)
    demand("acknowledged 7 inputs" in said, f"7 acknowledged inputs are left behind, and the resumption says: {said}")


@case("O58")
def resumed_original():
    resume_after_a_copy(())


@case("O58")
def resumed_after_attempts_that_ran_out_of_time():
    resume_after_a_copy(*[("--wait", "0s")] * 5, ())
