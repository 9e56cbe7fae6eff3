"""A module that makes a compiler panic must not take down the hosts that compile it, or their other sessions.

It is valid, has 340 KB, and is an empty handler with 70,000 immutable globals. Cranelift panics on it.
"""

from harness import Cluster, apps, case, demand, wait

GLOBALS, GLOBAL_SECTION = 70_000, 6
FUNCTION_REFERENCE = b"\x70\0\xd2\0\x0b"


def struck_hosts(cluster):
    """A panic aborts a release build. A debug build unwinds, so there a panic on a host's own thread stands for that."""
    return [host for host in cluster.hosts if not cluster.is_running(host) or cluster.has_panicked(host)]


def check(*command):
    cluster = Cluster(engines=["cranelift", "winch", "pulley"])
    cluster.may_crash = True
    _, client = cluster.serve("healthy", apps.echo())
    client.must_be_served()
    poison = apps.with_one_handler(b"\0\x0b", {GLOBAL_SECTION: (GLOBALS, FUNCTION_REFERENCE * GLOBALS)})
    if (deploy := cluster.attempt("deploy", poison)).status:
        return f"the module is refused when it is deployed: {deploy.text}"

    cluster.operate_in_background("session", *command, "--app", poison)
    wait(lambda: len(struck_hosts(cluster)) == 3, 20, every=0.2)
    struck = struck_hosts(cluster)
    demand(
        not struck,
        f"compiling the module brought down hosts {struck}. The healthy session is served: {client.is_served(5)}",
    )


@case("H1", seconds=25)
def create():
    return check("create", "poison")


@case("H1", seconds=25)
def upgrade():
    return check("upgrade", "healthy")
