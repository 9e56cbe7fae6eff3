"""O1173 for an app that holds its inputs until it has an answer, and traps on that. Its suspended session is saved and restored,
and upgraded before anybody resumes it. The mended version must get the answer, as it does without the restore."""

from harness import Cluster, Service, case, demand, need, say, wait, wait_for
from resume_drops_the_failed_event import app


def mend(restores):
    cluster = Cluster()
    service, saved = Service(cluster), cluster.directory / "saved"
    session, client = cluster.serve("job", app(service, "unreachable", holds=True))
    client.must_be_served(b"E")
    wait_for(lambda: cluster.state(session) == "suspended", "the suspension", every=0.2)
    need(service.applied(session) == 1, "the service did not apply the effect")
    for number in range(restores):
        cluster.operate("session", "close", "job", "--save", f"{saved}-{number}")
        say(cluster.operate("session", "restore", "job", "--from", f"{saved}-{number}"))
        client = cluster.client("job")
        wait_for(lambda: client.served or client.refusal == "suspended", "the restored session")
    cluster.operate("session", "upgrade", "job", "--app", app(service, "nop"))
    say(cluster.attempt("session", "resume", "job").text)
    demand(wait(lambda: client.output_count, 10), "the service applied the effect, and the mended app never got its answer")


@case("O1427", seconds=30)
def after_a_restore():
    mend(restores=1)


@case("O1427", seconds=40)
def after_a_restore_of_the_restored_session():
    mend(restores=2)


@case("O1427")
def control():
    mend(restores=0)
