"""The network of a one-machine audit: it cuts, drops, repeats, reorders and holds UDP packets.

Party N listens on 127.NET.0.N and is known to the others as 127.NET.1.N. This process owns the
second set of addresses, so nothing gets round it. Hosts are parties 1 up, terminals 101 up, and stations 111 up.
Operators call from 127.0.0.1, and reach every host at all times.
"""

import contextlib
import fcntl
import heapq
import itertools
import multiprocessing
import os
import random
import selectors
import socket
import struct
import time

from deployment import in_range

FIRST_HOST, FIRST_TERMINAL, SITE_FORWARDER, FIRST_STATION, OPERATOR = 1, 101, 110, 111, 120
GROUND = [FIRST_TERMINAL, FIRST_TERMINAL + 1, FIRST_STATION, FIRST_STATION + 1]
LIVE, BULK, PARTIES = 0, 1, 128
SIOCGSTAMP, BEHIND_S, LONGEST_RUN_S = 0x8906, 0.1, 3600


class Forwarder:
    def __init__(self, net, port, windows, seed, delays):
        self.rules, rules = multiprocessing.Pipe()
        self.carried = multiprocessing.RawArray("q", PARTIES * PARTIES * 2)
        # For each second, the longest that a packet waited for this process.
        self.waits = multiprocessing.RawArray("d", LONGEST_RUN_S)
        delays = {(FIRST_HOST + one, FIRST_HOST + other): delay for (one, other), delay in delays.items()}
        arguments = net, port, windows, seed, delays, self.carried, self.waits, rules
        self.process = multiprocessing.Process(target=forward, args=arguments, daemon=True)
        self.process.start()

    def flows(self, seconds, bytes_per_second):
        """(from, to, plane) for all that carry at least so much in the next while."""
        before = self.carried[:]
        time.sleep(seconds)
        busy = [at for at, now in enumerate(self.carried[:]) if now - before[at] >= bytes_per_second * seconds]
        return [(*divmod(at // 2, PARTIES), at % 2) for at in busy]

    def lateness(self):
        """A run in which this network fell behind says little about times."""
        return {"longest_s": round(max(self.waits), 2), "seconds_behind": sum(wait > BEHIND_S for wait in self.waits)}

    def impose(self, links, **rule):
        """`links` are (from, to). A rule has any of `loss`, `repeat`, `hold_s` and `jitter_s`, and may be `only_bulk`.

        With `mbit` the link is no faster than that, and drops what would wait for longer than `queue_s`.
        """
        self.rules.send({link: rule for link in links})


def forward(net, live_port, windows, seed, delays, carried, waits, updates):
    # A network that waits its turn for a core delays every link by seconds, which no plan asked for.
    with contextlib.suppress(PermissionError):
        os.nice(-15)
    draw, selector, sockets = random.Random(seed), selectors.DefaultSelector(), {}
    rules, free_at, held, order = {}, {}, [], itertools.count()

    def public(party, port):
        if (party, port) not in sockets:
            sockets[party, port] = made = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
            made.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8 << 20)
            # An operator's socket has its port on every address.
            made.bind((f"127.{net}.1.{party}", 0 if party == OPERATOR else port))
            made.setblocking(False)
            selector.register(made, selectors.EVENT_READ, (party, port))
        return sockets[party, port]

    def carry(packet, sender, sender_port, receiver, port):
        host, other = sorted((sender, receiver))
        if FIRST_TERMINAL <= other < OPERATOR and host - FIRST_HOST not in overhead:
            return
        out = public(sender, sender_port)
        address = ("127.0.0.1" if receiver == OPERATOR else f"127.{net}.0.{receiver}", port)
        rule, delay = rules.get((sender, receiver), {}), delays.get((sender, receiver), 0)
        if rule.get("only_bulk") and port != live_port + BULK:
            rule = {}
        carried[(sender * PARTIES + receiver) * 2 + (port == live_port + BULK)] += len(packet)
        if "mbit" in rule:
            delay = max(free_at.get((sender, receiver), 0) - now, 0) + len(packet) * 8e-6 / rule["mbit"]
            if delay > rule["queue_s"]:
                return
            free_at[sender, receiver] = now + delay
        if not rule and not delay:
            out.sendto(packet, address)
        elif draw.random() >= rule.get("loss", 0):
            for _ in range(1 + (draw.random() < rule.get("repeat", 0))):
                due = now + delay + rule.get("hold_s", 0) + draw.random() * rule.get("jitter_s", 0)
                heapq.heappush(held, (due, next(order), out, packet, address))

    def note_wait(reader):
        seconds, microseconds = struct.unpack("ll", fcntl.ioctl(reader, SIOCGSTAMP, bytes(16)))
        second = int(now) % LONGEST_RUN_S
        waits[second] = max(waits[second], time.time() - seconds - microseconds / 1e6)

    for host, *_ in windows:
        public(FIRST_HOST + host, live_port), public(FIRST_HOST + host, live_port + BULK)
    selector.register(updates, selectors.EVENT_READ)
    while True:
        ready = selector.select(0.001 if held else 0.1)
        now = time.time()
        overhead = in_range(windows, now)
        while held and held[0][0] <= now:
            *_, out, packet, address = heapq.heappop(held)
            out.sendto(packet, address)
        for key, _ in ready:
            if key.fileobj is updates:
                rules.update(updates.recv())
                continue
            try:
                for count in range(32):
                    packet, (ip, sender_port) = key.fileobj.recvfrom(65536)
                    if count == 0:
                        note_wait(key.fileobj)
                    sender = OPERATOR if ip == "127.0.0.1" else int(ip.rpartition(".")[2])
                    carry(packet, sender, sender_port, *key.data)
            except BlockingIOError:
                pass
