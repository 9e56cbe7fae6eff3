"""A restore must land over its original's site, even if the operator's cluster file is a version behind.

Another operator has inserted a site, so the sites' numbers differ between the two versions.
"""

import json

from harness import Cluster, apps, case, changes, demand, sky_of


@case("O9")
def with_an_older_file():
    cluster = Cluster(sky=sky_of([(-10, 100_000)] * 3, sites=["north", "south"]))
    _, client = cluster.serve("turbine", apps.probe(), "--site", "south")
    client.must_be_served(*[b"note"] * 10)
    older, saved = changes.other_operator(cluster, "older"), cluster.directory / "saved"
    changes.edit(cluster.file, 'sites = ["north", "south"]', 'sites = ["east", "north", "south"]')
    cluster.operate("cluster", "apply")

    cluster.operate("session", "save", "turbine", "--out", saved, file=older)
    cluster.operate("session", "close", "turbine", file=older)
    restore = cluster.attempt("session", "restore", "turbine", "--from", saved, "--json", file=older)
    if restore.status:
        return f"the restore was refused: {restore.text}"
    reported = json.loads(restore.output)
    site = cluster.show(reported["id"])["site"]
    demand(
        site == "south",
        f"a session of `south` was reported as restored at `{reported['site']}`, and the hosts run it over `{site}`",
    )
