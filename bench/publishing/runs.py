"""The record of runs: a line of CSV for each far run, with the all-local run before it."""

import csv
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple, TextIO

RIGHT = "right"
# The far run had not ended after `far_seconds`.
STOPPED = "stopped"


class Run(NamedTuple):
    commit: str
    suite: str
    case: str
    job: str
    # RIGHT, STOPPED, or what went wrong.
    outcome: str
    local_seconds: float = 0
    far_seconds: float = 0
    read_gb: float = 0
    written_gb: float = 0

    @property
    def is_timed(self) -> bool:
        return self.outcome in (RIGHT, STOPPED)

    @property
    def slowdown(self) -> float:
        return self.far_seconds / self.local_seconds


def read(path: Path) -> list[Run]:
    _heads, *rows = csv.reader(path.read_text().splitlines())
    return [Run(commit, suite, case, job, outcome, *map(float, figures)) for commit, suite, case, job, outcome, *figures in rows]


def print_to(file: TextIO, rows: Iterable[Iterable[object]]) -> None:
    csv.writer(file, lineterminator="\n").writerows(rows)
    file.flush()


def write(path: Path, runs: list[Run]) -> None:
    with path.open("w") as file:
        print_to(file, [Run._fields, *runs])
