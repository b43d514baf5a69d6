"""job.py threads|processes: four workers, which each sweep 150 MiB."""

import multiprocessing
import multiprocessing.pool
import sys
import time

import numpy as np


def total(part):
    values = np.arange(part, part + 20_000_000)
    time.sleep(3)  # as if it read a database
    return int(values.sum())


if __name__ == "__main__":
    pool = multiprocessing.pool.ThreadPool if sys.argv[1] == "threads" else multiprocessing.get_context("spawn").Pool
    with pool(4) as workers:
        print(workers.map(total, range(4)))
