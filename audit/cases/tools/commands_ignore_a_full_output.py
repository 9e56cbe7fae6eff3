"""A command whose output goes to a full disk must fail: with 1 if it has run to its end, and otherwise with 2."""

import subprocess

from harness import Cluster, apps, case, demand, disks, machine


def redirect(commands, is_full):
    cluster, disk = Cluster(), machine.new_directory("reports")
    cluster.create("job", apps.echo())
    machine.mount(disk, 1)
    if is_full:
        disks.fill(disk)
    for words, status in commands:
        with open(disk / "output", "w") as output:
            command = [machine.statite(), *words, "--cluster", cluster.file]
            done = subprocess.run(command, stdout=output, stderr=subprocess.PIPE, check=False)
        written = (disk / "output").stat().st_size
        demand(
            done.returncode == (0 if written else status),
            f"`{' '.join(words)}` wrote {written} bytes and exited with {done.returncode}: {done.stderr[:200]}",
        )


TOKEN, LIST = (["token", "job"], 2), (["session", "list", "--json"], 1)


@case("H1186")
def token_panics():
    redirect([TOKEN], is_full=True)


@case("H1186")
def list_claims_success():
    redirect([LIST], is_full=True)


@case("H1186")
def control():
    redirect([TOKEN, LIST], is_full=False)
