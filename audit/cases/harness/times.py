"""Tables of how long cases took. A run writes a full one, and ../times.tsv keeps the part that later runs plan by."""

import csv
from collections.abc import Collection, Iterable, Sequence
from dataclasses import astuple, dataclass, fields
from pathlib import Path

KEPT = Path(__file__).resolve().parents[1] / "times.tsv"
KEPT_COLUMNS = ["case", "seconds", "processor_seconds"]


@dataclass(frozen=True)
class Measured:
    case: str
    verdict: str
    start: float
    seconds: float
    # A case that died has none.
    processor_seconds: float | None
    stolen_seconds: float
    longest_stall_ms: int

    def __str__(self) -> str:
        used = "" if self.processor_seconds is None else f" and {self.processor_seconds} s of processor time"
        return (
            f"It took {self.seconds} s{used}. The hypervisor withheld up to {self.stolen_seconds} s from each of its cores, "
            f"and the machine's longest stall was {self.longest_stall_ms} ms"
        )


def write(path: Path, columns: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    with open(path, "w") as file:
        csv.writer(file, delimiter="\t", lineterminator="\n").writerows([columns, *rows])


def read(path: Path) -> dict[str, dict[str, str]]:
    with open(path) as file:
        return {row["case"]: row for row in csv.DictReader(file, delimiter="\t")}


def record(path: Path, measured: Iterable[Measured]) -> None:
    write(path, [field.name for field in fields(Measured)], map(astuple, measured))


def keep(recorded: Iterable[Path], cases: Collection[str], kept: Path = KEPT) -> None:
    """Takes over runs' rows. A failure's time says little about the next run, so that case keeps the row that it had."""
    rows = read(kept)
    for path in recorded:
        rows |= {case: row for case, row in read(path).items() if row["verdict"] != "FAILED" and row["processor_seconds"]}
    write(kept, KEPT_COLUMNS, ([rows[case][column] for column in KEPT_COLUMNS] for case in sorted(rows) if case in cases))
