"""The app of files/apps/jobs.c, and a check of all that it tells a client."""

import random
import struct
import subprocess
from pathlib import Path
from typing import NamedTuple

from . import apps
from .clients import Client
from .machine import FILES, PROJECT
from .outcomes import demand, wait

DONE, FAILED, TIMED_OUT, CANCELLED, UNAVAILABLE = range(5)
REQUEST, TOLD = struct.Struct("<ccII"), struct.Struct("<cqI")


class Result(NamedTuple):
    job: int
    status: int
    body: bytes


def app(network_limits: str = "") -> Path:
    """Its workers are `v`, for video, and `n`, for a network."""
    workers = f"[workers.v]\nunanswered_jobs = 256\n[workers.n]\n{network_limits}"
    directory: Path = apps.with_manifest("clock = true", workers)
    subprocess.run(["sh", PROJECT / "sdk/c/build.sh", directory / "app", FILES / "apps/jobs.c"], check=True)
    return directory


def request(worker: str, kind: str, millis: int = 0) -> bytes:
    return REQUEST.pack(worker.encode(), kind.encode(), millis, random.getrandbits(32))


def told(outputs: list[bytes], tag: bytes) -> list[Result]:
    heads = ((TOLD.unpack_from(output), output[TOLD.size :]) for output in outputs)
    return [Result(job, status, body) for (its_tag, job, status), body in heads if its_tag == tag and job > 0]


def results(client: Client) -> list[Result]:
    return told(client.outputs(), b"D")


def settled(client: Client, earlier: list[bytes] | None = None) -> list[Result]:
    """Waits for every job's result, and checks them all. `earlier` are the outputs from before a restore."""

    def outputs() -> list[bytes]:
        return [*(earlier or []), *client.outputs()]

    def is_settled() -> bool:
        is_taken, seen = client.acknowledged == client.offered, outputs()
        return is_taken and len(told(seen, b"D")) >= len(told(seen, b"S"))

    wait(is_settled, 60, 0.1)
    submitted, ended = told(outputs(), b"S"), told(outputs(), b"D")
    numbers = list(range(1, len(submitted) + 1))
    demand([each.job for each in submitted] == numbers, "the jobs are not numbered from 1 without a gap")
    demand(sorted(each.job for each in ended) == numbers, f"{len(numbers)} jobs had {len(ended)} results: {client}")
    requests = {each.job: REQUEST.unpack(each.body) for each in submitted}
    for worker in (b"v", b"n"):
        own = [each for each in ended if requests[each.job][0] == worker]
        demand(own == sorted(own), "a worker's results are out of order")
        chain: list[int] = []
        for job, status, body in own:
            _, kind, _, value = requests[job]
            chain = [*chain, value] if kind == b"p" else [value]
            if status == DONE:
                count, digest, has_lost_state = struct.unpack("<III", body)
                chain = [value] if has_lost_state else chain
                expected = sum(each * 31**age for age, each in enumerate(reversed(chain))) % 2**32
                demand(count == len(chain) and digest == expected, f"job {job} has a wrong result")
    return ended


def lost_states(ended: list[Result]) -> list[int]:
    return [job for job, status, body in ended if status == DONE and any(body[8:])]
