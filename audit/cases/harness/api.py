"""Servers of the HTTP API, and a client that openapi-python-client generates from the description."""

import importlib
import json
import os
import subprocess
import sys
from functools import cache
from pathlib import Path
from typing import TYPE_CHECKING, Any

from . import machine
from .outcomes import SET_UP_S, demand, need, wait_for

if TYPE_CHECKING:
    from .clients import Client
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


def offer(cluster: "Cluster", name: str, app: Path) -> str:
    """Deploys an app and lists it under this name, in place of any other. Returns its hash."""
    version: str = json.loads(cluster.operate("deploy", app, "--json"))["app"]
    lines = [line for line in cluster.file.read_text().splitlines() if not line.startswith(f"{name} = ")]
    lines += [] if "[apps]" in lines else ["[apps]"]
    lines.insert(lines.index("[apps]") + 1, f'{name} = "{version}"')
    cluster.file.write_text("\n".join(lines) + "\n")
    cluster.operate("cluster", "apply")
    return version


def request(name: str, key: str = "key", **rest: object) -> dict[str, object]:
    """The arguments of `create_session`."""
    return {"idempotency_key": key, "body": model("NewSession", **{"name": name, "site": "farm", "app": "echo", **rest})}


def expect(answer: Any, *statuses: int, code: str | None = None) -> Any:
    demand(answer.status_code in statuses, f"expected {statuses}, and got {answer.status_code}: {answer.content}")
    demand(code is None or answer.parsed.code == code, f"expected {code}, and got {answer.content}")
    return answer.parsed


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

    def once(self, operation: str, /, **arguments: object) -> Any:
        """A status that the description lacks is an exception."""
        function = importlib.import_module(f"statite_api.api.sessions.{operation}").sync_detailed
        return function(client=self.client, **arguments)

    def call(self, operation: str, **arguments: object) -> Any:
        """Repeats a request for as long as the answer says to."""

        def final_answer() -> Any:
            answer = self.once(operation, **arguments)
            return None if "Retry-After" in answer.headers else answer

        return wait_for(final_answer, f"an answer to {operation}", every=0.2)

    def create(self, name: str, key: str = "key", **rest: object) -> str:
        return expect(self.call("create_session", **request(name, key, **rest)), 200, 201).id

    def listed(self) -> list[str]:
        return [each.id for each in expect(self.call("list_sessions", site="farm"), 200).sessions]

    def ask_for_token(self, session: str, client: int = 0, **rest: object) -> Any:
        return self.call("issue_token", id=session, body=model("NewToken", client=client, **rest))

    def served_client(self, session: str, number: int, terminal: str = "farm/1") -> "Client":
        token = expect(self.ask_for_token(session, number), 201).token
        client = self.cluster.client(session, number, token=token, terminal=terminal)
        demand(client.is_served(SET_UP_S, b"hello"), f"a token of the API does not work at {terminal}: {client}")
        return client

    def close(self, session: str) -> None:
        wait_for(lambda: expect(self.call("close_session", id=session), 200, 202).state == "closed", "the close")
