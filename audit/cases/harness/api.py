"""Servers of the HTTP API, and a client that openapi-python-client generates from the description."""

import importlib
import os
import subprocess
import sys
from functools import cache
from typing import TYPE_CHECKING, Any

from . import machine
from .outcomes import SET_UP_S, need, wait_for

if TYPE_CHECKING:
    from .cluster import Cluster

GENERATOR = machine.PROJECT / "target/tools/openapi"
FIRST_PORT = 7500


@cache
def generate_client() -> None:
    need(GENERATOR.exists(), "the generator is missing; run `.ci/run tools`")
    home = machine.new_directory("generated")
    (home / "openapi.json").write_text(machine.run("api", "openapi"))
    (home / "settings.json").write_text('{"post_hooks": []}')
    flags = "--path openapi.json --config settings.json --meta none --output-path statite_api --fail-on-warning"
    command = [sys.executable, "-m", "openapi_python_client", "generate", *flags.split()]
    subprocess.run(command, cwd=home, env=os.environ | {"PYTHONPATH": str(GENERATOR)}, check=True)
    sys.path[:0] = [str(home), str(GENERATOR)]


def model(name: str, /, **fields: object) -> object:
    return getattr(importlib.import_module("statite_api.models"), name)(**fields)


class Server:
    """One of the cluster's processes, by the name "api0" and so on. All have the same credential and secret."""

    def __init__(self, cluster: "Cluster", number: int = 0) -> None:
        generate_client()
        self.cluster, self.name, self.address = cluster, f"api{number}", (cluster.ground_ip, FIRST_PORT + number)
        self.credential, self.secrets = cluster.directory / "api.credential", cluster.directory / "api.secret"
        if not self.credential.exists():
            machine.run("keys", "api", "--key", cluster.key, "--out", self.credential)
        self.start()
        self.client = self.client_with(self.secrets.read_text().strip())

    def start(self) -> None:
        flags = ["--cluster", self.cluster.file, "--listen", "{}:{}".format(*self.address)]
        self.cluster.spawn(self.name, "api", self.credential, *flags)
        wait_for(lambda: machine.is_listening(self.address), f"{self.name} to start")

    def client_with(self, secret: str) -> Any:
        url, settings = "http://{}:{}".format(*self.address), {"trust_env": False}
        client = importlib.import_module("statite_api").AuthenticatedClient
        return client(url, token=secret, timeout=SET_UP_S, httpx_args=settings, raise_on_unexpected_status=True)

    def once(self, operation: str, **arguments: object) -> Any:
        """A status that the description lacks is an exception."""
        function = importlib.import_module(f"statite_api.api.sessions.{operation}").sync_detailed
        return function(**{"client": self.client, **arguments})

    def call(self, operation: str, **arguments: object) -> Any:
        """Repeats a request for as long as the answer says to."""

        def final_answer() -> Any:
            answer = self.once(operation, **arguments)
            return None if "Retry-After" in answer.headers else answer

        return wait_for(final_answer, f"an answer to {operation}", every=0.2)
