"""A saved session whose crew is frozen while a copy takes over its state."""

import json

from . import apps
from .clients import Client
from .cluster import Cluster
from .outcomes import demand, need, wait
from .service import Service


def close_by_force(cluster: Cluster, session: str) -> None:
    closed = cluster.attempt("session", "close", session, "--force", "--json")
    need(json.loads(closed.output)["closed"], closed.text)


def restore(cluster: Cluster, name: str, *flags: str) -> Client:
    """Returns the copy's first client."""
    restored = cluster.operate("session", "restore", name, "--from", cluster.directory / "saved", *flags, "--json")
    client: Client = cluster.client(json.loads(restored)["id"])
    return client


class FrozenOriginal:
    """It is called `job`, and makes an effect of each input "E"."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.service = cluster, Service(cluster)
        self.session, client = cluster.serve("job", apps.probe(self.service.url))
        client.must_be_served(b"before the save")
        cluster.operate("session", "save", self.session, "--out", cluster.directory / "saved")
        self.crew, self.token = list(cluster.members(self.session)), cluster.token(self.session, 1)
        cluster.freeze(*self.crew)

    def must_not_serve_beside(self, copys_client: Client, seconds: float) -> None:
        other = self.cluster.client(self.session, 1, token=self.token)
        other.stream(20, b"E")
        wait(lambda: self.service.applied(self.session), seconds)
        copys_client.must_be_served(b"E")
        demand(
            not other.acknowledged and not self.service.applied(self.session),
            f"the original serves beside its copy, and has made {self.service.applied(self.session)} effects: {other}",
        )
