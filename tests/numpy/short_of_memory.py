# mypy: disable-error-code="import-not-found, import-untyped"
"""Runs each operation that a recipe changes with less and less memory left, and prints how each run ends.

Arguments may name the operations to run.
A line has the operation, the MiB that were left, and the digest of the answer, `MemoryError` or `crashed`.
A limit on the address space stands for a full cluster: either makes `malloc` fail.
"""

import os
import pickle
import resource
import sys
import zlib
from collections.abc import Callable
from pathlib import Path

import numpy as np
import pandas as pd

ROWS = 1_800_000
MIB_LEFT = range(8, 300, 12)

keys = np.random.default_rng(1).permutation(ROWS)
column, nullable = pd.Series(keys, copy=False), pd.Series(keys, dtype="Int64")
frame = pd.DataFrame({"key": column})
known_groups = column.groupby(pd.Categorical.from_codes(keys // 2, pd.RangeIndex(ROWS // 2)), observed=False)
known_groups.size()

OPERATIONS: dict[str, Callable[[], object]] = {
    "duplicated": lambda: column.duplicated().to_numpy(),
    "nullable-duplicated": lambda: nullable.duplicated().to_numpy(),
    "unique": column.unique,
    "factorize": lambda: pd.factorize(keys)[0],
    "index": lambda: pd.Index(keys, copy=False).get_indexer(keys[:9]),
    "isin": lambda: column[:9].isin(keys).to_numpy(),
    "value_counts": lambda: column.value_counts(sort=False).to_numpy(),
    "merge": lambda: frame[:9].merge(frame, on="key").to_numpy(),
    "merge-of-many": lambda: frame.merge(frame[::2], on="key").to_numpy(),
    "outer-merge": lambda: frame.merge(frame[::2], "outer", on="key").to_numpy(),
    "sum-of-known-groups": lambda: known_groups.sum().to_numpy(),
    "sum": lambda: column.groupby(keys, sort=False).sum().to_numpy(),
    "argsort": lambda: [keys.argsort(), keys.argsort(kind="stable")][0][:9],
}


def digest(operation: Callable[[], object], mib_left: int) -> str:
    mapped_bytes = int(Path("/proc/self/statm").read_text().split()[0]) * resource.getpagesize()
    resource.setrlimit(resource.RLIMIT_AS, (mapped_bytes + (mib_left << 20), resource.RLIM_INFINITY))
    try:
        answer = operation()
    except MemoryError:
        return "MemoryError"
    resource.setrlimit(resource.RLIMIT_AS, (resource.RLIM_INFINITY, resource.RLIM_INFINITY))
    return str(zlib.crc32(pickle.dumps(answer)))


for name in sys.argv[1:] or OPERATIONS:
    for mib_left in MIB_LEFT:
        if os.fork() == 0:
            print(name, mib_left, digest(OPERATIONS[name], mib_left), flush=True)
            os._exit(0)
        if os.wait()[1] != 0:
            print(name, mib_left, "crashed", flush=True)
