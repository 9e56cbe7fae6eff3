"""A station's metrics follow what its headset sees: inputs, a move, and a crew that has died."""

from harness import Cluster, apps, case, demand, wait, wait_for

STATION = "farm/1"


@case("tools", seconds=25)
def they_follow_a_headset() -> None:
    cluster = Cluster(start=False)
    address = (cluster.ground_ip, 9400)
    cluster.stations.flags[STATION] = ["--metrics", "{}:{}".format(*address)]
    of_host = cluster.metrics_address
    cluster.metrics_address = lambda name: address if name == STATION else of_host(name)
    cluster.start(*cluster.hosts)
    cluster.create("job", apps.echo())
    cluster.wait_until_whole("job")

    def shows(name: str, least: float, most: float = float("inf")) -> None:
        read = lambda: cluster.metric(STATION, f"statite_{name}{{")
        demand(wait(lambda: least <= read() <= most, 15, 0.2), f"{name} is {read()}, and not from {least} to {most}")

    client = cluster.client("job", terminal=STATION)
    client.stream(50)
    wait_for(lambda: client.acknowledged > 100, "inputs to be acknowledged")
    shows("session_headsets", 1, 1)
    shows("site_hosts_connected", 3, 3)
    cluster.operate("session", "move", "job", "--to", (client.source + 1) % 3)
    shows("site_pause_seconds_count", 1)
    client.stream(0)
    wait_for(lambda: client.acknowledged == client.offered, "the last inputs")
    shows("session_inputs_total", client.acknowledged, client.acknowledged)
    shows("session_silence_seconds", 0, 2)

    cluster.kill(*cluster.hosts)
    client.send(b"unanswered")
    shows("session_wait_seconds", 3)
    shows("session_silence_seconds", 3)
