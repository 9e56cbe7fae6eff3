"""A headset's WebSocket carries its token unencrypted. So it may be offered beyond loopback only if the operator says so."""

from harness import Cluster, case, demand, machine, need, wait_for


def listen_everywhere(command):
    need(machine.has_namespace("net"), "it would listen on the machine's real network")
    cluster, address = Cluster(start=False), ("127.0.0.1", 7300)
    credential = [cluster.stations.file("farm/1", "credential")] * (command == "station")
    words = [machine.statite(), command, *credential, "--cluster", cluster.file, "--listen"]
    for number, everywhere in enumerate(["0.0.0.0:7300", "[::]:7300"]):
        log = cluster.directory / f"refused-{number}.log"
        process = machine.spawn([*words, everywhere], log)
        wait_for(lambda: process.poll() is not None or machine.is_listening(address), "its start")
        demand(process.poll() is not None, f"it listens unencrypted on {everywhere}")
        demand(process.poll() == 2 and "--allow-unencrypted" in log.read_text(), f"it said: {log.read_text()}")
    demand(not cluster.stations.data("farm/1").exists(), "the refused station made its directory")

    process = machine.spawn([*words, "0.0.0.0:7300", "--allow-unencrypted"], cluster.directory / "allowed.log")
    wait_for(lambda: process.poll() is not None or machine.is_listening(address), "its start")
    demand(process.poll() is None, "it does not listen although the operator has allowed it")


@case("X7")
def a_terminal():
    listen_everywhere("terminal")


@case("X7")
def a_station():
    listen_everywhere("station")
