"""`apply` without --force and `session create` must not both succeed if that strands the session."""

import time

from harness import Cluster, apps, case, changes, demand, say, still_sky


def check(overlaps):
    """One host is down, so `apply` takes seconds between its check and its change."""
    cluster, app = Cluster(6, still_sky(6, sites=("farm", "spare"))), apps.probe()
    other = changes.other_operator(cluster, "other")
    cluster.kill(5)
    changes.edit(other, ', "spare"', "")
    creating = []
    for number in range(8):
        if number == 7 and overlaps:
            applying = cluster.operate_in_background("cluster", "apply", file=other)
        creating.append(cluster.operate_in_background("session", "create", f"job{number}", "--site", "spare", "--app", app))
        time.sleep(0.25)
    made = [number for number, it in enumerate(creating) if it.wait() == 0]
    if not overlaps:
        applying = cluster.operate_in_background("cluster", "apply", file=other)
    say(made, applying.wait(), cluster.log("operator"))
    demand(not made or applying.wait(), f"both succeeded: {[(it, cluster.state(f'job{it}')) for it in made]}")


@case("O145")
def while_a_host_is_down():
    check(True)


@case("O145")
def control():
    check(False)


def create_after_the_survey(cluster, text, *flags):
    app = apps.probe()
    status = changes.apply_held_up(cluster, cluster.file, text, lambda: cluster.create("job", app, *flags))
    demand(status == 2 and "session job" in cluster.log("operator"), f"both succeeded: {cluster.log('operator')}")
    later = cluster.attempt("session", "create", "later", "--app", app, *flags)
    demand(later.status == 0, f"the refused change keeps sessions from being created: {later.text}")


@case("O145")
def just_after_the_survey():
    cluster = Cluster(3, still_sky(3, sites=("farm", "spare")))
    create_after_the_survey(cluster, cluster.file.read_text().replace(', "spare"', "", 1), "--site", "spare")


@case("O145")
def in_a_cell_that_is_being_removed():
    cluster = Cluster()
    text = cluster.file.read_text()
    changes.add_cell(cluster)
    create_after_the_survey(cluster, text[text.index("version = 1") :].replace("version = 1", "version = 2"), "--cell", 1)
