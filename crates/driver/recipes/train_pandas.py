# mypy: disable-error-code="import-not-found, import-untyped"
"""Drives pandas' merges, groups and selections over the common types, and prints a digest of each answer."""

import os
import zlib
from typing import Any

import numpy as np
import pandas as pd

COUNT = 1 << 19
rng = np.random.default_rng(1)


def show(name: str, answer: Any) -> None:
    arrays = [answer] if isinstance(answer, np.ndarray) else [column.to_numpy() for _, column in pd.DataFrame(answer).items()]
    forms = [(array.dtype.char, array.dtype.byteorder, array.dtype.metadata, array.shape, array.flags.num) for array in arrays]
    print(name, zlib.crc32(repr([type(answer), forms]).encode() + b"".join(array.tobytes() for array in arrays)))


def merges(kind: str) -> None:
    keys = rng.choice(1 << 31, COUNT, replace=False).astype(kind)
    left = pd.DataFrame({"key": rng.choice(keys, COUNT), "amount": rng.random(COUNT)})
    right = pd.DataFrame({"key": keys, "number": np.arange(COUNT)})
    show(f"merge {kind}", left.merge(right, on="key"))
    for how in ("inner", "left", "outer") if kind == "i8" else ():
        show(f"{how} merge of repeated keys", left.merge(left[::-1], how, on="key"))
    key = left["key"]
    show(f"lookups {kind}", {"isin": key.isin(keys[::2]), "map": key.map(right.set_index("key")["number"]), "again": key.duplicated()})
    show(f"growing table {kind}", pd.factorize(keys, size_hint=COUNT // 8)[0])
    show(f"distinct {kind}", {"unique": key.unique(), "counts": key.value_counts(sort=False).to_numpy()})


def groups() -> None:
    frame = pd.DataFrame(
        {"key": rng.choice(rng.integers(0, 1 << 31, COUNT // 2), COUNT), "amount": rng.random(COUNT), "number": np.arange(COUNT)}
    )
    grouped = frame.groupby("key")
    for operation in "sum", "mean", "count", "size", "min", "max", "first", "last", "std", "median", "shift", "nunique":
        show(f"group {operation}", getattr(grouped, operation)())
    for operation in "idxmax", "any", "prod", "cummax", "ffill":
        show(f"group {operation}", getattr(grouped["amount"], operation)())
    show("asof", pd.merge_asof(frame, frame[::2], on="number", by="key"))
    show("groups of two keys", frame.groupby([frame["key"] % 509, frame["key"] % 521]).sum())
    show("group transform", grouped.transform("sum"))


def selections(kind: str) -> None:
    order = rng.permutation(COUNT)
    frame = pd.DataFrame({"one": order.astype(kind), "two": order.astype(kind)})
    show(f"take {kind}", frame.take(order))
    show(f"take of one column {kind}", frame[["one"]].copy().take(order))
    show(f"reindex {kind}", frame["one"].reindex(order + 9).isna())
    show(f"filled rows {kind}", pd.DataFrame(frame.to_numpy().copy("C"), copy=False)[::-1].reindex(order + 9, fill_value=frame.iat[0, 0]))


def corners(kind: str) -> None:
    """Too short to train anything. It shows whether sums of NaNs and infinities have the installed package's bits."""
    values = rng.choice([np.nan, -np.nan, np.inf, -np.inf, 0.0, -0.0, 0.1, 3e38], 4096).astype(kind)
    grouped = pd.Series(values).groupby(np.arange(len(values)) // 4)
    for operation in "sum", "mean", *(() if "c" in kind else ("prod", "var", "cumsum", "cumprod", "skew")):
        for skipna in True, False:
            show(f"corners of group {operation} {kind}", getattr(grouped, operation)(skipna=skipna))


def parts(kind: str) -> None:
    """Trains nothing. It shows whether keys that are numbered a part at a time get the installed package's numbers."""
    keys = rng.integers(0, 5000, 20_000).astype(kind)
    if "f" in kind or "M" in kind:
        keys.put(rng.integers(0, len(keys), 500), np.array([np.nan, -np.nan, -0.0, 0.0] if "f" in kind else ["NaT"], kind))
    column = pd.Series(keys[::-2], copy=False)
    for has_sentinel in True, False:
        for name, answer in zip(("labels", "keys"), pd.factorize(column, use_na_sentinel=has_sentinel), strict=True):
            show(f"{name} by parts {kind}", answer)
    show(f"duplicates by parts {kind}", {keep: column.duplicated(keep) for keep in ("first", "last", False)})
    show(f"distinct by parts {kind}", column.unique())
    for drops_nans in True, False:
        show(f"counts by parts {kind}", column.value_counts(sort=False, dropna=drops_nans).reset_index())
    table = pd.DataFrame({"one": rng.random(len(column)), "two": pd.array(rng.choice([*range(9), None], len(column)), "Int64")})
    for operation in "sum", "prod", "mean", "var", "min", "max", "first", "last":
        show(f"{operation} by ranges {kind}", getattr(table.groupby(column), operation)().astype("f8"))
    by_rows = rng.random((len(column), 6)).astype("f4" if "4" in kind else "f8")
    for cells in by_rows, by_rows[::-1, ::-2], (by_rows * 100).astype("i1"):
        grouped = pd.DataFrame(cells, copy=False).groupby(column)
        show(f"rows by ranges {kind}", pd.concat([grouped.mean(), grouped.max()], axis=1, ignore_index=True))
    # pandas cannot merge on `unsigned long long`.
    left = pd.DataFrame({"key": column.to_numpy().view(column.dtype.name) if kind == "Q" else column, "row": column.index})
    for right in left[::7], left[::7].dropna().drop_duplicates("key"):
        for how, is_sorted in ("inner", False), ("left", False), ("outer", False), ("inner", True):
            show(f"{how} merge by parts {kind}", left.merge(right, how, on="key", sort=is_sorted))
    show(f"groups by parts {kind}", column.groupby([column, column.index % 97], sort=False).ngroup())


for kind in "i8", "i4", "u8", "f8":
    merges(kind)
groups()
for kind in "?", "i1", "i4", "i8", "f4", "f8":
    selections(kind)
if "FARSIDE_PROFILE" not in os.environ:
    for kind in "f4", "f8", "c16":
        corners(kind)
    for kind in "i2", "i4", "u4", "i8", "u8", "q", "Q", "f4", "f8", "M8[s]":
        parts(kind)
