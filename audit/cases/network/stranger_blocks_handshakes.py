"""A stranger who begins QUIC handshakes and never finishes them must not strand a session.

It has one address and no credential, and sends each host about 4 Mbit/s. It is aimed at the hosts that have yet to rise,
and never at the one that serves. A second case has it call from the client's own address, at three times that rate.
"""

import multiprocessing
import os
import select
import socket
import struct
import time

from harness import Cluster, apps, case, demand, need, quic, sky_of, sleep_until

WINDOWS = [(-10, 25), (-10, 24), (15, 9000), (15, 8000), (15, 7000)]
ATTACK_S, SOCKETS, UDP_SEGMENT = 45, 16, 103
# The first 4 bytes of a ClientHello, and CONNECTION_CLOSE.
BEGIN, CLOSE = b"\x06\0\x04\x01\0\x01\0", b"\x1c\0\0\0"


class Caller:
    """One of the stranger's sockets. It replaces each handshake before the 3 s that a host gives it are up."""

    def __init__(self, ip, host, keeps_s):
        self.keeps_s = keeps_s
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.bind((ip, 0))
        self.socket.connect(host)
        self.token, self.token_at, self.begun, self.held = b"", 0, {}, []

    def fileno(self):
        return self.socket.fileno()

    def send(self, now):
        self.held, packets = [each for each in self.held if now < each[0] + 2.95], []
        if len(self.held) > 1 and now > self.held[0][0] + self.keeps_s:
            (_, oldest, its_token), (_, newest, token) = self.held.pop(0), self.held[-1]
            packets += [quic.initial_packet(oldest, CLOSE, its_token, 1), quic.initial_packet(newest, BEGIN, token)]
            if now > self.token_at + 5:
                packets.append(quic.initial_packet(os.urandom(8), BEGIN))
        connection = os.urandom(8)
        self.begun[connection] = now, connection, self.token
        packets.append(quic.initial_packet(connection, BEGIN, self.token))
        # They go back to back, so that nobody else takes the place that the first one frees.
        self.socket.sendmsg(packets, [(socket.IPPROTO_UDP, UDP_SEGMENT, struct.pack("H", quic.PACKET_BYTES))])

    def receive(self, now):
        packet = self.socket.recv(2000)
        if quic.is_retry(packet):
            self.token, self.token_at = quic.retry_token(packet), now
        elif packet[0] & 0x80 and quic.destination(packet) in self.begun:
            self.held.append(self.begun.pop(quic.destination(packet)))


def attack(ip, host, ticks_a_second, keeps_s):
    callers = [Caller(ip, host, keeps_s) for _ in range(SOCKETS)]
    for tick in range(ATTACK_S * ticks_a_second):
        now = time.time()
        callers[tick % SOCKETS].send(now)
        sleep_until(now + 1 / ticks_a_second)
        while ready := select.select(callers, [], [], 0)[0]:
            ready[0].receive(now)


def check(targets, ip=None, ticks_a_second=160, keeps_s=1.9):
    cluster = Cluster(5, sky_of(WINDOWS))
    client = cluster.client(cluster.create("turbine", apps.probe()))
    client.must_be_served()
    ip = ip or cluster.address(98)[0]
    strangers = [
        multiprocessing.Process(target=attack, args=(ip, cluster.address(host), ticks_a_second, keeps_s))
        for host in targets
    ]
    for stranger in strangers:
        stranger.start()
    began = time.time()
    while time.time() < began + ATTACK_S - 1:
        if client.acknowledged == client.offered:
            client.send(b"x")
        time.sleep(0.05)
    need(not any(stranger.exitcode for stranger in strangers), "a stranger crashed")
    demand(not client.refusals(began), f"the client was refused: {client.refusals(began)}")


@case("S7", seconds=50, cores=3)
def at_rising_hosts():
    check(targets=[2, 3, 4])


@case("S7", seconds=50, cores=3)
def from_the_clients_address():
    check(targets=[2, 3, 4], ip="127.0.0.1", ticks_a_second=500, keeps_s=0.8)


@case("S7", seconds=50)
def control():
    check(targets=[])
