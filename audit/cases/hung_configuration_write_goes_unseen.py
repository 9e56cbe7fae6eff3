"""A host must drain once a call to its base disk has waited for 10 s, and `/health` must name that disk.

Here the call that hangs is the sync of a new version of the configuration.
"""

import subprocess

from harness import Cluster, apps, case, changes, demand, expected_to_fail, machine, say, wait, wait_for

WITHIN_S = 20


def hang(first_use):
    library = machine.new_directory("hung") / "hung.so"
    source = (machine.FILES / "hung_disk.c").read_text() + "int fsync(int file) { return fdatasync(file); }\n"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=source, text=True, check=True)
    cluster = Cluster(4, start=False)
    cluster.environment["LD_PRELOAD"] = str(library)
    cluster.start(*cluster.hosts, "t0")
    # There is no session, so no base is written, which would show the hang.
    victim = 3
    wait_for((cluster.data(victim) / "bases/agreed-time").exists, "the host to settle")
    twin = cluster.data(victim) / "bases.hung"
    twin.touch()
    cluster.operate_in_background(*first_use)
    wait_for(lambda: twin.stat().st_size, "a sync to hang")

    is_named = wait(lambda: "disk" in cluster.page(victim, "health")[1], WITHIN_S, 0.5)
    health = cluster.page(victim, "health")
    if not is_named:
        say("the next revocation:", cluster.attempt("cluster", "revoke", "credential", "2" * 32).text)
        say("versions:", changes.versions(cluster), "health:", cluster.page(victim, "health"))
    demand(is_named, f"a sync has hung for {WITHIN_S} s, and /health says {health}")


@case("T1185", seconds=40)
@expected_to_fail("a sync has hung")
def at_a_revocation():
    hang(["cluster", "revoke", "credential", "1" * 32])


@case("T1185", seconds=20)
def control():
    hang(["deploy", apps.echo()])
