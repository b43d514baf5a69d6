# mypy: disable-error-code="import-not-found, import-untyped"
"""Numbers keys by sweeps where pandas' hash table would not fit in the budget. It is the module `pandas._libs.keys`.

A probe of a far table costs hundreds of nanoseconds however well it is tuned. All that pandas asks of most tables follows from
each row's *first row*, the first that has its key, and pandas_keys.h finds those by partitions. The stand-ins here are used only in
a job, and leave few keys, missing values and rare types to pandas' own code.
"""

from __future__ import annotations

import ctypes
import os
import random
import sys
from collections.abc import Callable
from functools import cached_property, wraps
from types import SimpleNamespace
from typing import Any

import numpy as np
from pandas._libs import hashtable, index
from pandas.core import algorithms, sorting

ask_budget = getattr(ctypes.PyDLL(None), "farside_budget_bytes", None)
if ask_budget:
    ask_budget.restype = ctypes.c_size_t
# A training is no job, and names a budget by which to check this code.
NAMED_BUDGET = "FARSIDE_TRAINING_BUDGET"
has_budget = bool(ask_budget) or NAMED_BUDGET in os.environ


def room_bytes() -> int:
    """How much may be used at random."""
    return int(os.environ.get(NAMED_BUDGET) or (ask_budget and ask_budget()) or 0) // 3 or sys.maxsize


def outnumber(most: int, values: Any, words_of: Callable[[Any], Any]) -> bool:
    """Whether over `most` are distinct, roughly. One key in 256 is counted, in batches at random, until the rest can hardly matter."""
    if len(values) <= most:
        return False
    starts = range(0, len(values), most // 32 + 1)
    seen: set[int] = set()
    counts = []
    for start in random.Random(0).sample(starts, len(starts)):
        words = words_of(values[start : start + starts.step]).view("u8") * np.uint64(0x9E3779B97F4A7C15)
        seen.update(words[words < 1 << 56].tolist())
        counts.append(256 * len(seen))
        growth = (counts[-1] - counts[(len(counts) - 1) // 2] + 256) * 2 * len(starts) // len(counts)
        if counts[-1] > most or (len(counts) >= 8 and counts[-1] + growth <= most):
            break
    return counts[-1] > most


def words_of(values: Any) -> Any:
    """Equal keys, and no others, have equal words. Adding zero makes one of both zeros."""
    return (values + 0.0).view("i8") if values.dtype == "f8" else np.ascontiguousarray(values, "i8")


def are_many(values: Any) -> bool:
    """Whether these keys are for the stand-ins. A table takes about 32 bytes for each."""
    most = room_bytes() // 32
    if type(values) is not np.ndarray or values.ndim != 1 or len(values) <= most:
        return False
    is_plain = values.dtype in ("i8", "u8", "i4", "u4") or (values.dtype == "f8" and not np.isnan(values).any())
    return is_plain and outnumber(most, values, words_of)


def first_rows(values: Any) -> Any:
    return hashtable.first_rows(words_of(values), min(room_bytes(), 64 * len(values) + 1))


def numbered(values: Any) -> Any:
    """The number of each row's key, in the order of first rows; and which rows are such."""
    return hashtable.number_rows(first_rows(values))


def places(wanted: Any, keys: Any) -> Any:
    """Where each is last among the `keys`, or -1."""
    firsts = first_rows(np.concatenate([keys[::-1], wanted]))[len(keys) :]
    return np.maximum(np.subtract(len(keys) - 1, firsts, out=firsts), -1, out=firsts)


def factorized(values: Any, are_missing: Any) -> tuple[Any, Any]:
    """The rows' numbers, with -1 where they are missing, and the keys."""
    if not np.any(are_missing):
        codes, are_first = numbered(values)
        return codes, values[are_first]
    codes = np.full(len(values), -1)
    codes[~are_missing], keys = factorized(values[~are_missing], False)
    return codes, keys


class PassingTable:
    """For the modules that make a table, ask one of these things of it, and drop it."""

    def factorize(self, values: Any, na_sentinel: int = -1, na_value: Any = None, mask: Any = None, ignore_na: bool = True) -> Any:
        if mask is None and na_sentinel == -1 and (na_value is None or type(na_value) is int) and are_many(values):
            return factorized(values, ignore_na and na_value is not None and values == na_value)[::-1]
        return super().factorize(values, na_sentinel, na_value, mask, ignore_na)  # type: ignore[misc]

    def unique(self, values: Any, **named: Any) -> Any:
        if not named and are_many(values):
            return values[numbered(values)[1]]
        return super().unique(values, **named)  # type: ignore[misc]

    def get_labels_groupby(self, values: Any) -> Any:
        return factorized(values, values < 0) if are_many(values) else super().get_labels_groupby(values)  # type: ignore[misc]


class Factorizer:
    """A merge's. If the first side has many keys, it keeps just those, and is its own `table` and `uniques`."""

    def __init__(self, pandas_own: Any) -> None:
        self.pandas_own, self.is_new = pandas_own, True
        self.keys: Any = None

    def __getattr__(self, name: str) -> Any:
        if self.keys is None:
            return getattr(self.pandas_own, name)
        return {"table": self, "uniques": self, "get_count": self.keys.__len__, "hash_inner_join": self.join}[name]

    def factorize(self, values: Any, mask: Any = None) -> Any:
        if self.keys is not None:
            known = len(self.keys)
            codes, self.keys = factorized(np.concatenate([self.keys, values]), False)
            return codes[known:]
        was_new, self.is_new = self.is_new, False
        if not (was_new and mask is None and are_many(values)):
            return self.pandas_own.factorize(values, mask=mask)
        codes, self.keys = factorized(values, False)
        return codes

    def lookup(self, values: Any, mask: None = None) -> Any:
        return places(values, self.keys)

    def join(self, values: Any, mask: None = None) -> tuple[Any, Any]:
        found = self.lookup(values)
        return found[found >= 0], np.flatnonzero(found >= 0)

    def to_array(self) -> Any:
        return self.keys


class Engine:
    """An index's. Its table is not built to be asked once for many keys."""

    def prefers_sweeps(self: Any) -> bool:
        return not self.is_mapping_populated and are_many(self.values)

    @cached_property
    def is_unique(self: Any) -> bool:
        if not (self.is_monotonic_increasing or self.is_monotonic_decreasing) and self.prefers_sweeps():
            return bool(numbered(self.values)[1].all())
        return bool(super().is_unique)  # type: ignore[misc]

    def get_indexer(self: Any, wanted: Any) -> Any:
        if wanted.dtype == self.values.dtype and wanted.ndim == 1 and len(wanted) > len(self.values) // 64 and self.prefers_sweeps():
            return places(wanted, self.values)
        return super().get_indexer(wanted)  # type: ignore[misc]


def duplicated(values: Any, keep: Any = "first", mask: Any = None) -> Any:
    if mask is not None or keep not in ("first", "last", False) or not are_many(values):
        return None
    later = keep != "last" and ~numbered(values)[1]
    return later if keep == "first" else later | ~numbered(values[::-1])[1][::-1]


def value_count(values: Any, dropna: bool, mask: Any = None) -> Any:
    if mask is not None or not are_many(values):
        return None
    codes, keys = factorized(values, False)
    # What else is returned depends on the version.
    return keys, np.bincount(codes), *hashtable.value_count(values[:0], dropna)[2:]


def ismember(arr: Any, values: Any) -> Any:
    return places(arr, values) >= 0 if are_many(values) and arr.dtype == values.dtype and arr.ndim == 1 else None


def offer(owner: Any, name: str, stand_in: Callable[..., Any]) -> None:
    """Has a function ask its stand-in first, which declines by `None`."""
    function = getattr(owner, name)

    @wraps(function)
    def call(*arguments: Any, **named: Any) -> Any:
        answer = stand_in(*arguments, **named)
        return function(*arguments, **named) if answer is None else answer

    setattr(owner, name, call)


def mixed(ours: type, theirs: type) -> type:
    return type(theirs.__name__, (ours, theirs), {})


def stand_in_for(kind: str) -> None:
    algorithms._hashtables[kind.lower()] = mixed(PassingTable, getattr(hashtable, f"{kind}HashTable"))
    if kind.startswith("Int"):
        factorizer = getattr(hashtable, f"{kind}Factorizer")
        setattr(hashtable, f"{kind}Factorizer", lambda *arguments, **named: Factorizer(factorizer(*arguments, **named)))
        setattr(index, f"{kind}Engine", mixed(Engine, getattr(index, f"{kind}Engine")))


if has_budget:
    for each in "Int64", "UInt64", "Int32", "UInt32", "Float64":
        stand_in_for(each)
    sorting.hashtable = SimpleNamespace(**{**vars(hashtable), "Int64HashTable": algorithms._hashtables["int64"]})
    for function in duplicated, value_count, ismember:
        offer(hashtable, function.__name__, function)
    # It is being imported, and has taken this by name.
    if hasattr(groups := sys.modules.get("pandas.core.groupby.generic"), "duplicated"):
        offer(groups, "duplicated", duplicated)
