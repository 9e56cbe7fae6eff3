"""Two hosts of a crew are cut off with the site's terminal, and serve on. No restore without a flag may succeed beside them.

The operator would stop them through the stations. So those are cut off with them, but for the last case. The stations then
return to the operator on empty disks, so that only the hosts can say whether the original could still run.
"""

import json
import re
import shutil
import time

from forwarder import FIRST_HOST, FIRST_TERMINAL, OPERATOR
from harness import Cluster, Service, apps, case, demand, need, say, wait_for


def serve_through_the_sites_terminal(are_stations_cut_off=True):
    cluster = Cluster(5, keys="file_pool_mib = 8", has_network=True, terminals=2, start=False)
    # No cut reaches the address after the terminal's.
    address = f"127.{cluster.net}.0.{FIRST_TERMINAL + (not are_stations_cut_off)}"
    cluster.stations.flags = {name: ["--bind", address] for name in cluster.stations.names}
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


def expel(cluster, step, hosts):
    for host in hosts:
        if step == "revoke":
            say(cluster.attempt("cluster", "revoke", "host", host).text)
        if step == "remove":
            cluster.file.write_text(re.sub(rf"\[\[book.hosts\]\]\nhost = {host}\n(?:[a-z].*\n)*", "", cluster.file.read_text()))
            say(cluster.attempt("cluster", "apply", "--force").text)


def must_not_restore_through_emptied_stations(cluster):
    cluster.stations.flags = {}
    cluster.stations.forget()
    restore = cluster.attempt("session", "restore", "job", "--from", cluster.directory / "saved", "--accept-doubtful-effects")
    demand(restore.status and "could still" in restore.text, f"the original could run, and the restore says: {restore.text}")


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
    run("session", "save", "job", "--out", saved, "--unrecorded")
    run("session", "close", "job", "--force")
    expel(cluster, step, far)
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
    need("does not answer" in restore.text, restore.text)
    must_not_restore_through_emptied_stations(cluster)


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
    cluster.attempt("session", "save", "job", "--out", saved, "--unrecorded")
    cluster.attempt("session", "close", "job", "--force")
    for host in (source, spare):
        cluster.attempt("cluster", "revoke", "host", host)
    restore = cluster.attempt("session", "restore", "job", "--from", saved)
    need(client.is_served(10), "the original stopped")
    demand("does not answer" in restore.text, f"the original serves, and the restore says: {restore.text}")
    must_not_restore_through_emptied_stations(cluster)


def restore_after_the_crew_has_left_every_last_voter(step, has_old_disk=False):
    """One voter hears nothing of two changes of crew, and the other two return with empty disks, or one with an old one."""
    cluster, _, original, client = serve_through_the_sites_terminal()
    client.stream(20, b"x")
    client.must_be_served()
    saved = cluster.directory / "saved"
    cluster.operate("session", "save", "job", "--out", saved)
    crew, source = list(cluster.members(original)), client.source
    emptied = [next(it for it in crew if it != source), source]
    far = [it for it in cluster.hosts if it not in crew]
    if has_old_disk:
        cluster.freeze(emptied[0])
        shutil.copytree(cluster.data(emptied[0]), cluster.directory / "old")
        cluster.thaw(emptied[0])
    cut_off(cluster, emptied + far)
    far_voters = lambda: sum(any(it.startswith(f"{host}.") for it in cluster.voters(source) or []) for host in far)
    for count, host in enumerate(emptied, 1):
        wait_for(lambda: far_voters() >= count, "the new voter", every=0.3)
        time.sleep(3)
        cluster.kill(host)
        cluster.empty(host)
    if has_old_disk:
        shutil.copytree(cluster.directory / "old", cluster.data(emptied[0]))
    near = [OPERATOR, *(FIRST_HOST + it for it in crew)]
    cluster.network.impose([(one, other) for one in near for other in near if one != other], loss=0)
    cut_off(cluster, far)
    cluster.start(*emptied)
    cluster.attempt("session", "close", "job", "--force")
    expel(cluster, step, far)
    restore = cluster.attempt("session", "restore", "job", "--from", saved)
    need(client.is_served(10), "the original stopped")
    demand(restore.status != 0, "the original serves, and the restore succeeded")
    need("does not answer" in restore.text, restore.text)
    must_not_restore_through_emptied_stations(cluster)


@case("O96", seconds=40)
def after_the_crew_has_moved_to_revoked_hosts():
    restore_after_the_crew_has_left_every_last_voter("revoke")


@case("O96", seconds=40)
def after_the_crew_has_moved_to_removed_hosts():
    restore_after_the_crew_has_left_every_last_voter("remove")


@case("O96", seconds=40)
def after_the_crew_has_moved_and_a_voter_has_an_old_disk():
    restore_after_the_crew_has_left_every_last_voter("revoke", has_old_disk=True)


@case("O96", seconds=35)
def stations_stop_the_original_before_a_restore_succeeds():
    cluster, service, original, client = serve_through_the_sites_terminal(are_stations_cut_off=False)
    client.stream(20, b"E")
    client.must_be_served()
    cut_off(cluster, [client.source, next(host for host in cluster.members(original) if host != client.source)])
    saved = cluster.directory / "saved"
    cluster.operate("session", "save", "job", "--out", saved)
    need(client.is_served(10), "the original stopped by itself")
    need(json.loads(cluster.attempt("session", "close", "job", "--force", "--json").output)["closed"], "it is not closed")
    time.sleep(0.5)
    before = client.acknowledged, service.applied(original)
    cluster.operate("session", "restore", "job", "--from", saved, "--accept-doubtful-effects")
    cluster.client("job", terminal="t1").must_be_served()
    demand((client.acknowledged, service.applied(original)) == before, "the original ran on after its close")
