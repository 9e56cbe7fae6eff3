"""`cluster apply` must refuse to remove a site that is in use, even if the operator has also raised the file's version."""

from harness import Cluster, apps, case, changes, demand, need, say, sky_of


@case("O10")
def with_a_raised_version():
    cluster = Cluster(sky=sky_of([(-10, 100_000)] * 3, sites=["north", "south"]))
    _, client = cluster.serve("turbine", apps.probe(), "--site", "south")
    client.must_be_served(*[b"note"] * 10)
    edited = changes.other_operator(cluster, "editor")
    changes.edit(edited, 'sites = ["north", "south"]', 'sites = ["north"]')
    need(
        cluster.attempt("cluster", "apply", file=edited).status != 0,
        "the change was not refused under the same version",
    )

    changes.edit(edited, "version = 1\n", "version = 2\n")
    say("diff:", cluster.attempt("cluster", "diff", file=edited).text)
    apply = cluster.attempt("cluster", "apply", file=edited)
    demand(apply.status != 0, f"without --force, apply removed a site that is in use: {apply.text}")
    return apply.text
