# mypy: disable-error-code="import-not-found, import-untyped"
"""Times single operations of numpy and pandas on skewed keys: `operations.py --mb N NAME[:TYPE]...`.

Prints a digest of each answer. Each operation's seconds go to standard error, without those that make its input.
"""

import argparse
import os
import sys
import time
import zlib
from collections.abc import Callable
from typing import Any

os.environ["OPENBLAS_NUM_THREADS"] = "1"
import numpy as np

CHUNK = 1 << 18
Work = Callable[[], Any]


def filled(count: int, kind: str, values: Callable[[int, int], Any]) -> Any:
    array = np.empty(count, kind)
    for start in range(0, count, CHUNK):
        array[start : start + CHUNK] = values(start, min(CHUNK, count - start))
    return array


def keys(count: int, limit: int, seed: int = 1) -> Any:
    """A tenth of the draws go to a hundredth of the keys, and those lie all over the range."""
    rng = np.random.default_rng(seed)
    return filled(count, "i8", lambda _, size: (rng.random(size) ** 2 * limit).astype("i8") * 2654435761 % limit)


def ramp(count: int, kind: str) -> Any:
    return filled(count, kind, lambda start, size: np.arange(start, start + size))


def on_arrays(name: str, kind: str, size: int) -> Work:
    kind, _, columns = kind.partition("x")
    width = int(columns or 1)
    count = size // (8 + 2 * width * np.dtype(kind).itemsize)
    table, at = ramp(count * width, kind).reshape((count, width) if columns else count), keys(count, count)
    values = table.copy() if name in ("assign", "add_at") else None
    works: dict[str, Work] = {
        "index": lambda: table[at],
        "take": lambda: table.take(at, axis=0),
        "assign": lambda: (table.__setitem__(at, values), table)[1],
        "add_at": lambda: (np.add.at(table, at, values), table)[1],
        "bincount": lambda: np.bincount(at),
        "argsort": lambda: at.argsort(kind="stable"),
        "quick_argsort": lambda: at.argsort(),
        "unique": lambda: np.unique(at),
        "searchsorted": lambda: table.searchsorted(at[: count // 4]),
        "sweep": lambda: table + at,
    }
    return works[name]


def on_frames(name: str, kind: str, size: int) -> Work:
    import pandas as pd

    count = size // 110
    left = pd.DataFrame({"key": keys(count, count) * 4001, "amount": ramp(count, "i8")}, copy=False).astype({"key": kind})
    if name == "groupby":
        return lambda: left.groupby("key", sort=False)["amount"].sum().to_numpy()
    right = pd.DataFrame({"key": ramp(count, "i8") * 2654435761 % count * 4001, "number": ramp(count, "i8")}).astype({"key": kind})
    return lambda: left.merge(right, on="key")["number"].to_numpy()


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--mb", type=int, default=4096, help="the peak with all memory local, roughly")
parser.add_argument("operations", nargs="+", help="such as index:i4, take:f8x40 for rows, or merge:str")
arguments = parser.parse_args()
for operation in arguments.operations:
    name, _, kind = operation.partition(":")
    work = (on_frames if name in ("groupby", "merge") else on_arrays)(name, kind or "i8", arguments.mb << 20)
    start = time.monotonic()
    answer = work()
    print(f"step {operation} {time.monotonic() - start:.2f}", file=sys.stderr, flush=True)
    print(operation, zlib.crc32(answer), flush=True)
    del work, answer
