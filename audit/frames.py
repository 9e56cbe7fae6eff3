"""As much of a WebSocket client (RFC 6455) as the terminal protocol needs. Nothing blocks once open."""

import base64
import os
import socket
import struct

TEXT, BINARY, CLOSE, PING, PONG = 1, 2, 8, 9, 10


class Connection:
    def __init__(self, address):
        self.socket = socket.create_connection(address, timeout=1)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.socket.sendall(
            f"GET /v1/session HTTP/1.1\r\nHost: {address[0]}:{address[1]}\r\nUpgrade: websocket\r\n"
            f"Connection: Upgrade\r\nSec-WebSocket-Key: {base64.b64encode(os.urandom(16)).decode()}\r\n"
            "Sec-WebSocket-Version: 13\r\n\r\n".encode()
        )
        head = b""
        while not head.endswith(b"\r\n\r\n") and (byte := self.socket.recv(1)):
            head += byte
        if not head.startswith(b"HTTP/1.1 101"):
            raise ConnectionError(f"no upgrade: {head[:40]}")
        self.socket.setblocking(False)
        self.unread, self.unsent = bytearray(), bytearray()

    def send(self, opcode, body):
        if len(body) < 126:
            self.unsent += struct.pack(">BB", 128 | opcode, 128 | len(body))
        elif len(body) < 65536:
            self.unsent += struct.pack(">BBH", 128 | opcode, 128 | 126, len(body))
        else:
            self.unsent += struct.pack(">BBQ", 128 | opcode, 128 | 127, len(body))
        # Masks protect proxies from browsers. With neither here, a mask of zeros saves the work.
        self.unsent += bytes(4) + body

    def flush(self):
        try:
            if self.unsent:
                del self.unsent[: self.socket.send(self.unsent)]
        except BlockingIOError:
            pass

    def receive(self):
        """Yields each whole (opcode, body) that has come, and raises OSError at the end."""
        try:
            more = self.socket.recv(1 << 20)
        except BlockingIOError:
            return
        if not more:
            raise ConnectionError("closed")
        unread = self.unread
        unread += more
        while len(unread) >= 2:
            opcode, length = unread[0] & 15, unread[1] & 127
            start = {126: 4, 127: 10}.get(length, 2)
            if start > 2:
                length = int.from_bytes(unread[2:start], "big")
            if len(unread) < start + length:
                return
            body = bytes(unread[start : start + length])
            del unread[: start + length]
            if opcode == CLOSE:
                raise ConnectionError("closed")
            if opcode == PING:
                self.send(PONG, body)
            yield opcode, body
