"""An operator whose version lost follows the commands' advice. That must not undo the change that won."""

import json
import time

from harness import Cluster, case, changes, demand, need, say


def check(at_once):
    cluster = Cluster(4)
    bob = changes.other_operator(cluster, "bob")
    cluster.kill(3)  # Each round of calls now takes 1.5 s, so commands overlap easily.
    sites = lambda: json.loads(cluster.operate("cluster", "show", "--json"))["sites"]
    for attempt in range(12):
        site = f"north{attempt}"
        changes.edit(cluster.file, '"farm"', f'"farm", "{site}"')
        apply = cluster.operate_in_background("cluster", "apply")
        time.sleep(2.3) if at_once else apply.wait()
        say(cluster.attempt("cluster", "revoke", "credential", f"{attempt + 1:032x}", file=bob).text)
        if has_won := apply.wait() == 0 and site in sites():
            pull = cluster.attempt("cluster", "pull", file=bob)
            say(pull.text)
            if "run `statite cluster apply`" in " ".join(pull.text.replace("│", "").split()):
                say(cluster.attempt("cluster", "apply", file=bob).text)
            return demand(site in sites(), f"{site} was applied and in force, and the advised `apply` of an unedited file removed it")
        cluster.attempt("cluster", "apply", file=bob)
        cluster.operate("cluster", "pull", "--force")
    need(False, "the apply never had the higher hash")


@case("O64", seconds=40)
def at_once():
    check(True)


@case("O64")
def control():
    check(False)
