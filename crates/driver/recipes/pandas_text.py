# mypy: disable-error-code="import-not-found, import-untyped"
"""Serves pandas' columns of text by sweeps, and by numpy's tuned gathers. It is the module `pandas._libs.text`.

pyarrow holds that text, and cannot be tuned, so each of its random accesses is a round trip. The stand-ins here replace a few of its
functions, for `large_string` values that would not fit in the budget. Each gives the same answer, or `None` to leave the call to pyarrow.
"""

from __future__ import annotations

import sys
from bisect import bisect_left
from collections.abc import Callable, Iterator
from functools import partial, wraps
from itertools import pairwise
from typing import Any

import numpy as np
from pandas._libs.hashtable import hash_texts
from pandas._libs.keys import has_budget, numbered, outnumber, room_bytes

pa: Any = sys.modules.get("pyarrow")
pc: Any = sys.modules.get("pyarrow.compute")

BATCH = 1 << 18
# Text is gathered in aligned pieces.
PIECE = np.dtype("V32")


def chunks_of(texts: Any) -> list[Any]:
    return [chunk for chunk in getattr(texts, "chunks", [texts]) if len(chunk)]


def batches_of(texts: Any) -> Iterator[tuple[slice, Any]]:
    """Short arrays, each with its rows."""
    end = 0
    for chunk in chunks_of(texts):
        for start in range(0, len(chunk), BATCH):
            batch = chunk[start : start + BATCH]
            end += len(batch)
            yield slice(end - len(batch), end), batch


def chunked_like(model: Any, array: Any) -> Any:
    if not isinstance(model, pa.ChunkedArray):
        return array
    lengths = [len(chunk) for chunk in chunks_of(model)]
    return pa.chunked_array([array[end - length : end] for end, length in zip(np.cumsum(lengths), lengths, strict=True)])


def parts_of(batch: Any) -> tuple[Any, Any, Any]:
    """Its offsets from 0 on, its bytes, and which rows are not null."""
    _, offsets, data = batch.buffers()
    offsets = np.frombuffer(offsets, "i8", len(batch) + 1, 8 * batch.offset)
    first, end = offsets[0], offsets[len(batch)]
    return offsets - first, np.frombuffer(data or b"", "u1")[first:end], np.asarray(batch.is_valid())


def from_parts(offsets: Any, data: Any, valid: Any = None) -> Any:
    bits = None if valid is None or valid.all() else pa.py_buffer(np.packbits(valid, bitorder="little"))
    return pa.Array.from_buffers(pa.large_string(), len(offsets) - 1, [bits, pa.py_buffer(offsets), pa.py_buffer(data)])


def by_pyarrow(name: str, *arguments: Any, options: Any = None) -> Any:
    return pc.get_function(name).call(arguments, options)


class Gatherable:
    """A copy of some texts in numpy's arrays."""

    def __init__(self, texts: Any) -> None:
        # The start and the length of each. A null's length is -1.
        self.spans = np.empty((len(texts), 2), "i8")
        self.pieces = np.empty(texts.nbytes // PIECE.itemsize + 1, PIECE)
        end = 0
        for rows, batch in batches_of(texts):
            offsets, data, valid = parts_of(batch)
            self.spans[rows] = np.column_stack([offsets[: len(batch)] + end, np.where(valid, np.diff(offsets), -1)])
            self.pieces.view("u1")[end : end + len(data)] = data
            end += len(data)

    def take(self, indices: Any) -> Any:
        """For a batch of indices that are in bounds."""
        starts, lengths = self.spans.take(np.asarray(indices.fill_null(0)), axis=0).T
        are_null = (lengths < 0) | np.asarray(indices.is_null())
        lengths = np.where(are_null, 0, lengths)
        firsts = starts // PIECE.itemsize
        counts = (starts + lengths + PIECE.itemsize - 1) // PIECE.itemsize - firsts
        moves = firsts - (np.cumsum(counts) - counts)
        pieces = self.pieces.take(np.repeat(moves, counts) + np.arange(counts.sum()))
        # Every other row of this array is what lies between two of the texts.
        starts = starts - moves * PIECE.itemsize
        spaced = from_parts(np.column_stack([starts, starts + lengths]).ravel(), pieces.view("u1"))
        return by_pyarrow("take", spaced, pa.array(np.arange(0, len(spaced), 2), mask=are_null))


def taker_from(texts: Any) -> Callable[[Any], Any]:
    return Gatherable(texts).take if texts.nbytes > room_bytes() else partial(by_pyarrow, "take", texts)


def take_texts(texts: Any, indices: Any, options: Any) -> Any:
    if not is_text(texts) or texts.get_total_buffer_size() <= room_bytes() or texts.nbytes <= room_bytes():
        return None
    if type(indices) is np.ndarray and indices.ndim == 1 and indices.dtype == "i8":
        indices = pa.array(indices)
    # A round trip costs about as much as copying a thousand rows.
    if not isinstance(indices, pa.Int64Array) or len(indices) - indices.null_count <= len(texts) // 1000:
        return None
    jumps = 0
    for _, batch in batches_of(indices):
        places = np.asarray(batch.drop_null())
        if (places.view("u8") >= len(texts)).any():
            return None
        jumps += np.count_nonzero(abs(np.diff(places)) > 1000)
    if jumps <= len(texts) // 1000:
        return None
    take = taker_from(texts)
    taken = [take(batch) for _, batch in batches_of(indices)]
    del take
    return pa.chunked_array(taken) if isinstance(texts, pa.ChunkedArray) else pa.concat_arrays(taken)


def hashes_of(texts: Any) -> Any:
    hashes = np.empty(len(texts), "i8")
    for rows, batch in batches_of(texts):
        offsets, data, valid = parts_of(batch)
        hashes[rows] = hash_texts(offsets, data) * valid
    return hashes


def has_many_keys(texts: Any) -> bool:
    """A table of pyarrow's has up to eight slots of 16 bytes for each."""
    return is_text(texts) and bool(outnumber(room_bytes() // (8 * 16 + texts.nbytes // len(texts)), texts, hashes_of))


def encoded(texts: Any) -> tuple[Any, Any] | None:
    """Each row's number among the distinct texts, and those in the order of their first rows. Null is one of them.

    The texts' hashes are numbered, and then every row is compared with the text of its number.
    """
    codes, are_first = numbered(hashes_of(texts))
    keys = pa.concat_arrays([batch.filter(are_first[rows]) for rows, batch in batches_of(texts)])
    take = taker_from(keys)
    if len(keys) > np.iinfo("i4").max or not all(take(pa.array(codes[rows])).equals(batch) for rows, batch in batches_of(texts)):
        return None
    return codes, keys


def encode_texts(texts: Any, options: Any) -> Any:
    if not (answer := has_many_keys(texts) and encoded(texts)):
        return None
    (codes, keys), are_null = answer, None
    if keys.null_count and options != pc.DictionaryEncodeOptions("encode"):
        null = np.asarray(keys.is_null()).argmax()
        keys, are_null = keys.drop_null(), codes == null
        codes[are_null] = 0
        codes -= codes > null
    return chunked_like(texts, pa.DictionaryArray.from_arrays(pa.array(codes.astype("i4"), mask=are_null), keys, safe=False))


def distinct_texts(texts: Any, options: Any = None) -> Any:
    answer = has_many_keys(texts) and encoded(texts)
    return answer[1] if answer else None


def count_texts(texts: Any, options: Any) -> Any:
    answer = has_many_keys(texts) and encoded(texts)
    return pa.StructArray.from_arrays([answer[1], np.bincount(answer[0])], ["values", "counts"]) if answer else None


def find_texts(texts: Any, value_set: Any) -> Any:
    if not (is_text(texts) and has_many_keys(value_set)):
        return None
    if not (answer := encoded(pa.chunked_array(chunks_of(value_set) + chunks_of(texts)))):
        return None
    members, codes = np.split(answer[0], [len(value_set)])
    return chunked_like(texts, pa.array(codes <= members.max()))


def order_texts(texts: Any, order: str = "ascending", null_placement: str = "at_end") -> Any:
    """A stable sort: runs that fit are sorted, and then the pieces of them all that lie between two splitters."""
    if not is_text(texts) or texts.nbytes <= room_bytes() or null_placement not in ("at_start", "at_end"):
        return None
    sort = partial(by_pyarrow, "array_sort_indices", options=pc.ArraySortOptions(order))
    count = 3 * texts.nbytes // room_bytes() + 1
    length, gap = len(texts) // count + 1, len(texts) // (64 * count) + 1
    samples = [batch[at] for rows, batch in batches_of(texts) for at in range(-rows.start % gap, len(batch), gap)]
    splitters = sorted((it.as_buffer().to_pybytes() for it in samples if it.is_valid), reverse=order == "descending")[64::64]
    runs, nulls = [], []
    for start in range(0, len(texts), length):
        run = pa.concat_arrays(chunks_of(texts[start : start + length])).view(pa.large_binary())
        places, rest = np.split(np.asarray(sort(run)), [len(run) - run.null_count])
        run, places = by_pyarrow("take", run, places), places + np.uint64(start)
        bounds = [0, *(rows_before(splitter, run, order) for splitter in splitters), len(run)]
        runs.append([(run[first:end], places[first:end]) for first, end in pairwise(bounds)])
        nulls.append(rest + np.uint64(start))

    answer, done = np.empty(len(texts), "u8"), 0
    valid = answer[texts.null_count if null_placement == "at_start" else 0 :]
    for pieces in zip(*runs, strict=True):
        keys, rows_of_keys = zip(*pieces, strict=True)
        piece = by_pyarrow("take", np.concatenate(rows_of_keys), sort(pa.concat_arrays(keys)))
        valid[done : done + len(piece)] = np.asarray(piece)
        done += len(piece)
    answer[0 if null_placement == "at_start" else done :][: texts.null_count] = np.concatenate(nulls)
    return pa.array(answer)


def rows_before(splitter: bytes, run: Any, order: str) -> int:
    return bisect_left(run, True, key=lambda text: text.as_py() <= splitter if order == "descending" else text.as_py() >= splitter)


def is_text(value: Any) -> bool:
    return isinstance(value, (pa.Array, pa.ChunkedArray)) and value.type == pa.large_string() and len(value) > 0


def offer(owner: Any, name: str, stand_in: Callable[..., Any]) -> None:
    """Has a function ask its stand-in first, which declines by `None`."""
    function = getattr(owner, name)

    @wraps(function)
    def call(*arguments: Any, **named: Any) -> Any:
        answer = stand_in(*arguments, **named)
        return function(*arguments, **named) if answer is None else answer

    setattr(owner, name, call)


def by_name(name: str, args: Any, options: Any = None, memory_pool: Any = None, length: Any = None) -> Any:
    """The methods of arrays all come this way."""
    stand_ins: dict[tuple[str, int], Callable[..., Any]] = {
        ("take", 2): take_texts,
        ("dictionary_encode", 1): encode_texts,
        ("unique", 1): distinct_texts,
        ("value_counts", 1): count_texts,
    }
    stand_in = isinstance(args, list) and memory_pool is length is None and stand_ins.get((name, len(args)))
    return stand_in(*args, options) if stand_in else None


def with_keywords(stand_in: Callable[..., Any], *keywords: str) -> Callable[..., Any]:
    """For the calls that pandas makes: those with one argument, and just these keywords."""
    return lambda *arguments, **named: stand_in(*arguments, **named) if len(arguments) == 1 and named.keys() == {*keywords} else None


if has_budget and pc:
    offer(pc, "call_function", by_name)
    offer(pc, "unique", with_keywords(distinct_texts))
    offer(pc, "is_in", with_keywords(find_texts, "value_set"))
    offer(pc, "array_sort_indices", with_keywords(order_texts, "order", "null_placement"))
