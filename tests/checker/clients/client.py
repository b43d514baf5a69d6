"""The checker's Python client: the operations of client.c, by four threads on numpy arrays. It judges nothing itself."""

import ctypes
import errno
import os
import socket
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

import numpy as np

THREADS, FIELDS, BLOCK_ROWS, PICK_SPACING, PIECE_ROWS = 4, 8, 4096, 64, 256
ODD, INVERSE, WORD = 0x9E3779B97F4A7C15, 0xF1DE83E19937733D, (1 << 64) - 1
JOB_KEY = int(sys.argv[1])

tables, lists, operations = {}, [[] for _ in range(THREADS)], {}
bump_lock, output_lock, barrier = threading.Lock(), threading.Lock(), threading.Barrier(THREADS)


class Span(NamedTuple):
    """What an operation works on. Cells are named by their positions in the table."""

    cells: np.ndarray
    begin: int
    end: int
    field: int
    version: int
    key: int
    thread: int

    def encode(self, positions):
        return (positions.astype(np.uint64) << np.uint64(32) | np.uint64(self.version)) * np.uint64(ODD) + np.uint64(self.key)

    def decode(self, positions, words):
        plain = (words - np.uint64(self.key)) * np.uint64(INVERSE)
        bad = np.count_nonzero(plain >> np.uint64(32) != positions.astype(np.uint64))
        return len(plain), int((plain & np.uint64(0xFFFFFFFF)).sum()), int(bad)

    def shuffled(self, values):
        return np.random.default_rng(self.version).permutation(values)

    def pieces(self, rows=BLOCK_ROWS):
        return [slice(row * FIELDS, (row + rows) * FIELDS, 1) for row in range(self.begin, self.end, rows)]

    def columns(self):
        return [slice(piece.start + self.field, piece.stop, FIELDS) for piece in self.pieces()]

    def tiles(self):
        order = self.shuffled(BLOCK_ROWS * FIELDS)
        return (piece.start + order for piece in self.pieces())

    def picks(self):
        groups = np.arange(self.begin // PICK_SPACING, self.end // PICK_SPACING)
        return [self.shuffled((groups * PICK_SPACING + groups * 37 % PICK_SPACING) * FIELDS + self.field)]

    def write(self, places):
        for place in places:
            self.cells[place] = self.encode(positions_of(place))

    def read(self, places):
        return total(self.decode(positions_of(place), self.cells[place]) for place in places)


def positions_of(place):
    return np.arange(place.start, place.stop, place.step) if isinstance(place, slice) else place


def total(answers):
    return [sum(column) for column in zip((0, 0, 0), *answers)]


def operation(*names):
    return lambda function: operations.update(dict.fromkeys(names, function)) or function


operation("write")(lambda span: span.write(span.pieces()))
operation("partition", "deal")(lambda span: span.write(span.shuffled(span.pieces())))
operation("write_field")(lambda span: span.write(span.columns()))
operation("write_tile")(lambda span: span.write(span.tiles()))
operation("scatter", "poke")(lambda span: span.write(span.picks()))
operation("read")(lambda span: span.read(span.pieces()))
operation("read_field", "tally")(lambda span: span.read(span.columns()))
operation("read_tile")(lambda span: span.read(span.tiles()))
operation("gather", "peek")(lambda span: span.read(span.picks()))
operation("echo")(lambda span: span.write(span.picks()) or span.read(span.picks()))


@operation("zeros")
def zeros(span):
    cells = span.cells[span.begin * FIELDS : span.end * FIELDS]
    return len(cells), 0, int(np.count_nonzero(cells))


@operation("clear")
def clear(span):
    span.cells[span.begin * FIELDS : span.end * FIELDS] = 0


@operation("bump", "bump_atomic", "bump_locked", "bump_cas", "bump_latched", "bump_field")
def bump(span):
    for batch in span.picks()[0].reshape(-1, PICK_SPACING):
        with bump_lock:
            span.cells[batch] += np.uint64(ODD)


operation("regroup")(lambda span: bump(span) or span.read(span.picks()))


@operation("select", "follow")
def bump_once_and_read(span):
    if barrier.wait() == 0:
        bump(span)
    barrier.wait()
    return span.read(span.picks())


def copy_through_kernel(sockets, source, target):
    sockets[0].sendall(source)
    sockets[1].recv_into(target, target.nbytes, socket.MSG_WAITALL)
    return target


@operation("write_kernel")
def write_kernel(span):
    for piece in span.pieces(PIECE_ROWS):
        copy_through_kernel(socket_pairs[span.thread], span.encode(positions_of(piece)), span.cells[piece])


@operation("read_kernel")
def read_kernel(span):
    sockets, words = socket_pairs[span.thread], np.empty(PIECE_ROWS * FIELDS, np.uint64)
    pieces = span.pieces(PIECE_ROWS)
    return total(span.decode(positions_of(piece), copy_through_kernel(sockets, span.cells[piece], words)) for piece in pieces)


def node_positions(nodes):
    return (np.arange(nodes)[:, None] * FIELDS + np.arange(3)).ravel()


@operation("build_list")
def build_list(span):
    """These are the interpreter's own small objects."""
    lists[span.thread] = []
    lists[span.thread] = span.encode(node_positions(span.end)).tolist()
    return span.end, 0, 0


@operation("walk_list")
def walk_list(span):
    words = lists[span.thread]
    return span.decode(node_positions(len(words) // 3), np.array(words, np.uint64))


def say(*words):
    with output_lock:
        print(*words, flush=True)


def carry_out(index, thread, name, table, first, blocks, field, version):
    if name == "sync":
        say("syncing", index)
        return (0, ctypes.get_errno(), 0) if process.farside_sync() else (1, 0, 0)
    if name == "allocate" or name == "resize" and table in tables:
        try:
            if name == "allocate":
                tables[table] = np.zeros(blocks * BLOCK_ROWS * FIELDS, np.uint64)
            else:
                tables[table].resize(blocks * BLOCK_ROWS * FIELDS, refcheck=False)
        except MemoryError:
            return 0, errno.ENOMEM, 0
        return 1, 0, 0
    if name == "free" or table not in tables:
        tables.pop(table, None)
        return None
    begin, end = first * BLOCK_ROWS, (first + blocks) * BLOCK_ROWS
    return operations[name](Span(tables[table], begin, end, field, version, (JOB_KEY + table) & WORD, thread))


def work(thread, asked):
    for words in asked:
        if words[1] == thread:
            say("answer", words[0], *(carry_out(*words) or (0, 0, 0)))


def read_round():
    lines = iter(lambda: sys.stdin.readline().replace("go\n", ""), "")
    return [[int(word) if word.isdigit() else word for word in line.split()] for line in lines]


process = ctypes.CDLL(None, use_errno=True)
socket_pairs = [socket.socketpair() for _ in range(THREADS)]
if __name__ == "__main__":
    say("ready", os.getpid())
    with ThreadPoolExecutor(THREADS) as pool:
        while asked := read_round():
            list(pool.map(work, range(THREADS), [asked] * THREADS))
            say("done")
