"""Two hosts of a crew are cut off with the site's terminal, and serve on. No restore without a flag may succeed beside them."""

import json
import re
import time

from forwarder import FIRST_HOST, FIRST_TERMINAL, OPERATOR
from harness import Cluster, Service, apps, case, demand, need, say, wait_for


def serve_through_the_sites_terminal():
    cluster = Cluster(5, keys="file_pool_mib = 8", has_network=True, terminals=2, start=False)
    cluster.start(*cluster.hosts, "t1")
    cluster.terminal_file = cluster.directory / "site.toml"
    cluster.terminal_file.write_text(f'bind = "127.{cluster.net}.0.{FIRST_TERMINAL}:0"\n' + cluster.file.read_text())
    cluster.start("t0")
    service = Service(cluster)
    original, client = cluster.serve("job", apps.probe(service.url))
    return cluster, service, original, client


def cut_off(cluster, far):
    one_side = [FIRST_TERMINAL, *(FIRST_HOST + host for host in far)]
    other_side = [OPERATOR, *(FIRST_HOST + host for host in cluster.hosts if host not in far)]
    cluster.network.impose([link for one in one_side for other in other_side for link in ((one, other), (other, one))], loss=1)


def check(step):
    cluster, service, original, client = serve_through_the_sites_terminal()
    client.stream(20, b"E")
    time.sleep(1)
    far = [client.source, next(host for host in cluster.members(original) if host != client.source)]
    cut_off(cluster, far)
    time.sleep(4)

    def run(*words):
        result = cluster.attempt(*words)
        say("$", *words[:3], "->", result.status, result.text[-520:])
        return result

    # Both pieces of advice are followed.
    run("status")
    saved = cluster.directory / "saved"
    run("session", "save", "job", "--out", saved)
    run("session", "close", "job", "--force")
    if step == "revoke":
        for host in far:
            run("cluster", "revoke", "host", host)
    if step == "remove":
        for host in far:
            cluster.file.write_text(re.sub(rf"\[\[book.hosts\]\]\nhost = {host}\n(?:[a-z].*\n)*", "", cluster.file.read_text()))
            run("cluster", "apply", "--force")
    restore = run("session", "restore", "job", "--from", saved, "--json")
    need(client.is_served(10), "the original stopped")
    if restore.status == 0:
        copy = json.loads(restore.output)["id"]
        second = cluster.client(copy, terminal="t1")
        second.stream(20, b"E")
        second.must_be_served()
        counts = lambda: (client.acknowledged, second.acknowledged, service.applied(original), service.applied(copy))
        before = counts()
        time.sleep(3)
        grown = [after - it for after, it in zip(counts(), before)]
        demand(not all(grown), f"both run: in 3 s, inputs acknowledged and effects applied by the original and its copy: {grown}")
    need("could still" in restore.text or "unanswered effects" in restore.text, restore.text)


@case("O96", seconds=60)
def revoked():
    check("revoke")


@case("O96", seconds=60)
def removed():
    check("remove")


@case("O96", seconds=60)
def control():
    check(None)


@case("O96", seconds=30)
def after_the_crew_has_moved_and_a_voter_has_lost_its_disk():
    cluster, _, original, client = serve_through_the_sites_terminal()
    client.stream(20, b"x")
    time.sleep(1)
    crew, source = list(cluster.members(original)), client.source
    emptied, spare = next(it for it in crew if it != source), next(it for it in cluster.hosts if it not in crew)
    cut_off(cluster, [emptied, source, spare])
    wait_for(lambda: any(it.startswith(f"{spare}.") for it in cluster.voters(source) or []), "the new voter", every=0.3)
    time.sleep(3)
    cluster.kill(emptied)
    cluster.empty(emptied)
    near = [OPERATOR, *(FIRST_HOST + it for it in cluster.hosts if it not in (emptied, source, spare))]
    cluster.network.impose([link for it in near for link in ((FIRST_HOST + emptied, it), (it, FIRST_HOST + emptied))], loss=0)
    cut_off(cluster, [source, spare])
    cluster.start(emptied)
    time.sleep(3)
    saved = cluster.directory / "saved"
    cluster.attempt("session", "save", "job", "--out", saved)
    cluster.attempt("session", "close", "job", "--force")
    for host in (source, spare):
        cluster.attempt("cluster", "revoke", "host", host)
    restore = cluster.attempt("session", "restore", "job", "--from", saved)
    need(client.is_served(10), "the original stopped")
    demand("could still" in restore.text, f"the original serves, and the restore says: {restore.text}")
