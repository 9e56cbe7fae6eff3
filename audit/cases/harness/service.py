"""The audit's outside service, without its rudeness."""

import random

from sink import Sink

from .clients import Record

PORT = 7200


class NoBadLuck(random.Random):
    def random(self):
        return 1.0


class Service(Sink):
    """It honours keys and rejects older terms. While it is not `available`, it answers effects with 503."""

    def __init__(self, cluster, keeps_position=False):
        self.url, self.available, self.keeps_position = f"http://{cluster.ground_ip}:{PORT}", True, keeps_position
        self.stale_calls = 0
        super().__init__((cluster.ground_ip, PORT), Record(), 1)
        self.random = NoBadLuck(1)

    def apply(self, headers, body):
        answer = super().apply(headers, body) if self.available else (503, b"", {})
        self.stale_calls += answer[0] == 409
        return answer

    def position(self, headers):
        return super().position(headers) if self.keeps_position else (404, b"", {})

    def applied(self, session):
        """How many effects have been applied under this session's keys."""
        with self.lock:
            return len({key for each in self.accounts.values() for key in each.answers if key.startswith(session)})
