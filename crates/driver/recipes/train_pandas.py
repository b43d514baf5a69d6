# mypy: disable-error-code="import-not-found, import-untyped"
"""Drives pandas' merges, groups and selections over the common types, and prints a digest of each answer."""

import os
import subprocess
import sys
import zlib
from typing import Any

import numpy as np
import pandas as pd

COUNT = 1 << 19
rng = np.random.default_rng(1)


def show(name: str, answer: Any) -> None:
    print(name, zlib.crc32(b"".join(column.to_numpy().tobytes() for _, column in pd.DataFrame(answer).items())))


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
    for operation in "sum", "mean", "count", "size", "min", "max", "first", "last", "std", "median", "cumsum", "shift", "nunique":
        show(f"group {operation}", getattr(grouped, operation)())
    for operation in "idxmax", "any", "prod", "cummax", "cumprod", "ffill", "quantile":
        show(f"group {operation}", getattr(grouped["amount"], operation)())
    show("asof", pd.merge_asof(frame, frame[::2], on="number", by="key"))
    show("groups of two keys", frame.groupby([frame["key"] % 509, frame["key"] % 521]).sum())
    show("ranks", {"all": frame["amount"].rank(), "in groups": grouped["amount"].rank()})
    show("group transform", grouped.transform("sum"))


def selections(kind: str) -> None:
    """Trains nothing, as numpy gathers for these."""
    order = rng.permutation(COUNT // 4)
    frame = pd.DataFrame({"one": order.astype(kind), "two": order.astype(kind)})
    show(f"take {kind}", frame.take(order))
    show(f"take of one column {kind}", frame[["one"]].copy().take(order))
    show(f"reindex {kind}", frame["one"].reindex(order + 9).isna())
    show(f"filled rows {kind}", pd.DataFrame(frame.to_numpy().copy("C"), copy=False)[::-1].reindex(order + 9, fill_value=frame.iat[0, 0]))


def many_keys(kind: str) -> None:
    """Trains nothing. It shows whether the stand-ins for hash tables agree with those."""
    rare: Any = {"f8": [0.0, -0.0], "M8[s]": ["NaT"]}.get(kind, [0])
    keys = np.append(rng.integers(-1 << 62, 1 << 62, 20_000).astype(kind), np.array(rare * 9, kind))
    left, right = (pd.DataFrame({"key": rng.choice(keys, 30_000), "number": rng.integers(0, 9, 30_000)}) for _ in "lr")
    key, distinct = left["key"], right.drop_duplicates("key")
    for how in "inner", "left", "outer":
        show(f"{how} merges of many keys {kind}", pd.concat([left.merge(it, how, on="key") for it in (right, distinct, right[:99])]))
    show(f"repeats of many keys {kind}", {keep: key.duplicated(keep) for keep in ("first", "last", False)})
    show(f"lookups of many keys {kind}", {"isin": key.isin(right["key"]), "map": key.map(distinct.set_index("key")["number"])})
    for answer in *key.factorize(), *key.factorize(use_na_sentinel=False), key.unique(), key.value_counts().reset_index():
        show(f"numbers of many keys {kind}", answer)
    show(f"groups of many keys {kind}", left.groupby(["key", "number"]).size().reset_index().assign(unique=pd.Index(key).is_unique))


def texts(nulls: int) -> None:
    """Trains nothing. It shows whether the stand-ins for pyarrow's functions agree with those."""
    words = np.array([f"{number:é>{number % 47}}"[1:] for number in range(20_000)] + [None] * nulls)
    left, right = (pd.DataFrame({"key": pd.array(rng.choice(words, 15_000), "string[pyarrow]")}).reset_index() for _ in "lr")
    left = pd.concat([left[9:], right, left], ignore_index=True)
    key = left["key"]
    answers = [left.merge(right, how, on="key") for how in ("inner", "left", "outer")]
    answers += [key.isin(right["key"]), key.unique(), key.reindex(rng.permutation(2 * len(key)))]
    for flag in True, False:
        answers += [key.value_counts(dropna=flag), left.groupby("key", dropna=flag).sum(), *key.factorize(use_na_sentinel=flag)]
        answers += [key.sort_values(ascending=flag, na_position=place) for place in ("first", "last")]
    for number, answer in enumerate(answers):
        print(f"text {number} with {nulls} nulls", zlib.crc32(pd.DataFrame(answer).to_csv(na_rep="null").encode()))


if "FARSIDE_TRAINING_BUDGET" not in os.environ:
    for kind in "i8", "i4", "u8", "f8":
        merges(kind)
    groups()
    # The stand-ins are put in place as pandas is imported, and would hide most of the tuned loops.
    if "FARSIDE_PROFILE" not in os.environ:
        sys.stdout.flush()
        subprocess.run([sys.executable, *sys.orig_argv[1:]], env=os.environ | {"FARSIDE_TRAINING_BUDGET": str(1 << 18)}, check=True)
else:
    for kind in "i8", "i4", "u8", "f8", "M8[s]":
        many_keys(kind)
    for kind in "?", "i1", "i4", "i8", "f4", "f8", "c16", "M8[ns]":
        selections(kind)
    for nulls in (0, 99) if "pyarrow" in sys.modules else ():
        texts(nulls)
