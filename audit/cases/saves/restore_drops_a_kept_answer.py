"""An app traps on an effect's answer, so its session is suspended and the answer is kept. The session is saved and restored, and
then upgraded to a version without the fault, before anybody resumes it. That version must get the answer."""

from harness import Cluster, Service, case, demand, need, say, wait, wait_for
from resume_drops_the_failed_event import app


def mend(restores):
    cluster = Cluster()
    service, saved = Service(cluster), cluster.directory / "saved"
    session, client = cluster.serve("job", app(service, "unreachable"))
    client.must_be_served(b"E")
    wait_for(lambda: cluster.state(session) == "suspended", "the suspension", every=0.2)
    need(service.applied(session) == 1, "the service did not apply the effect")
    if restores:
        say(cluster.operate("session", "close", "job", "--save", saved))
        say(cluster.operate("session", "restore", "job", "--from", saved))
        client = cluster.client("job")
        wait_for(lambda: client.served or client.refusal == "suspended", "the restored session")
        say("the restored session is", cluster.state("job"))
    say(cluster.operate("session", "upgrade", "job", "--app", app(service, "nop")))
    say(cluster.attempt("session", "resume", "job").text)
    demand(wait(lambda: client.output_count, 10), "the service applied the effect, and the mended app never got its answer")


@case("O1173", seconds=30)
def after_a_restore():
    mend(restores=True)


@case("O1173")
def control():
    mend(restores=False)
