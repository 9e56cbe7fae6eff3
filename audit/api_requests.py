#!/usr/bin/env python3
"""Backends repeat each request at two servers of the HTTP API at once, while those, hosts and stations fail.

Written from docs/api.md. No disk is harmed. Exits as audit.py does.
"""

import contextlib
import http.client
import json
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from trial import GIVE_UP_S, Cluster, Trial, apps, machine, wait

BACKENDS, SERVERS = 4, {"api-1": 7501, "api-2": 7502}
Answer = tuple[int, Any]


class ApiRequests(Trial):
    def start_server(self, name: str) -> None:
        flags = ["--cluster", self.cluster.file, "--listen", f"{self.cluster.ground_ip}:{SERVERS[name]}"]
        self.cluster.spawn(name, "api", self.cluster.directory / "api.credential", *flags)
        wait(lambda: machine.is_listening((self.cluster.ground_ip, SERVERS[name])), GIVE_UP_S)

    def call(self, method: str, path: str, body: object = None, key: str = "", port: int = 0) -> Answer:
        """Repeats the request for as long as the page says to. The status is 0 if that never ends."""
        headers = {"Authorization": f"Bearer {self.secret}"} | ({"Idempotency-Key": key} if key else {})

        def once() -> Answer | None:
            server = port or self.draw.choice(list(SERVERS.values()))
            connection = http.client.HTTPConnection(self.cluster.ground_ip, server, timeout=self.draw.choice([0.05, 1, 20]))
            with contextlib.closing(connection), contextlib.suppress(OSError, http.client.HTTPException):
                connection.request(method, f"/v1/sessions{path}", json.dumps(body) if body else None, headers)
                response = connection.getresponse()
                answer = response.status, json.loads(response.read())
                self.record.add("request", server, method, path, key, *answer)
                return None if response.status in (202, 429, 503) else answer
            return None

        return wait(once, GIVE_UP_S, 0.1) or (0, {})

    def expect(self, holds: object, otherwise: str) -> None:
        if not holds:
            raise AssertionError(otherwise)

    def run_job(self, name: str, key: str) -> None:
        """Each of a backend's sessions has the same name, so that a late request could meet the next."""
        request = "POST", "", {"name": name, "site": "farm", "app": self.app}, key
        with ThreadPoolExecutor() as pool:
            answers = list(pool.map(lambda port: self.call(*request, port), SERVERS.values()))
        session = answers[0][1].get("id")
        self.expect(session and answers[1][1].get("id") == session, f"one request was answered with {answers}")
        _, issued = self.call("POST", f"/{session}/tokens", {"client": 0})
        self.expect("token" in issued, f"{session} was created, and its token is {issued}")
        client = self.cluster.client(session, token=issued["token"])
        answer = client.answer_to(GIVE_UP_S, apps.note(key))
        client.leave()
        self.expect(answer and apps.note_count(answer) == 1, f"the first client of {session} got {answer}: {client}")
        self.expect((listed := self.called(name)) == [session], f"the list has {listed} for {session}")
        self.expect((closed := self.call("DELETE", f"/{session}"))[0] == 200, f"the close of {session} gave {closed}")
        _, late = self.call(*request)
        self.expect((late.get("id"), late.get("state")) == (session, "closed"), f"a repeat after the close gave {late}")
        self.expect(not (listed := self.called(name)), f"the list has {listed} after the close of {session}")
        self.verdict["reached"]["a session from creation to close"] += 1

    def called(self, name: str) -> list[str]:
        status, listed = self.call("GET", "")
        self.expect(status == 200, f"the list is {listed}")
        return [each["id"] for each in listed["sessions"] if each["name"] == name]

    def run_backend(self, name: str, until: float) -> None:
        try:
            while time.time() < until:
                self.run_job(name, f"{name} {time.time()}")
        except AssertionError as why:
            self.note("wrong", f"{name}: {why}")

    def suffer(self) -> None:
        cluster, draw, stations = self.cluster, self.draw, self.cluster.stations
        kinds: list[tuple[Any, list[Any]]] = [(cluster, cluster.hosts), (cluster, list(SERVERS)), (stations, stations.names)]
        owner, names = draw.choice(kinds)
        struck, is_frozen = draw.sample(names, draw.choice([1, 1, 2, len(names)])), draw.random() < 0.5
        self.note("faults", f"{'freeze' if is_frozen else 'kill'} {struck}")
        owner.signal(signal.SIGSTOP, *struck) if is_frozen else owner.kill(*struck)
        time.sleep(draw.choice([0.1, 1, 3, 9]))
        for name in struck:
            if is_frozen:
                owner.signal(signal.SIGCONT, name)
            else:
                (self.start_server if name in SERVERS else owner.start)(name)
        time.sleep(draw.uniform(1, 5))

    def go(self, seconds: float) -> None:
        self.cluster = cluster = Cluster(5, keys="file_pool_mib = 8")
        self.app = json.loads(cluster.operate("deploy", apps.notes(), "--json"))["app"]
        machine.run("keys", "api", "--key", cluster.key, "--out", cluster.directory / "api.credential")
        for name in SERVERS:
            self.start_server(name)
        self.secret, until = (cluster.directory / "api.secret").read_text().strip(), time.time() + seconds
        with ThreadPoolExecutor(BACKENDS) as pool:
            backends = [pool.submit(self.run_backend, f"job-{number}", until) for number in range(BACKENDS)]
            while time.time() < until:
                self.suffer()
        for backend in backends:
            backend.result()


if __name__ == "__main__":
    sys.exit(ApiRequests.main(__doc__))
