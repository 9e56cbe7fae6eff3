"""Bad apps, bad clients and bad packets, tried beside sessions that must not notice."""

import random
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import skies
from client import Client
from deployment import Deployment
from record import Record


class Probes:
    def __init__(self, ground):
        self.ground, self.deployment, self.clients = ground, ground.deployment, []
        self.record = Record(ground.out / "probes.jsonl")

    def expect(self, what, got, wanted):
        self.ground.faults.add("probe passed" if got == wanted else "probe failed", what, got, wanted)

    def client(self, session, number=0, terminal=0, issuer=None):
        token = (issuer or self.deployment).token(session, number)
        self.clients.append(Client(number, token, self.ground.addresses[terminal], self.record))
        return self.clients[-1]

    def close(self, session):
        """A close waits for connected clients to take their outputs, so they go on reading meanwhile."""
        with ThreadPoolExecutor(1) as pool:
            closing = pool.submit(self.deployment.operate, "session", "close", session)
            while not closing.done():
                for client in self.clients:
                    client.connection and client.step()
                time.sleep(0.005)
            closing.result()

    def wait(self, client, is_done=lambda client: False, seconds=6):
        deadline = time.time() + seconds
        while not client.ending and not is_done(client) and time.time() < deadline:
            client.step()
            time.sleep(0.005)
        return client

    def used_session(self, name):
        session = self.deployment.create_session(name, self.ground.app)
        client = self.client(session)
        client.offer(b"hello", time.time())
        return session, self.wait(client, lambda client: client.acknowledged and client.confirmed[0] > 3)

    def bad_apps(self):
        def serve(client, *payloads):
            for payload in payloads:
                client.offer(payload, time.time())
            return self.wait(client, lambda client: not client.inputs or client.refusal == "suspended", seconds=12)

        for vice in ["loop", "recurse", "hoard", "trap"]:
            session, client = self.used_session(vice)
            serve(client, f"audit: {vice}".encode(), b"after")
            self.expect(f"an app told to {vice}", (sorted(client.failed), client.acknowledged), ([2], 3))
            if vice != "trap":
                client.disconnect("done", 99)
                self.close(session)

        self.wait(serve(client, b"audit: trap", b"audit: trap", b"waits"), seconds=0.5)
        self.expect("a third failure", (client.refusal, client.acknowledged), ("suspended", 5))
        newcomer = self.wait(self.client(session, 1), lambda client: client.refusal)
        self.expect("a new client of a suspended session", newcomer.refusal, "suspended")
        self.deployment.operate("session", "resume", session)
        self.wait(client, lambda client: not client.inputs)
        self.expect("a resumed session", (sorted(client.failed), client.acknowledged), ([2, 4, 5], 6))

    def bad_clients(self):
        session, first = self.used_session("clients")
        stranger = Deployment(self.deployment.statite, self.ground.out / "stranger")
        stranger.prepare([("127.0.0.1", 1 + 2 * host) for host in range(3)], skies.train(3, 0, 10), "nowhere")
        self.expect("another cluster's token", self.wait(self.client(session, issuer=stranger)).ending, "bad_token")
        never = self.wait(self.client("ab" * 16), seconds=2.5)
        self.expect("a session that never existed", (never.served, never.ending), (False, None))

        rewound = self.client(session, 1)
        self.wait(rewound, lambda client: client.confirmed[0] > 60)
        self.wait(rewound, seconds=0.5).disconnect("on purpose", 0)
        rewound.confirmed = (0, "0" * 16)
        self.expect("asking for confirmed outputs", self.wait(rewound).ending, "out_of_step")

        self.wait(first, seconds=0.2).disconnect("on purpose", 0)
        self.expect("opening afresh twice", self.wait(self.client(session, terminal=1)).ending, "out_of_step")

        boaster = self.wait(self.client(session, 2), lambda client: client.confirmed[0])
        boaster.disconnect("on purpose", 0)
        boaster.acknowledged = boaster.offered = 1000
        boaster.confirmed = (10**9, "f" * 16)
        self.wait(boaster, seconds=2.5)
        first.offer(b"still there?", time.time())
        self.wait(first, lambda client: not client.inputs)
        self.expect("a session outlives a client that claims too much", (first.acknowledged, first.ending), (2, None))

        oversized = self.wait(self.client(session, 3), lambda client: client.served)
        oversized.offer(bytes(65537), time.time())
        self.expect("an input over the limit", self.wait(oversized).ending, "bad_message")

        self.wait(first, seconds=0.1)
        self.close(session)
        self.expect("a closed session", self.wait(first).ending, "closed")

    def crowd(self):
        session, first = self.used_session("crowd")
        twin = Client(0, first.token, first.terminal, self.record)
        self.clients.append(twin)
        twin.served, twin.confirmed = True, first.confirmed
        twin.offered = twin.acknowledged = first.acknowledged
        self.wait(twin, lambda client: client.source is not None)
        self.expect("a second connection with one token", self.wait(first).ending, "displaced")

        def is_answered(client):
            return client.served or client.refusal

        crowd = [self.wait(self.client(session, number), is_answered) for number in range(1, 17)]
        self.expect("a seventeenth client", [client.refusal for client in crowd], [None] * 15 + ["too_many_clients"])
        crowd[0].disconnect("on purpose", 99)
        self.expect("and once another has left", self.wait(crowd[-1], lambda client: client.served).served, True)
        self.close(session)

    def hoarder(self):
        session, client = self.used_session("hoarder")
        client.confirm_at = float("inf")
        for _ in range(40_000):
            client.offer(b"", time.time())
        self.wait(client, lambda client: client.latest[0] > 27_000, seconds=15)
        self.wait(client, seconds=2.5)
        self.expect("a client that confirms nothing is held back", (client.congested, bool(client.inputs)), (True, True))
        client.confirm_at = 0
        self.wait(client, lambda client: not client.inputs, seconds=15)
        self.expect("and is served once it confirms", (client.acknowledged, client.ending), (40_001, None))
        self.close(session)

    def replay(self):
        saved = self.ground.out / "saved"
        try:
            self.deployment.operate("session", "save", next(iter(self.ground.sessions)), "--out", saved)
            self.deployment.run("replay", saved, "--engine", "cranelift,winch,pulley")
            failure = None
        except RuntimeError as cause:
            failure = str(cause)
        self.expect("a saved session replays on every engine", failure, None)


def send_noise(addresses, seed):
    """Random packets, half of them dressed as the first of a QUIC handshake. A crash shows at the end."""
    draw = random.Random(seed)
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as out:
        for _ in range(4000):
            ip, port = draw.choice(addresses)
            dressed = b"\xc3\0\0\0\1\x08" + draw.randbytes(8) + b"\0\0\x44\x9e" + draw.randbytes(1182)
            out.sendto(draw.choice([dressed, draw.randbytes(draw.randrange(1400))]), (ip, port + draw.randrange(2)))
            time.sleep(0.0002)


def run(ground, addresses, seed):
    probes = Probes(ground)
    send_noise(addresses, seed)
    probes.replay()
    probes.bad_apps()
    probes.bad_clients()
    probes.crowd()
    probes.hoarder()
    probes.record.close()
