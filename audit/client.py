"""A client written from docs/terminal-protocol.md. It records all that it sends and gets, and judges none of it."""

import json
import time
import zlib

import frames

CONFIRM_EVERY_S, LOST_AFTER_S, RETRY_EVERY_S, INPUT_OVERHEAD, MOST_IN_FLIGHT = 0.3, 2, 0.05, 32, 65535


class Client:
    def __init__(self, number, token, terminal, record):
        self.number, self.token, self.terminal, self.record = number, token, terminal, record
        self.served, self.acknowledged, self.offered, self.inputs = False, 0, 0, {}
        self.latest = self.confirmed = (0, "0" * 16)
        self.connection = self.source = self.last_output = self.ending = None
        self.connect_at = self.confirm_at = self.heard_at = self.output_at = 0
        self.window = self.carried = self.cost = self.last_confirm = 0
        self.congested, self.abandoned, self.failed, self.refusal = False, [], set(), None
        self.undone, self.pending = set(), set()
        # What `open` says beside the token and the position.
        self.options = {}

    def offer(self, payload, due):
        self.offered += 1
        self.inputs[self.offered] = payload
        self.record.add("offered", self.number, self.offered, len(payload), zlib.crc32(payload), due)

    def step(self):
        now = time.time()
        if self.ending or (not self.connection and now < self.connect_at):
            return
        try:
            if not self.connection:
                self.connect()
            for opcode, body in self.connection.receive():
                self.heard_at = now
                if opcode == frames.BINARY:
                    self.on_output(body)
                elif opcode == frames.TEXT:
                    self.on_control(json.loads(body))
            if now - self.heard_at > LOST_AFTER_S:
                raise TimeoutError("silent")
            self.transmit(now)
        except OSError as cause:
            self.disconnect(str(cause), RETRY_EVERY_S)

    def connect(self):
        self.connection = frames.Connection(self.terminal)
        # Going back to the last confirmed output makes the session repeat some, which can then be compared.
        self.latest = outputs, digest = self.confirmed
        resume = {"acknowledged": self.acknowledged, "outputs": outputs, "digest": digest}
        self.say(type="open", token=self.token, resume=resume if self.served else None, **self.options)
        self.record.add("open", self.number, outputs)
        self.window, self.carried, self.cost = 0, self.acknowledged, 0
        self.heard_at = self.output_at = time.time()

    def disconnect(self, why, for_s):
        if self.connection:
            self.connection.socket.close()
            self.record.add("disconnected", self.number, why)
        self.connection, self.connect_at = None, time.time() + for_s

    def roam(self, terminal):
        """Goes to another terminal without a goodbye, as when a radio link fades."""
        if terminal != self.terminal:
            self.abandoned.append(self.connection)
            self.connection, self.terminal = None, terminal

    def renew(self, token):
        if token != self.token and self.connection:
            self.say(type="renew", token=token)
        self.token = token

    def say(self, **message):
        self.connection.send(frames.TEXT, json.dumps(message).encode())

    def transmit(self, now):
        while self.served and self.carried < self.offered and self.cost < self.window and self.carried - self.acknowledged < MOST_IN_FLIGHT:
            self.carried += 1
            payload = self.inputs[self.carried]
            self.cost += len(payload) + INPUT_OVERHEAD
            self.connection.send(frames.BINARY, self.carried.to_bytes(8, "big") + payload)
        if now >= self.confirm_at and self.latest != self.confirmed:
            self.confirmed, self.confirm_at = self.latest, now + CONFIRM_EVERY_S
            self.last_confirm = self.confirmed[0]
            self.say(type="confirm", through=self.last_confirm)
        self.connection.flush()

    def on_output(self, frame):
        self.latest, self.last_output = (int.from_bytes(frame[:8], "big"), frame[8:16].hex()), frame[16:]
        self.output_at = time.time()
        self.record.add("output", self.number, *self.latest, self.last_output.hex())

    def on_control(self, message):
        kind = message["type"]
        if kind == "opened":
            self.window = message["window"]
            # A story may have moved `confirmed`, and only what was really confirmed is repeated.
            if through := min(self.last_confirm, self.confirmed[0]):
                self.say(type="confirm", through=through)
        elif kind == "moved":
            self.served, self.source = True, message["host"]
            self.record.add("moved", self.number, message["term"], message["host"])
        elif kind == "acknowledged":
            self.record.add("acknowledged", self.number, message["through"], self.carried)
            while self.acknowledged < min(message["through"], self.carried):
                self.acknowledged += 1
                self.cost -= len(self.inputs.pop(self.acknowledged)) + INPUT_OVERHEAD
        elif kind != "alive":
            self.record.add(kind, self.number, message)
            if kind == "congested":
                self.congested = message["congested"]
            elif kind == "error" and message["code"] != "unavailable":
                self.ending = message["code"]
            elif kind == "failed":
                self.failed.add(message["input"])
                if message.get("undone"):
                    self.undone.add(message["input"])
            elif kind == "pending":
                self.pending = self.pending | {message["input"]}
            elif kind == "settled":
                self.pending = {each for each in self.pending if not message["first"] <= each <= message["last"]}
            elif kind == "reopened":
                self.refusal = None
            elif kind == "refused":
                self.refusal = message["reason"]
                self.ending = None if message["can_reopen"] else self.refusal
