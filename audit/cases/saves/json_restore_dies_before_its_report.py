"""An older save is restored with `--json`, and the report never arrives. The operator must have been told what the copy lacks."""

import subprocess

from harness import Cluster, apps, case, demand, machine, need


def restore(*flags):
    cluster = Cluster()
    session, client = cluster.serve("job", apps.notes())
    cluster.operate("session", "save", session, "--out", cluster.directory / "older")
    client.must_be_served(apps.note("one"), apps.note("two"))
    cluster.operate("session", "close", session, "--save", cluster.directory / "newer")
    words = ["session", "restore", "job", "--from", cluster.directory / "older", "--cluster", cluster.file, *flags]
    with open("/dev/full", "w") as lost:
        told = subprocess.run([machine.statite(), *words], stdout=lost, stderr=subprocess.PIPE, text=True, check=False).stderr
    need(apps.note_count(cluster.client("job").must_be_answered(b"hello")) == 0, "the copy lacks nothing")
    demand("acknowledged 2 inputs" in told, f"the copy serves without two inputs, and the operator was told only: {told}")


@case("O1609")
def with_json():
    restore("--json")


@case("O1609")
def control():
    restore()
