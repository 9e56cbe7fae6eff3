"""Hosts whose files are deleted while they run must make up for them from their live copies.

Every host loses its bases, or its log's segments, and has time to notice. A note is acknowledged, and the power is cut.
"""

from harness import Cluster, apps, case, demand, disks, wait, wait_for

NOTICED_WITHIN_S = 30


def bases(cluster, host):
    return list((cluster.data(host) / "bases").glob("*.base"))


def check(files_of, complaint):
    cluster = Cluster(tables="[protocol]\nleast_log_mib = 1\nlog_budget_mib = 1")
    session, writer = cluster.serve("notes", apps.notes())
    writer.must_be_answered(apps.note("the first note"))

    def is_trimmed():
        writer.must_be_answered(*[bytes(60000)] * 5)
        return all(member["log_start"] > 0 for member in cluster.members(session).values())

    def is_whole():
        is_healthy = lambda host: bases(cluster, host) and cluster.page(host, "health")[0] == 200
        return all(map(is_healthy, cluster.hosts)) and len(cluster.with_a_base(session)) == 3

    wait_for(is_trimmed, "every log to be cut")
    wait_for(is_whole, "three whole copies")
    if files_of:
        for host in cluster.hosts:
            for path in files_of(cluster, host):
                path.unlink(missing_ok=True)
        wait(lambda: all(complaint in cluster.log(host) for host in cluster.hosts) and is_whole(), NOTICED_WITHIN_S)
    writer.must_be_answered(apps.note("the second note"))
    cluster.restart(*cluster.hosts)
    answer = writer.answer_to(30, apps.read_note(2))
    demand(answer and apps.note_text(answer) == "the second note", f"the notes are gone: {writer}")


@case("R36", seconds=60)
def the_bases():
    check(bases, "a base is missing")


@case("R36", seconds=60)
def the_segments():
    check(disks.segments, "entries of the log cannot be read")


@case("R36")
def control():
    check(None, None)
