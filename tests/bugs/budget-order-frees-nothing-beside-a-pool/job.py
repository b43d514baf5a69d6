"""Holds a table of 600 MiB, beside so many forked workers that have each done a little work."""

import multiprocessing
import sys
import time

table = bytearray(b"x") * (600 << 20)


def work(i):
    global rows
    rows = table[i << 20 : (i + 20) << 20]
    time.sleep(0.5)


if workers := int(sys.argv[1]):
    pool = multiprocessing.get_context("fork").Pool(workers)
    pool.map(work, range(workers), 1)
print("ready", flush=True)
sys.stdin.read()
