# mypy: disable-error-code="import-not-found, import-untyped"
"""Numbers keys by sweeps where pandas' hash table would not fit in the budget. It is the module `pandas._libs.keys`.

A probe of a far table costs hundreds of nanoseconds however well it is tuned. All that pandas asks of most tables follows from
each row's *first row*, the first that has its key, and pandas_keys.h finds those by partitions. The stand-ins here are used only in
a job. They leave a table that fits to the wheel's code, which is then the quickest, and missing values and rare types to the tuned tables.
"""

from __future__ import annotations

import ctypes
import os
import random
import sys
from collections.abc import Callable
from functools import cached_property, partial
from importlib.machinery import PathFinder
from importlib.util import module_from_spec
from types import SimpleNamespace
from typing import Any

import numpy as np
from pandas import _libs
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


def table_bytes() -> int:
    """How much page faults keep local, if it is all that is used at random: half the budget."""
    return room_bytes() * 3 // 2


def loaded_again(spec: Any) -> Any:
    module = module_from_spec(spec)
    spec.loader.exec_module(module)
    return module


def wheels(name: str) -> Any:
    return loaded_again(PathFinder.find_spec(f"pandas._libs.{name}", _libs.__path__))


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


def are_many(values: Any, mask: Any = None) -> bool | None:
    """Whether a table of these keys would not fit. `None` if they are not for the stand-ins, and have not been counted."""
    # A table has a power of two of slots, of 16 bytes each, and doubles when it is three quarters full.
    most = (1 << (table_bytes() // 16).bit_length()) * 3 // 8
    if type(values) is not np.ndarray or values.ndim != 1:
        return None
    if len(values) <= most:
        return False
    is_plain = values.dtype in ("i8", "u8", "i4", "u4") or (values.dtype == "f8" and not np.isnan(values).any())
    return outnumber(most, values, words_of) if is_plain and mask is None else None


def tables_for(many: bool | None) -> Any:
    return wheels_tables if many is False else tuned_tables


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

    def __init__(self, name: str, size_hint: int) -> None:
        self.name, self.size_hint = name, size_hint

    def pandas_own(self, many: bool | None) -> Any:
        return getattr(tables_for(many), self.name)(self.size_hint)

    def factorize(self, values: Any, na_sentinel: int = -1, na_value: Any = None, mask: Any = None, ignore_na: bool = True) -> Any:
        if (many := are_many(values, mask)) and na_sentinel == -1 and (na_value is None or type(na_value) is int):
            return factorized(values, ignore_na and na_value is not None and values == na_value)[::-1]
        return self.pandas_own(many).factorize(values, na_sentinel, na_value, mask, ignore_na)

    def unique(self, values: Any, mask: Any = None) -> Any:
        return values[numbered(values)[1]] if (many := are_many(values, mask)) else self.pandas_own(many).unique(values, mask=mask)

    def get_labels_groupby(self, values: Any) -> Any:
        return factorized(values, values < 0) if (many := are_many(values)) else self.pandas_own(many).get_labels_groupby(values)

    def map_locations(self, values: Any) -> None:
        self.keys = values

    def lookup(self, values: Any) -> Any:
        if many := are_many(self.keys):
            return places(values, self.keys)
        table = self.pandas_own(many)
        table.map_locations(self.keys)
        return table.lookup(values)


class Factorizer:
    """A merge's. Once a side has many keys, it keeps just the keys, and is its own `table` and `uniques`."""

    def __init__(self, name: str, size_hint: int, **named: Any) -> None:
        self.make = lambda tables: getattr(tables, name)(size_hint, **named)
        self.keys: Any = None

    @cached_property
    def pandas_own(self) -> Any:
        return self.make(tuned_tables)

    def __getattr__(self, name: str) -> Any:
        if self.keys is None:
            return getattr(self.pandas_own, name)
        return {"table": self, "uniques": self, "get_count": self.keys.__len__, "hash_inner_join": self.join}[name]

    def factorize(self, values: Any, mask: Any = None) -> Any:
        if self.keys is None:
            if mask is None and "pandas_own" not in vars(self):
                self.pandas_own = self.make(wheels_tables)
            if not are_many(values, mask):
                return self.pandas_own.factorize(values, mask=mask)
            self.keys = self.pandas_own.uniques.to_array()
        known = len(self.keys)
        codes, self.keys = factorized(np.concatenate([self.keys, values]) if known else values, False)
        return codes[known:]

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
        return not self.is_mapping_populated and bool(are_many(self.values))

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
    if not (many := are_many(values, mask)) or keep not in ("first", "last", False):
        return tables_for(many).duplicated(values, keep, mask)
    later = keep != "last" and ~numbered(values)[1]
    return later if keep == "first" else later | ~numbered(values[::-1])[1][::-1]


def value_count(values: Any, dropna: bool, mask: Any = None) -> Any:
    if not (many := are_many(values, mask)):
        return tables_for(many).value_count(values, dropna, mask)
    codes, keys = factorized(values, False)
    # What else is returned depends on the version.
    return keys, np.bincount(codes), *value_count(values[:0], dropna)[2:]


def ismember(arr: Any, values: Any) -> Any:
    if (many := are_many(values)) and arr.dtype == values.dtype and arr.ndim == 1:
        return places(arr, values) >= 0
    return tables_for(many).ismember(arr, values)


def stand_in_for(kind: str) -> None:
    algorithms._hashtables[kind.lower()] = partial(PassingTable, f"{kind}HashTable")
    if kind.startswith("Int"):
        setattr(hashtable, f"{kind}Factorizer", partial(Factorizer, f"{kind}Factorizer"))
        setattr(index, f"{kind}Engine", type(f"{kind}Engine", (Engine, getattr(index, f"{kind}Engine")), {}))


if has_budget:
    tuned_tables, wheels_tables = (SimpleNamespace(**vars(module)) for module in (hashtable, wheels("hashtable")))
    for each in "Int64", "UInt64", "Int32", "UInt32", "Float64":
        stand_in_for(each)
    sorting.hashtable = SimpleNamespace(**{**vars(hashtable), "Int64HashTable": algorithms._hashtables["int64"]})
    hashtable.duplicated, hashtable.value_count, hashtable.ismember = duplicated, value_count, ismember
    # It is being imported, and has taken this by name.
    if hasattr(groups := sys.modules.get("pandas.core.groupby.generic"), "duplicated"):
        vars(groups)["duplicated"] = duplicated
