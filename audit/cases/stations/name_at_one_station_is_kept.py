"""A name that an interrupted `create` or `restore` left is taken over after 5 s, also if it had reached only one station."""

import signal
import time

from harness import Cluster, apps, case, demand, machine, need, say, wait, wait_for


def interrupt_at(slow_station, is_restore=False):
    """SIGTERM comes while the command waits for this station to sync the name. Nothing else is killed."""
    cluster = Cluster(start=False)
    stations, saved, name = cluster.stations, cluster.directory / "saved", "turbine-7"
    stations.environment["LD_PRELOAD"] = machine.library("hung_disk")
    cluster.start(*cluster.hosts, "t0")
    cluster.serve("earlier", apps.notes())[1].must_be_answered(apps.note("one"))
    if is_restore:
        cluster.operate("session", "close", "earlier", "--save", saved)
        wait_for(lambda: not cluster.sessions(), "the original to be deleted", 0.5)
        time.sleep(2)
    command = ["session", "restore", name, "--from", saved] if is_restore else ["session", "create", name, "--app", apps.notes()]
    has_name = lambda station: any(name.encode() in it.read_bytes() for it in stations.data(station).glob("*.records"))
    (twin := stations.file(slow_station, "data.hung")).touch()
    first = cluster.operate_in_background(*command)
    need(wait(lambda: has_name(slow_station), 20, 0.005), "the name was not written")
    first.send_signal(signal.SIGTERM)
    first.wait()
    twin.unlink()
    time.sleep(6)

    attempts = []
    succeeded = wait(lambda: attempts.append(cluster.attempt(*command)) or attempts[-1].status == 0, 15, 2)
    say(cluster.attempt("status").output)
    say(cluster.attempt("session", "show", name).text)
    demand(succeeded, f"{len(attempts)} repeats were refused: {attempts[-1].text}")


@case("O1101", seconds=35)
def of_a_creation():
    interrupt_at("farm/1")


@case("O1101", seconds=50)
def of_a_restore():
    interrupt_at("farm/1", is_restore=True)


@case("O1101", seconds=25)
def control():
    interrupt_at("farm/2")
