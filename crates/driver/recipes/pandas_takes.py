# mypy: disable-error-code="import-not-found, import-untyped"
"""Chooses for each `take` and join between the wheel's own code and a tuned loop. It is the module `pandas._libs.takes`.

If all that is used at random fits in the budget, the loop only sweeps far memory. Page faults serve that on other threads, where a tuned
loop checks and looks ahead on its own. Any other `take` is gathered by numpy: pandas has too many loops for it to train them all.
"""

from __future__ import annotations

import sys
from collections.abc import Callable
from functools import partial, wraps
from importlib.machinery import PathFinder
from importlib.util import module_from_spec
from typing import Any

import numpy as np
from pandas import _libs
from pandas._libs.keys import has_budget, room_bytes
from pandas.core.array_algos import take

Function = Callable[..., Any]


def loaded_again(spec: Any) -> Any:
    module = module_from_spec(spec)
    spec.loader.exec_module(module)
    return module


def wheels(name: str) -> Any:
    return loaded_again(PathFinder.find_spec(f"pandas._libs.{name}", _libs.__path__))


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


def join_by_size(tuned: Function, stock: Function) -> Function:
    @wraps(tuned)
    def join(left: Any, right: Any, *more: Any, **named: Any) -> Any:
        return (stock if 8 * (len(left) + len(right)) <= room_bytes() else tuned)(left, right, *more, **named)

    return join


if has_budget:
    tuned_algos, _libs.algos = _libs.algos, wheels("algos")
    wheels_take, _libs.algos = loaded_again(take.__spec__), tuned_algos
    take._get_take_nd_function = take_function
    joins, wheels_join = vars(sys.modules["pandas._libs.join"]), wheels("join")
    for name in "inner_join", "left_outer_join", "full_outer_join":
        joins[name] = join_by_size(joins[name], getattr(wheels_join, name))
