"""A save with one flipped bit in turns.log must be refused, and never restored with a note that nobody wrote."""

import json

from harness import Cluster, apps, case, demand, disks, machine, need, say

NOTE = "blade 2: crack 10 mm"


@case("O3")
def in_an_input():
    cluster = Cluster()
    _, client = cluster.serve("original", apps.notes())
    client.must_be_answered(*(apps.note(f"bolt {number}: torque 300 Nm") for number in range(1, 1001)))
    need(
        apps.note_text(client.must_be_answered(apps.read_note(7))) == "bolt 7: torque 300 Nm",
        "a note did not read back",
    )
    client.must_be_answered(apps.note(NOTE), *[apps.note("later")] * 1000)
    save = cluster.directory / "save"
    cluster.operate("session", "save", "original", "--out", save)
    cluster.operate("session", "close", "original", "--force")

    disks.flip_a_bit([save / "turns.log"], b"crack 10 mm", len("crack "))
    say("replay:", machine.attempt("replay", save).text)
    restore = cluster.attempt("session", "restore", "copy", "--from", save, "--json")
    if restore.status:
        return f"the damaged save was refused: {restore.text}"
    read = apps.note_text(cluster.client(json.loads(restore.output)["id"]).must_be_answered(apps.read_note(1001)))
    demand(read == NOTE, f"the acknowledged note was `{NOTE}`, and the restored session answers `{read}`")
