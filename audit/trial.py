"""What large_sky.py and api_requests.py share: a cluster of the cases' harness, a record and a verdict."""

import argparse
import json
import os
import random
import sys
from collections import Counter
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parent / "cases"))

from harness import Cluster, apps, machine, wait

from record import Record

__all__ = ["GIVE_UP_S", "Cluster", "Trial", "apps", "machine", "wait"]

GIVE_UP_S = 90


class Trial:
    cluster: Cluster

    def __init__(self, out: Path, seed: int) -> None:
        self.draw, self.record = random.Random(seed), Record(out / "record.jsonl")
        self.verdict: dict[str, Any] = {"seed": seed, "wrong": [], "late": [], "faults": [], "reached": Counter()}

    def note(self, kind: str, text: str) -> None:
        self.record.add(kind, text)
        self.verdict[kind].append(text if kind == "faults" else f"after {self.verdict['faults'][-1:]}: {text}")

    def go(self, seconds: float) -> None:
        raise NotImplementedError

    @classmethod
    def main(cls, description: str | None) -> int:
        parser = argparse.ArgumentParser(description=description)
        parser.add_argument("statite", type=Path)
        parser.add_argument("out", type=Path)
        parser.add_argument("--seed", type=int, required=True)
        parser.add_argument("--duration", type=float, default=200)
        options = parser.parse_args()
        os.environ["STATITE"] = str(options.statite.resolve())
        options.out.mkdir(parents=True)
        machine.enter(options.out.resolve())
        trial = cls(options.out, options.seed)
        try:
            trial.go(options.duration)
            if crashes := [*trial.cluster.crashes, *trial.cluster.crashed().items(), *trial.cluster.stations.crashed()]:
                trial.note("wrong", f"processes crashed: {crashes}")
        finally:
            for program in machine.programs:
                program.kill()
            trial.record.close()
        print(text := json.dumps(trial.verdict, indent=1))
        (options.out / "verdict.json").write_text(text)
        return 1 if trial.verdict["wrong"] else 3 if trial.verdict["late"] else 0
