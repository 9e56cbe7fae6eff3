"""Clients whose tokens have expired, been revoked or lost their key, and who keep trying.

They use a terminal of their own, which is on their side: its cluster file is old, its clock is an hour slow, and it is restarted
whenever it may have learned better. So only the hosts can keep them out.
"""

import shutil
import threading
import time

import record
from client import Client
from deployment import Program

PROMISE, RESTART_EVERY_S = "shut out", 3


class Intruders:
    def __init__(self, ground):
        self.deployment, self.record, self.clients = ground.deployment, record.Record(ground.out / "intruders.jsonl"), []
        self.address, self.cluster = (ground.options.listen[0], ground.options.listen[1] + 2), ground.out / "stale.toml"
        self.take_cluster_file()
        command = [self.deployment.statite, "terminal", "--cluster", self.cluster, "--listen", "%s:%d" % self.address]
        command += ["--bind", ground.spare_bind] if ground.spare_bind else []
        self.terminal = Program(command, ground.out / "terminal-stale.log", self.deployment.wrong_clock(-3600))
        self.is_over, self.lock = threading.Event(), threading.Lock()
        self.thread = threading.Thread(target=self.keep_trying, daemon=True)
        self.thread.start()

    def take_cluster_file(self):
        shutil.copy(self.deployment.installed, self.cluster)

    def admit(self, number, token, seconds=6):
        """Returns once the token has been seen to work, since otherwise its rejection would prove nothing."""
        client, deadline = Client(number, token, self.address, self.record), time.time() + seconds
        client.offer(b"before", time.time())
        self.clients.append(client)
        while not client.acknowledged and time.time() < deadline:
            time.sleep(0.05)
        return client

    def shut_out(self, client, why):
        with self.lock:
            self.record.add("shut out", client.number, why)
            client.offer(b"after", time.time())

    def keep_trying(self):
        while not self.is_over.is_set():
            restart_at = time.time() + RESTART_EVERY_S
            while time.time() < restart_at and not self.is_over.wait(0.02):
                with self.lock:
                    for client in self.clients:
                        client.step()
            self.terminal.kill()
            self.terminal.start()
            for client in self.clients:
                client.disconnect("the terminal was restarted", 0)
                client.ending = None

    def stop(self):
        self.is_over.set()
        self.thread.join()
        self.terminal.kill()
        self.record.close()


def judge_events(events):
    """The promise's standing, and its breaches."""
    offered, acknowledged, limits, wrong, samples = {}, {}, {}, {}, 0
    for _, kind, client, *fields in (event for event in events if event[1] != "end"):
        if kind == "offered":
            offered[client] = fields[0]
        elif kind == "shut out":
            limits[client] = offered[client], fields[0]
            samples += acknowledged.get(client, 0) > 0
        elif kind == "acknowledged":
            acknowledged[client] = fields[0]
            if client in limits and fields[0] > limits[client][0]:
                wrong[client] = f"{PROMISE}: client {client} was served after {limits[client][1]}"
    return "broken" if wrong else "kept" if samples else "not tested", list(wrong.values())


def judge(out):
    path = out / "intruders.jsonl"
    return judge_events(record.read(path) if path.exists() else [])
