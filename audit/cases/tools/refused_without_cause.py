"""A client must not be refused after one failed turn, one upgrade or one restart of its terminal."""

import time

from harness import Cluster, advisory, apps, case, demand, machine, need, scenarios, sky_of, wait_for


@case("T7", seconds=20, cores=4)
def first_failed_turn():
    """No other host is in range, or fast enough to be hot. The failure costs the source its copy, after 8 s of turns."""
    cluster = Cluster(sky=sky_of([(-10, 100_000), (-100, -10), (-100, -10)]), engines=["cranelift", "pulley", "pulley"])
    _, client = cluster.serve("spin", apps.spinner())
    speed = apps.steps_a_second(client)
    for _ in range(160):
        client.must_be_served(apps.steps(speed / 20))
    began = time.time()
    client.must_be_served(b"", apps.steps(1))
    need(client.failed, "the turn did not fail")
    demand(not client.refusals(began), f"one failed turn left the client refused as {client.refusals(began)}")


@case("T7", seconds=15, cores=3)
def restart_with_a_wrong_clock():
    """By the terminal's new clock, which is an hour fast, only hosts that cannot be reached are overhead."""
    sky = sky_of([(-10, 2000)] * 3 + [(3000, 5000)] * 9)
    cluster = Cluster(12, sky, start=False)
    cluster.start(0, 1, 2, "t0")
    session, _ = cluster.serve("spin", apps.spinner())
    tokens = [cluster.token(session, number) for number in (1, 2, 3)]
    cluster.kill("t0")
    cluster.step_clock("t0", 3600)
    clock = {"LD_PRELOAD": machine.library("stepped_clock"), "CLOCK_FILE": str(cluster.clock_file("t0"))}
    cluster.spawn("t0", "terminal", "--cluster", cluster.file, "--listen", "%s:%d" % cluster.address("t0"), environment=clock)
    wait_for(lambda: machine.is_listening(cluster.address("t0")), "the terminal to start")
    began = time.time()
    clients = [cluster.client(session, number + 1, token=token) for number, token in enumerate(tokens)]
    wait_for(lambda: all(client.served for client in clients), "the clients to be served")
    refusals = [refusal for client in clients for refusal in client.refusals(began)]
    demand(not refusals, f"after a restart of their terminal, clients were refused as {refusals}")


def demand_an_audit_in_time(flags):
    verdict = scenarios.audit(flags)
    demand(not verdict["wrong"], f"the audit found wrong answers: {verdict['wrong']}")
    demand(not verdict["late"], f"the audit found late answers or needless refusals: {verdict['late']}")


@case("T7", seconds=120, cores=5, memory_gib=8)
@advisory("a fault must happen to meet an upgrade, and the machine must be quiet")
def upgrade_of_256_mib():
    demand_an_audit_in_time("--plan disks --seed 85037 --state-mib 256 --sessions 1 --speedup 5 --duration 90 --amid upgrades")


@case("T7", seconds=80, cores=4)
@advisory("it is a race, and the machine must be quiet")
def terminal_with_a_wrong_clock():
    demand_an_audit_in_time("--plan disks --seed 81029 --amid changes clocks --duration 60")
