# mypy: disable-error-code="import-not-found, import-untyped"
"""Drives numpy's random passes over the common types, and prints a digest of each answer."""

import os
import warnings
import zlib
from collections.abc import Callable
from typing import Any

import numpy as np

COUNT = 1 << 19
WAYS: Any = "stable", None
rng = np.random.default_rng(1)
at = rng.integers(0, COUNT, COUNT)


def show(name: str, answer: Any) -> None:
    array = np.asarray(answer)
    form = type(answer).__name__, array.dtype.char, array.dtype.byteorder, array.dtype.metadata, array.shape, array.flags.num
    print(name, zlib.crc32(repr(form).encode() + array.tobytes()))


def copies(kind: str) -> None:
    table = at.astype(kind)
    show(f"index {kind}", table[at])
    show(f"index by a matrix {kind}", table[at.reshape(2, -1)[:, 1:]])
    show(f"two indices {kind}", table.reshape(-1, 4)[at >> 2, at & 3])
    show(f"take {kind}", table.take(at))
    table[at] = table.copy()
    table.reshape(-1, 4)[at >> 2, at & 3] = table.copy()
    table.put(at, table.copy())
    show(f"assign {kind}", table)


def rows(width: int) -> None:
    table = np.resize(at, (COUNT // 8, width)).astype("f4")
    order = rng.permutation(len(table))
    show(f"take rows of {width}", table.take(order, axis=0))
    show(f"index rows of {width}", table[order])
    table[order] = table.copy()
    show(f"assign rows of {width}", table)


def updates(kind: str) -> None:
    table, values = np.zeros(COUNT, kind), at.astype(kind)
    for operation in np.add, np.subtract, np.minimum, np.maximum:
        operation.at(table, at, values)
        show(f"{operation.__name__}.at {kind}", table)


def orders(kind: str) -> None:
    keys = at[: COUNT // 2].astype(kind)
    show(f"argsort {kind}", np.argsort(keys, kind="stable"))
    show(f"lexsort {kind}", np.lexsort([keys, keys[::-1], keys[::-1]]))
    show(f"searchsorted {kind}", [np.sort(at.astype(kind)).searchsorted(keys, side) for side in ("left", "right")])


def ties(kind: str) -> None:
    """Arrays that are long enough for our own sorts and searches."""
    ends = [-np.inf, -0.0, 0.0, np.inf] if "f" in kind else [np.iinfo(kind).min, np.iinfo(kind).max] if "M" not in kind else ["NaT"]
    for distinct in 3, 1000, COUNT:
        keys = (at[: COUNT // 3] % distinct).astype(kind)
        for name, rare in ("none", keys[:1]), ("ends", ends), ("NaN", [np.nan] if "f" in kind else []):
            keys.put(at[:1000] // 3, np.array(rare, kind))
            show(f"ties of {distinct} and {name} {kind}", [it.argsort(kind=way) for it in (keys, np.sort(keys)) for way in WAYS])
            show(f"distinct of {distinct} and {name} {kind}", np.unique(keys))
            places = [table.searchsorted(keys, side) for table in (keys, np.sort(keys)[distinct % 7 :: 2]) for side in ("left", "right")]
            show(f"places among {distinct} and {name} {kind}", places)


def two_nans(kind: str) -> None:
    """Too short to train anything. It shows which of two NaNs survives."""
    nans = np.array([np.nan, -np.nan] * 32, kind)
    signalling = (np.full_like(nans, np.inf).view(f"u{nans.itemsize}") + 1).view(kind)
    for operation in np.add, np.subtract, np.multiply, np.minimum, np.maximum:
        show(f"{operation.__name__}.at of two NaNs {kind}", updated(operation, nans, -nans))
        for pair in (nans, signalling), (signalling, nans):
            outcome(f"{operation.__name__}.at of a signalling NaN {kind}", lambda *it: updated(*it).view("u1"), operation, *pair)
    show(f"bincount of two NaNs {kind}", np.bincount(np.arange(len(nans)) // 2, nans))


def elementwise(kind: str) -> list[tuple[str, Any]]:
    functions = [(name, it) for name, it in sorted(vars(np).items()) if isinstance(it, np.ufunc) and not it.signature]
    return [(name, it) for name, it in functions if any(types.startswith(np.dtype(kind).char * it.nin) for types in it.types)]


def rounding(kind: str) -> None:
    """Too short to train anything. It shows whether the build rounds as the installed one does."""
    left, right = (rng.normal(size=(2, 4096)) + (1j if "c" in kind else 0) * rng.normal(size=(2, 4096))).astype(kind)
    for name, function in elementwise(kind):
        show(f"{name} {kind}", np.nan_to_num(function(*[left, right][: function.nin])))
    square = left.reshape(64, 64)
    show(f"reductions {kind}", [left.sum(), left.std(), left[:40].prod(), left @ right, np.einsum("i,i", left, right)])
    show(f"products {kind}", [square @ square, np.einsum("ij,jk", square, square), square.cumsum(0)])


def outcome(name: str, function: Callable[..., Any], *arguments: Any) -> None:
    """Shows all that a caller can see but the sign of a NaN: values, strides and warnings."""
    with warnings.catch_warnings(record=True) as caught, np.errstate(all="warn"):
        warnings.simplefilter("always")
        answer = np.asarray(function(*arguments))
    show(name, repr([answer.tolist(), answer.strides, [str(warning.message) for warning in caught]]))


def updated(operation: Any, table: Any, values: Any) -> Any:
    table = table.copy()
    operation.at(table, np.arange(len(table)), values)
    return table


def corners(kind: str) -> None:
    """What C leaves to the compiler."""
    limits = np.finfo(kind)
    sizes = np.array([0, limits.smallest_subnormal, 1.5, 3e9, 5e9, 1e19, limits.max, np.inf, np.nan]).astype(kind)
    left, right = (grid.ravel() for grid in np.meshgrid(*[np.concatenate([sizes, -sizes])] * 2))
    for target in "?bBhHiIlLefd":
        outcome(f"cast of {kind} to {target}", left.astype, target)
    for name, function in elementwise(kind):
        outcome(f"corners of {name} {kind}", function, *[left, right][: function.nin])
    for operation in np.add, np.subtract, np.multiply, np.minimum, np.maximum, np.fmin, np.fmax:
        outcome(f"corners of {operation.__name__}.at {kind}", updated, operation, left, right)
    outcome(f"corners of bincount {kind}", np.bincount, np.arange(len(left)) // 2, left.real)
    outcome(f"corners of searchsorted {kind}", np.sort(left).searchsorted, right)
    outcome(f"corners of argsort {kind}", lambda: [left.argsort(), left.argsort(kind="stable")])
    matrix = left.reshape(len(sizes), -1)
    for table in matrix, matrix[:, None], matrix[..., None], left[:, None], matrix.T:
        for index in [], [1], [2, 0, -1]:
            outcome(f"{len(index)} rows of {table.shape} {kind}", table.__getitem__, index)


for kind in "i1", "i2", "i4", "i8", "c16", "U3", "U8":
    copies(kind)
for width in 3, 80:
    rows(width)
for kind in "i4", "i8", "f4", "f8":
    updates(kind)
    orders(kind)
orders("i2")
if "FARSIDE_PROFILE" not in os.environ:
    show("bincount", [np.bincount(at), np.bincount(at, at / 7)])
    for kind in "i4", "u4", "i8", "u8", "f4", "f8", "M8[s]":
        ties(kind)
    with np.errstate(all="ignore"):
        for kind in "f2", "f4", "f8", "c8", "c16":
            rounding(kind)
            corners(kind)
    for kind in "f4", "f8":
        two_nans(kind)
