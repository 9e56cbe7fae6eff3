"""The three disks of a crew are emptied one after the other, each before any base has crossed the slow link.

Nothing can rebuild the session, so its clients must be told `suspended`, as they are if the three are emptied at once.
"""

from harness import Cluster, apps, case, demand, expected_to_fail, say, still_sky, wait, wait_for
from unread_base_counts_as_a_second_disk import SHORT_LOGS, write_until_logs_are_cut


def empty_every_disk(is_at_once):
    cluster = Cluster(sky=still_sky(3, more="link_mbit = 1"), tables=SHORT_LOGS)
    session, client = cluster.serve("notes", apps.notes(16))
    write_until_logs_are_cut(cluster, session, client)
    source = client.source
    if is_at_once:
        cluster.restart(*cluster.hosts, emptied=True)
    else:
        for host in (host for host in cluster.hosts if host != source):
            before = {each for each in cluster.voters(source) or () if each.startswith(f"{host}.")}
            cluster.restart(host, emptied=True)
            votes = lambda: any(each.startswith(f"{host}.") and each not in before for each in cluster.voters(host) or ())
            wait_for(votes, f"host {host} to vote again")
        cluster.restart(source, emptied=True)
    client.send(b"hello")
    is_told = wait(lambda: client.refusal == "suspended", 20)
    say(cluster.attempt("session", "show", session, "--handovers", 0).text)
    demand(is_told, f"a session with no state is called {cluster.state(session)}, and its client is told {client.refusal}")


@case("O2905", seconds=30)
@expected_to_fail("with no state is called loading")
def one_after_the_other():
    empty_every_disk(is_at_once=False)


@case("O2905")
def control():
    empty_every_disk(is_at_once=True)
