"""Two of a crew's three disks are lost while it has a learner. It is then `lost`, and its clients are told `suspended`."""

from harness import Cluster, apps, case, demand, say, still_sky, wait, wait_for

LEARNER, SURVIVOR, EMPTIED = 0, 1, (2, 3)


def lose_two_disks(has_learner):
    # The link is so slow that the learner stays one, waiting for its base.
    cluster = Cluster(4, still_sky(4, more="link_mbit = 1"))
    cluster.operate("host", "drain", LEARNER)
    session, client = cluster.serve("notes", apps.notes(16))
    client.must_be_answered(apps.note("first"))
    if has_learner:
        cluster.operate("host", "drain", LEARNER, "--undo")
        cluster.attempt("host", "drain", EMPTIED[-1], "--wait", "0s")

    def are_in_step():
        ends = [member["log_end"]["index"] for member in cluster.members(session).values()]
        return len(ends) == 3 + has_learner and len(set(ends)) == 1

    wait_for(are_in_step, "every member to have the whole log", every=0.2)
    cluster.kill(*EMPTIED)
    cluster.empty(*EMPTIED)
    cluster.start(*EMPTIED)
    wait_for(lambda: "Sealed" in cluster.log(SURVIVOR) and client.refusals(), "the last voter to give up")
    is_right = wait(lambda: cluster.state(session) == "lost" and client.refusal == "suspended", 15, 0.3)
    say(cluster.attempt("session", "show", session, "--handovers", 0).output)
    demand(is_right, f"a lost session is called {cluster.state(session)}, and its client is told {client.refusal}")


@case("O2904", seconds=25)
def beside_a_learner():
    lose_two_disks(has_learner=True)


@case("O2904")
def control():
    lose_two_disks(has_learner=False)
