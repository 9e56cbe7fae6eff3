"""Two commands must not both succeed in creating a session of one name."""

from harness import Cluster, apps, case, demand


@case("O45")
def at_once():
    cluster, app = Cluster(), apps.probe()
    for name in "abc":
        commands = [cluster.operate_in_background("session", "create", name, "--app", app) for _ in range(2)]
        demand(any([command.wait() for command in commands]), f"both succeeded: {cluster.log('operator')}")
