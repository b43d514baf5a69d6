"""Farside's optional API. A script needs none of it to run on far memory, or to survive a lender's death."""

from __future__ import annotations

import ctypes
import dataclasses
import errno
import json
import os

__all__ = ["Stats", "stats", "sync"]

# The runtime is part of this process only if `farside run` has put it there.
_process = ctypes.CDLL(None, use_errno=True)
_ADVICE, _GREET, _SYNC = int.from_bytes(b"FARS", "big"), 20, 21


@dataclasses.dataclass(frozen=True)
class Stats:
    """This process's totals so far. They have the names and meanings of the keys that `farside run --stats` writes."""

    elapsed_seconds: float
    local_memory_bytes: int
    peak_local_bytes: int
    peak_far_bytes: int
    peak_reserved_bytes: int
    fetched_bytes: int
    written_bytes: int
    faults: int
    stall_seconds: float
    thrashing_seconds: float
    under_replicated_bytes: int


def _ask_the_job(question: int) -> int:
    """A job answers this advice for all of its descendants, and no kernel knows it. An `errno` is negated."""
    while (answer := _process.madvise(ctypes.c_void_p(question), ctypes.c_size_t(0), _ADVICE)) < 0:
        if ctypes.get_errno() != errno.EINTR:
            return -ctypes.get_errno()
    return int(answer)


def sync() -> None:
    """Returns once every heap write before the call is on two lenders, or raises `OSError`. Outside a job it returns at once."""
    if hasattr(_process, "farside_sync"):
        number = ctypes.get_errno() if _process.farside_sync() != 0 else 0
    else:
        number = max(0, -_ask_the_job(_SYNC)) if _ask_the_job(_GREET) == 1 else 0
    if number:
        raise OSError(number, f"cannot sync far memory: {os.strerror(number)}")


def stats() -> Stats | None:
    """The figures, or `None` outside a job."""
    if not hasattr(_process, "farside_stats"):
        return None
    text = ctypes.create_string_buffer(0)
    while (length := _process.farside_stats(text, ctypes.c_size_t(len(text)))) >= len(text):
        text = ctypes.create_string_buffer(2 * length + 1)
    if length == 0:
        return None
    figures = json.loads(text.value)
    return Stats(**{field.name: figures[field.name] for field in dataclasses.fields(Stats)})
