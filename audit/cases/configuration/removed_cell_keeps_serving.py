"""No command reaches a cell that was removed by force. So its sessions must be kept and refuse their clients, until it is back."""

import re
import shutil
import time

from harness import Cluster, Service, apps, case, changes, demand, wait, wait_for


def take_cell_out_of_the_file(cluster):
    entries = re.findall(r"\[\[book\.hosts\]\]\nhost = \d+\ncell = 1\n(?:\w.*\n)*", cluster.file.read_text())
    for each in entries:
        changes.edit(cluster.file, each, "")
    return entries


def remove_cell(cluster):
    """Returns a function that puts it back."""
    entries = take_cell_out_of_the_file(cluster)
    cluster.operate("cluster", "apply", "--force")

    def put_back():
        cluster.file.write_text("\n".join([cluster.file.read_text(), *entries]))
        cluster.operate("cluster", "apply")

    return put_back


@case("H30", seconds=20)
def with_a_client_that_was_connected():
    cluster = Cluster()
    changes.add_cell(cluster)
    _, client = cluster.serve("turbine", apps.probe(), "--cell", 1)
    client.stream(20, b"note")
    put_back = remove_cell(cluster)
    demand(wait(client.refusals, 20), f"a session is served while `session list` has {cluster.sessions()}: {client}")

    put_back()
    demand(client.is_served(60), f"the session did not carry on once its cell was back: {client}")


@case("H36", seconds=15)
def with_effects_to_send():
    cluster = Cluster()
    changes.add_cell(cluster)
    service = Service(cluster)
    service.available = False
    session, client = cluster.serve("turbine", apps.probe(service.url), "--cell", 1)
    client.must_be_served(b"E", b"E")
    put_back = remove_cell(cluster)
    wait_for(lambda: all("cell has been removed" in cluster.log(f"{host}.1") for host in cluster.hosts), "the removal")
    # By now a call that had been decided on has been made, or its lease has ended.
    time.sleep(1)
    service.available = True
    demand(not wait(lambda: service.applied(session) == 2, 3), "a session that no command can see or stop calls its service")
    put_back()
    demand(wait(lambda: service.applied(session) == 2, 60), "its effects were not sent once its cell was back")


@case("O113", seconds=15)
def with_its_processes_stopped_meanwhile():
    cluster = Cluster()
    changes.add_cell(cluster)
    _, client = cluster.serve("turbine", apps.probe(), "--cell", 1)
    client.must_be_served(b"x")
    put_back, names = remove_cell(cluster), [f"{host}.1" for host in cluster.hosts]
    wait_for(lambda: "version=3" in cluster.log("t0"), "the terminal to hear of the removal")
    cluster.kill(*names)
    put_back()
    for name in names:
        shutil.copy(cluster.file, cluster.directory / f"etc-{name}")
    cluster.start(*names)
    demand(client.is_served(60), f"the cell is back, and its client is not served: {client}")


@case("O1080", seconds=15)
def is_not_said_to_have_lost_its_data():
    cluster = Cluster()
    changes.add_cell(cluster)
    cluster.serve("turbine", apps.probe(), "--cell", 1)
    remove_cell(cluster)
    listed = [(it["state"], it["waits_for"]) for it in cluster.sessions()]
    demand([state for state, _ in listed] == ["stranded"], f"three disks have the session, and it is listed as {listed}")
