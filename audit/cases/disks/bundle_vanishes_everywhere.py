"""Running hosts that have all lost an app's bundle must write it back, since they have it in memory.

A note is acknowledged once they have had time to notice, and the power is cut.
"""

from harness import Cluster, apps, case, demand, wait

NOTICED_WITHIN_S = 30


@case("R53", seconds=20)
def before_a_power_cut():
    cluster = Cluster()
    _, writer = cluster.serve("notes", apps.notes())
    bundles = lambda: list(cluster.directory.glob("data/*/bases/*.bundle"))
    for path in bundles():
        path.unlink()
    wait(lambda: len(bundles()) == 3, NOTICED_WITHIN_S)
    writer.must_be_answered(apps.note("a note"))
    cluster.restart(*cluster.hosts)
    answer = writer.answer_to(30, apps.read_note(1))
    demand(answer and apps.note_text(answer) == "a note", f"the acknowledged note is gone: {writer}")
