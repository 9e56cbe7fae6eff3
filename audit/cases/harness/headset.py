"""The project's JavaScript client under Node.js, and the radio link between it and its terminal."""

import contextlib
import json
import queue
import socket
import subprocess
import threading
import time

import frames

from . import machine

RADIO_PORT = 7250


def in_background(function, *arguments):
    threading.Thread(target=function, args=arguments, daemon=True).start()


class Headset:
    def __init__(self, radio, token, *other_addresses, scheme="ws"):
        self.offered = self.acknowledged = self.outputs = self.departures = 0
        self.ending, self.refusals = None, []
        url = ",".join("%s://%s:%d/v1/session" % (scheme, *address) for address in (radio.address, *other_addresses))
        self.process = subprocess.Popen(
            ["node", "--no-warnings", "--experimental-websocket", machine.FILES / "headset.mjs", url, token],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1,
        )
        machine.programs.append(self.process)
        in_background(self.listen)

    def listen(self):
        for told in map(json.loads, self.process.stdout):
            self.offered, self.acknowledged, self.outputs = told["offered"], told["acknowledged"], told["outputs"]
            self.ending, self.refusals, self.departures = told["ending"], told["refusals"], told["departures"]

    def send(self, payload):
        print(json.dumps({"payload": payload}), file=self.process.stdin)

    def stream(self, rate, payload=""):
        print(json.dumps({"payload": payload, "rate": rate}), file=self.process.stdin)

    def __str__(self):
        return f"{self.acknowledged} of {self.offered} inputs acknowledged, {self.outputs} outputs, ending {self.ending}"


class Listener:
    """A headset that answers pings and sends nothing else."""

    def __init__(self, radio, token):
        self.is_served, self.outputs = False, 0
        self.connection = frames.Connection(radio.address)
        self.connection.send(frames.TEXT, json.dumps({"type": "open", "token": token}).encode())
        in_background(self.listen)

    def listen(self):
        with contextlib.suppress(OSError):
            while True:
                for opcode, body in self.connection.receive():
                    self.outputs += opcode == frames.BINARY
                    self.is_served |= opcode == frames.TEXT and json.loads(body)["type"] == "moved"
                self.connection.flush()
                time.sleep(0.005)


class Radio:
    """The way down can be delayed, and both ways limited. A connection that has faded carries nothing more, and is not closed."""

    # A limited link passes on so many bytes at a time.
    piece, bytes_a_second_up, upgrades = 16384, None, 0

    def __init__(self, cluster, port=RADIO_PORT):
        self.address, self.terminal = (cluster.ground_ip, port), cluster.address("t0")
        self.delay_down_s, self.bytes_a_second_down = 0, None
        self.is_faded, self.fades, self.kept_open = False, 0, []
        in_background(self.accept, socket.create_server(self.address))

    def fade(self):
        self.is_faded, self.fades = True, self.fades + 1

    def cut(self):
        """Ends every connection, and drops what is on its way."""
        self.fades += 1
        for each in self.kept_open[:]:
            with contextlib.suppress(OSError):
                each.shutdown(socket.SHUT_RDWR)

    def accept(self, listener):
        while True:
            near, far = listener.accept()[0], socket.socket()
            self.kept_open += [near, far]
            if self.is_faded:
                continue
            # A large buffer here would take the outputs off the terminal's hands, as no radio does.
            far.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 17)
            if far.connect_ex(self.terminal):
                near.close()
                continue
            for source, target in ((near, far), (far, near)):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                in_flight = queue.Queue()
                in_background(self.take, source, in_flight, source is far, self.fades)
                in_background(self.deliver, in_flight, target, self.fades)

    def count(self, data, is_first_up):
        """TLS hides the request, so there every handshake counts as an upgrade."""
        self.upgrades += data.startswith(b"GET /v1/session ") or (is_first_up and data.startswith(b"\x16\x03"))

    def take(self, source, in_flight, is_down, fades):
        is_first = not is_down
        while fades == self.fades:
            data = b""
            with contextlib.suppress(OSError):
                data = source.recv(16384)
            self.count(data, is_first)
            is_first = False
            if not data:
                return in_flight.put((time.time() + self.delay_down_s * is_down, data))
            rate = self.bytes_a_second_down if is_down else self.bytes_a_second_up
            size = self.piece if rate else len(data)
            for piece in (data[at : at + size] for at in range(0, len(data), size)):
                in_flight.put((time.time() + self.delay_down_s * is_down, piece))
                if rate:
                    time.sleep(len(piece) / rate)

    def deliver(self, in_flight, target, fades):
        with contextlib.suppress(OSError):
            while True:
                due, data = in_flight.get()
                time.sleep(max(0, due - time.time()))
                if fades != self.fades:
                    return
                if not data:
                    return target.shutdown(socket.SHUT_WR)
                target.sendall(data)
