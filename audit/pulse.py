#!/usr/bin/env python3
"""Dates the faults of an audit on several machines, by the gaps in packets that each host's machine sends.

    pulse.py send GROUND_IP PEER_IP...          # beside each host, and started again with it
    pulse.py listen OUT/faults-outside.jsonl SECONDS    # beside the load

A machine that hears none of its peers stops sending to the ground too, so a partition among hosts also shows.
"""

import json
import select
import socket
import sys
import time

PORT, EVERY_S, ALONE_AFTER_S, GAP_S, APART_S = 7190, 0.01, 0.1, 0.4, 3


def open_socket():
    made = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    made.bind(("0.0.0.0", PORT))
    return made


def send(ground, *peers):
    wire, heard_at = open_socket(), 0
    while True:
        while select.select([wire], [], [], 0)[0]:
            wire.recv(16)
            heard_at = time.monotonic()
        for address in [*peers] + [ground] * (time.monotonic() - heard_at < ALONE_AFTER_S):
            wire.sendto(b".", (address, PORT))
        time.sleep(EVERY_S)


def as_faults(gaps):
    """`gaps` are (start, end, machine). One that comes near another is not a single fault."""
    for gap in sorted(gaps):
        start, end, machine = gap
        is_alone = not any(other != gap and other[0] < end + APART_S and start < other[1] + APART_S for other in gaps)
        yield [start, "fault", "single" if is_alone else "multiple", f"{machine} is silent"]
        yield [end, "healed"]


def listen(path, seconds):
    wire, until, heard_at, gaps = open_socket(), time.time() + float(seconds), {}, []
    while time.time() < until:
        if select.select([wire], [], [], 1)[0]:
            machine, now = wire.recvfrom(16)[1][0], time.time()
            if now - heard_at.get(machine, now) > GAP_S:
                gaps.append((heard_at[machine], now, machine))
            heard_at[machine] = now
    gaps += [(at, until, machine) for machine, at in heard_at.items() if until - at > GAP_S]
    with open(path, "w") as file:
        file.writelines(json.dumps(event) + "\n" for event in as_faults(gaps))


if __name__ == "__main__":
    {"send": send, "listen": listen}[sys.argv[1]](*sys.argv[2:])
