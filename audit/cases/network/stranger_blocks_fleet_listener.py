"""A caller without a fleet's secret must not keep its machines from finding each other.

A stranger opens connections to the first machine, and sends a byte on each every 3 s. The second machine then calls. It
is given another duration on purpose, so that being heard ends both at once, before any host starts.
"""

import contextlib
import socket
import time

from harness import case, demand, machine, need, wait, wait_for


def start_lab(home, ip, number, duration):
    scenario = home / f"{number}.toml"
    scenario.write_text(
        f'duration = "{duration}"\n[sky]\nsites = ["north"]\ntrain = {{ hosts = 4 }}\n'
        "[load]\nstate_mib = 8\n[[sessions]]\ncount = 1\n"
    )
    words = ["run", scenario, "--machines", f"{ip}:7420,{ip}:7423", "--machine", number, "--out", home / f"out-{number}"]
    return machine.spawn([machine.statite(), *words], home / f"{number}.log", {"STATITE_FLEET_SECRET": "ab" * 32})


def send_on_each(connections, data):
    for connection in connections:
        with contextlib.suppress(OSError):
            connection.send(data)


def check(connections):
    home, ip = machine.new_directory("fleet"), f"127.{machine.claim_net()}.0.1"
    first = start_lab(home, ip, 0, "20s")
    wait_for(lambda: first.poll() is not None or machine.is_listening((ip, 7420)), "the first machine to listen")
    need(first.poll() is None, (home / "0.log").read_text())
    time.sleep(0.5)
    held = []
    for _ in range(connections):
        held.append(socket.create_connection((ip, 7420), 30))
        time.sleep(0.005)
    send_on_each(held, b"\xff\xff")
    time.sleep(1)

    second, deadline = start_lab(home, ip, 1, "21s"), time.time() + 45
    while first.poll() is None and time.time() < deadline:
        send_on_each(held, b"x")
        wait(lambda: first.poll() is not None, 3)
    is_heard = "admit machine 1" in (home / "0.log").read_text()
    need(is_heard or second.poll() is None or first.poll() is not None, (home / "1.log").read_text())
    demand(is_heard, "the second machine was not heard in 45 s")


@case("S10", seconds=50, cores=1)
def with_256_slow_connections():
    check(256)


@case("S10", cores=1)
def control():
    check(0)
