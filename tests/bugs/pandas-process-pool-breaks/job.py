"""The workers get all their data as arguments, and never look at the parent's frame."""

import concurrent.futures
import multiprocessing

import numpy as np
import pandas as pd


def best(part):
    return int(part.groupby("key").value.sum().max())


def describe(part):
    return len(part.sort_values("value").describe().to_json())


random, rows = np.random.default_rng(1), 8_000_000
frame = pd.DataFrame(
    {
        "key": random.integers(0, 2000, rows),
        "day": np.arange(rows) // 500_000,
        "value": random.integers(0, 1000, rows),
        "weight": random.random(rows),
    }
)
with concurrent.futures.ProcessPoolExecutor(3, multiprocessing.get_context("fork")) as pool:  # the default before Python 3.14
    print(sum(pool.map(best, (part for _, part in frame.groupby("day")))))
    frame["value"] *= 2
    frame.head(1000).describe().to_json()
    print(sum(pool.map(describe, (part for _, part in frame.groupby("day")))))
