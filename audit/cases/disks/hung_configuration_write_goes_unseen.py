"""A host must drain once a call to its base disk has waited for 10 s, and `/health` must name that disk.

Here the call that hangs is the sync of a new version of the configuration.
"""

import subprocess

from harness import Cluster, apps, case, changes, demand, machine, say, wait, wait_for

WITHIN_S = 20


def cluster_whose_syncs_can_hang():
    library = machine.new_directory("hung") / "hung.so"
    source = (machine.FILES / "hung_disk.c").read_text() + "int fsync(int file) { return fdatasync(file); }\n"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=source, text=True, check=True)
    cluster = Cluster(4, start=False)
    cluster.environment["LD_PRELOAD"] = str(library)
    cluster.start(*cluster.hosts, "t0")
    return cluster


def hang(first_use, directory="bases"):
    cluster = cluster_whose_syncs_can_hang()
    # There is no session, so no base is written, which would show the hang.
    victim = 3
    wait_for((cluster.data(victim) / "bases/agreed-time").exists, "the host to settle")
    twin = cluster.data(victim) / f"{directory}.hung"
    twin.touch()
    cluster.operate_in_background(*first_use)
    wait_for(lambda: twin.stat().st_size, "a sync to hang")

    is_named = wait(lambda: "disk" in cluster.page(victim, "health")[1], WITHIN_S, 0.5)
    health = cluster.page(victim, "health")
    if not is_named:
        say("the next revocation:", cluster.attempt("cluster", "revoke", "credential", "2" * 32).text)
        say("versions:", changes.versions(cluster), "health:", cluster.page(victim, "health"))
    demand(is_named, f"a sync has hung for {WITHIN_S} s, and /health says {health}")
    demand(directory in health[1], f"/health names the wrong disk: {health}")
    return cluster, twin


def revoke_twice(directory):
    cluster, twin = hang(["cluster", "revoke", "credential", "1" * 32], directory)
    cluster.operate("cluster", "revoke", "credential", "2" * 32)
    demand(wait(lambda: changes.versions(cluster) == [3] * 4, 10, 0.2), "the host takes no further revocation")
    twin.unlink()
    stored = twin.with_suffix("") / "configuration"
    demand(wait(lambda: stored.exists() and b"2" * 32 in stored.read_bytes(), 10), "the disk is well, and lacks the revocation")
    demand(wait(lambda: cluster.page(3, "health")[0] == 200, 10, 0.2), "the disk is well, and /health still fails")


@case("T1185", seconds=40)
def at_a_revocation():
    revoke_twice("bases")


@case("T1185", seconds=40)
def in_the_log_directory():
    revoke_twice("log")


@case("T1185", seconds=20)
def control():
    hang(["deploy", apps.echo()])
