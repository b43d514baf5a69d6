# mypy: disable-error-code="import-not-found, import-untyped"
"""Chooses for each `take`, join and sum of groups between the wheel's own code and a tuned loop. It is the module `pandas._libs.takes`.

If all that is used at random fits in the budget, the loop only sweeps far memory. Page faults serve that on other threads, where a tuned
loop checks and looks ahead on its own. Any other `take` is gathered by numpy: pandas has too many loops for it to train them all.
"""

from __future__ import annotations

import sys
from collections.abc import Callable
from functools import WRAPPER_ASSIGNMENTS, partial, wraps
from typing import Any

import numpy as np
from pandas import _libs
from pandas._libs import groupby, lib
from pandas._libs.keys import has_budget, loaded_again, room_bytes, table_bytes, wheels
from pandas.core.array_algos import take

Function = Callable[..., Any]


def batches_of(indices: Any) -> list[slice]:
    length = room_bytes() // 64 + 1
    return [slice(start, start + length) for start in range(0, len(indices), length)]


def is_sweep(indices: Any, rows: int) -> bool:
    """As a filter's are, unless it keeps few rows."""
    return len(indices) > rows // 32 and all((np.diff(indices[batch.start : batch.stop + 1]) >= 0).all() for batch in batches_of(indices))


def take_by_size(whole: Function, piecewise: Function, axis: int, values: Any, indices: Any, out: Any, *fill: Any, **named: Any) -> None:
    rows = values.shape[axis]
    if abs(values.strides[axis]) * rows <= room_bytes() or values.ndim > 2 or values.dtype.hasobject or is_sweep(indices, rows):
        whole(values, indices, out, *fill, **named)
        return
    for column in range(len(values)) if axis else [0]:
        for batch in batches_of(indices):
            # The wheel's function casts and fills.
            wanted = indices[batch]
            places = np.where((wanted == -1) & named.get("allow_fill", True), -1, np.arange(len(wanted)))
            piece, to = (values[column][wanted][None], out[column : column + 1, batch]) if axis else (values[wanted], out[batch])
            piecewise(piece, places, to, *fill, **named)


def take_function(ndim: int, arr_dtype: Any, out_dtype: Any, axis: int = 0, mask_info: Any = None) -> Function:
    function = partial(wheels_take._get_take_nd_function, ndim, arr_dtype, out_dtype, axis)
    return partial(take_by_size, function(mask_info), function(None), axis % ndim)


def by_size(tuned: Function, stock: Function, random_bytes: Function) -> Function:
    @wraps(tuned, (*WRAPPER_ASSIGNMENTS, "__signatures__"))
    def call(*arguments: Any, **named: Any) -> Any:
        return (stock if random_bytes(*arguments, **named) <= table_bytes() else tuned)(*arguments, **named)

    return call


if has_budget:
    tuned_algos, _libs.algos = _libs.algos, wheels("algos")
    wheels_take, _libs.algos = loaded_again(take.__spec__), tuned_algos
    take._get_take_nd_function = take_function
    joins, wheels_join = vars(sys.modules["pandas._libs.join"]), wheels("join")
    for name in "inner_join", "left_outer_join", "full_outer_join":
        joins[name] = by_size(joins[name], getattr(wheels_join, name), lambda left, right, *_, **__: 16 * (len(left) + len(right)))
    reductions, wheels_groupby = vars(groupby), wheels("groupby")
    for name in reductions.keys() & {f"group_{it}" for it in ("sum", "prod", "mean", "var", "min", "max", "nth", "last", "idxmin_idxmax")}:
        reductions[name] = by_size(reductions[name], getattr(wheels_groupby, name), lambda out, *_, **__: 4 * out.nbytes)
    lib.count_level_2d = by_size(groupby.count_level_2d, lib.count_level_2d, lambda mask, labels, max_bin: 8 * len(mask) * max_bin)
