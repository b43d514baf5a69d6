# mypy: disable-error-code="import-not-found, import-untyped"
"""Leaves a `take` or a join to the wheel's own code if all that it uses at random fits in the budget. It is the module `pandas._libs.small`.

Such a loop only sweeps far memory. Page faults serve that on other threads, where a tuned loop checks, looks ahead and sends on its own.
"""

from __future__ import annotations

import sys
from collections.abc import Callable
from functools import wraps
from importlib.machinery import PathFinder
from importlib.util import module_from_spec
from typing import Any

from pandas._libs.keys import UNBOUNDED, has_budget, room_bytes
from pandas.core.array_algos import take

Function = Callable[..., Any]


def wheels(name: str) -> Any:
    spec: Any = PathFinder.find_spec(f"pandas._libs.{name}", sys.modules["pandas._libs"].__path__)
    module = module_from_spec(spec)
    spec.loader.exec_module(module)
    return module


def by_size(tuned: Function, wheel: Any, random_bytes: Function) -> Function:
    stock = getattr(wheel, tuned.__name__, tuned)

    @wraps(tuned)
    def call(first: Any, second: Any, *more: Any, **named: Any) -> Any:
        return (stock if random_bytes(first, second) <= room_bytes() < UNBOUNDED else tuned)(first, second, *more, **named)

    return call


def column_bytes(values: Any, indices: Any) -> Any:
    return abs(values.strides[-1]) * values.shape[-1]


if has_budget:
    algos, join, tuned_join = wheels("algos"), wheels("join"), vars(sys.modules["pandas._libs.join"])
    for takes in take._take_1d_dict, take._take_2d_axis1_dict:
        takes.update({types: by_size(function, algos, column_bytes) for types, function in takes.items()})
    for name in "inner_join", "left_outer_join", "full_outer_join":
        tuned_join[name] = by_size(tuned_join[name], join, lambda left, right: 8 * (len(left) + len(right)))
