"""A revocation that no host has heard must not make commands overlook a cell that the hosts have."""

from harness import Cluster, apps, case, changes, demand, say, wait_for

def check(hosts_answer):
    cluster = Cluster(6, keys="file_pool_mib = 8")
    laptop = changes.other_operator(cluster, "laptop")
    changes.add_cell(cluster)
    session, client = cluster.serve("job", apps.notes(), "--cell", 1)
    client.must_be_answered(*[apps.note("x")] * 100)
    away = [] if hosts_answer else cluster.hosts
    # This stands for the laptop's own link being down. The session's processes, in cell 1, are not touched.
    cluster.freeze(*away)
    for fingerprint in ("1" * 32, "2" * 32):
        say(cluster.attempt("cluster", "revoke", "credential", fingerprint, file=laptop).text)
    cluster.thaw(*away)
    wait_for(lambda: cluster.attempt("status").status == 0, "all hosts to answer", every=0.3)

    say(cluster.attempt("cluster", "pull", "--force", file=laptop).text)
    status = cluster.attempt("status", file=laptop)
    say(status.status, status.text)
    crew = sorted(cluster.members(session))
    for host in crew:
        say(cluster.operate("host", "drain", host, file=laptop), "; the crew is", sorted(cluster.members(session)))
    for host in crew:
        cluster.kill(host, f"{host}.1")
    for host in crew:
        cluster.empty(host, f"{host}.1")
        cluster.start(host, f"{host}.1")
    answer = client.answer_to(15, b"count")
    demand(answer and apps.note_count(answer) == 100, f"all of {crew} were called drained, and the session went with their disks: {client}; sessions: {cluster.sessions()}")

@case("O95", seconds=40)
def signed_while_no_host_answered():
    check(False)

@case("O95")
def control():
    check(True)
