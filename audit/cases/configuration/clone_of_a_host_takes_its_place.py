"""`status` and `/health` should show a host that no longer gets its sessions' entries. Stations have `duplicated` for this.

Trigger: a machine is cloned, so a second process has a host's credential at an address that the cluster file lacks.
Its connections must not replace the listed host's.
"""

import time

from harness import Cluster, apps, case, demand, machine, say, wait


def start_clone(cluster, host):
    text = (cluster.directory / f"host-{host}.toml").read_text().replace(f"data/{host}/", "data/clone/")
    (cluster.directory / "clone.toml").write_text(text.replace(cluster.address(host)[0], f"127.{cluster.net}.0.77"))
    machine.spawn([machine.statite(), "host", cluster.directory / "clone.toml"], cluster.directory / "clone.log")


def beside(has_clone):
    cluster = Cluster()
    session, client = cluster.serve("notes", apps.notes())
    client.stream(50, apps.note("a"))
    host = (client.source + 1) % 3
    # A host that dials within a second of a connection is taken to have dialled at the same time.
    time.sleep(3)
    if has_clone:
        start_clone(cluster, host)
    time.sleep(15)
    client.stream(0)
    client.must_be_served(apps.note("b"))
    time.sleep(1)
    members = cluster.members(session)
    say(members)
    behind = max(each["committed"] for each in members.values()) - members[host]["committed"]
    is_called_well = cluster.attempt("status").status == 0 and cluster.page(host, "health")[0] == 200
    told = f"the listed host is {behind} entries behind, and is shown as a healthy {members[host]['role']}"
    demand(behind < 50 or not is_called_well, told)
    if has_clone:
        demand("other hosts refuse this one" in (cluster.directory / "clone.log").read_text(), "the clone does not say why")


@case("O1803", seconds=25)
def with_a_clone():
    beside(has_clone=True)


@case("O1803", seconds=25)
def control():
    beside(has_clone=False)


@case("O1803", seconds=25)
def while_the_listed_host_is_out_of_reach():
    """Its peers cannot tell that it is only frozen. Were the clone let in, one host would have two disks that vote."""
    cluster = Cluster()
    session, client = cluster.serve("notes", apps.notes())
    host = (client.source + 1) % 3
    cluster.freeze(host)
    start_clone(cluster, host)
    client.stream(50, apps.note("a"))
    is_refused = wait(lambda: "other hosts refuse this one" in (cluster.directory / "clone.log").read_text(), 15)
    demand(is_refused, "the clone was taken for the host")
    demand(not list((cluster.directory / "data/clone").rglob("*.base")), "the clone was given the session")
    client.stream(0)
    cluster.thaw(host)
    client.must_be_served(apps.note("b"))
    demand(wait(lambda: host in cluster.with_a_base(session), 30, 0.3), "the listed host does not get its place back")
