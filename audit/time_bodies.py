"""Times calls through each SDK, and what they do to inputs:  STATITE=BINARY python3 audit/time_bodies.py rust c js

Three hosts run on this machine. The calling session and a neighbour each get 500 inputs a second, from another process.
"""

import multiprocessing
import os
import sys
import tempfile
import time
from multiprocessing.connection import Connection
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "cases"))

from harness import apps, machine, need, wait
from harness.backends import caller, with_services
from harness.clients import Client


def send_inputs(tokens: list[str], terminal: tuple[str, int], spans: Connection) -> None:
    """For each span that it is sent, answers how long the inputs that were due in it took to be acknowledged."""
    clients = [Client(1, token, terminal) for token in tokens]
    for client in clients:
        client.stream(500, b"telemetry")
    while True:
        start, end = spans.recv()
        time.sleep(0.3)
        spans.send([latencies(client, start, end) for client in clients])


def latencies(client: Client, start: float, end: float) -> str:
    acknowledgements, waits, at, through = iter(client.record.of("acknowledged", since=start)), [], 0.0, 0
    for _, _, _, number, _, _, due in client.record.of("offered", since=start):
        while through < number and due <= end:
            at, _, _, through, _ = next(acknowledgements)
        waits += [1000 * (at - due)] * (due <= end)
    waits.sort()
    return " ".join(f"{waits[int(share * (len(waits) - 1))]:6.1f}" for share in (0.5, 0.99, 1)) if waits else "-"


def measure(language: str) -> None:
    cluster, backend = with_services()
    session, client = cluster.serve("job", caller(language))
    tokens = [cluster.token(each, 1) for each in (session, cluster.serve("neighbour", apps.echo())[0])]
    spans, theirs = multiprocessing.Pipe()
    sender = multiprocessing.Process(target=send_inputs, args=(tokens, cluster.address("t0"), theirs), daemon=True)
    sender.start()
    backend.make_noise(64)
    time.sleep(1)
    steps = {"no calls": [], "200 short calls": ["POST orders /a -"] * 200}
    for mib in (1, 64):
        steps |= {f"{mib} MiB down": [f"GET photos /a?{mib << 20} -"], f"{mib} MiB up": ["PUT photos /a -"]}
    print(f"{language:20} seconds | its inputs' p50, p99 and worst in ms | the neighbour's")
    for name, lines in steps.items():
        start, awaited = time.time(), client.output_count + len(lines)
        client.send(*map(str.encode, lines))
        time.sleep(0 if lines else 2)
        need(wait(lambda awaited=awaited: client.output_count == awaited, 60, 0.002), f"{name} did not end")
        end = time.time()
        spans.send((start, end))
        print(f"{name:20} {end - start:7.3f}", *spans.recv(), sep=" | ", flush=True)
    need(backend.applied[-1].body == backend.noise, "the body came back with other bytes")
    sender.kill()
    cluster.kill(*cluster.processes)


if __name__ == "__main__":
    os.environ.setdefault("STATITE", str(machine.PROJECT / "target/release/statite"))
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        machine.enter(Path(directory))
        try:
            for each in sys.argv[1:]:
                measure(each)
        finally:
            for program in machine.programs:
                program.kill()
