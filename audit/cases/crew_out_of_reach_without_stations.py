"""Without stations, a session whose crew the sky has taken out of reach must keep its name."""

import re

from harness import Cluster, apps, case, demand, expected_to_fail, wait_for


@case("O150", seconds=15)
@expected_to_fail("a second session took the name")
def its_name_is_kept():
    """The crew sets by a change of the sky, so that nothing has to be done by a certain time."""
    cluster = Cluster(7, stations=0, start=False)
    crew, others = cluster.hosts[:3], cluster.hosts[3:]
    cluster.start(*crew)
    cluster.create("turbine-7", apps.echo(), "--name-is-unused")
    cluster.kill(*crew)
    cluster.start(*others)
    text = re.sub(r"(host = [012])\nrise_s = .*\nset_s = .*", r"\1\nrise_s = -2000\nset_s = -1000", cluster.file.read_text())
    cluster.file.write_text(text)
    wait_for(lambda: not cluster.attempt("cluster", "apply", "--force").status, "the change to be confirmed")
    created = cluster.attempt("session", "create", "turbine-7", "--app", apps.echo())
    demand(created.status, "a second session took the name")
    return created.text
