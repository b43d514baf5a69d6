"""job.py FILE map|read: four workers look rows up, each in its own quarter of a file."""

import multiprocessing
import sys

import numpy as np


def work(part):
    table = np.load(sys.argv[1], mmap_mode="r")
    rows, start = len(table) // 4, table.offset
    table = table[part * rows : (part + 1) * rows]
    if sys.argv[2] == "read":
        table = np.fromfile(sys.argv[1], np.int64, rows, offset=start + 8 * part * rows)
    kept, random = np.ones(rows // 2), np.random.default_rng(part)
    return kept.sum() + sum(int(table[random.integers(0, rows, 400000)].sum()) for _ in range(rows // 100000))


if __name__ == "__main__":
    with multiprocessing.get_context("fork").Pool(4) as pool:
        print(pool.map(work, range(4), 1))
