"""usage: p.py MIB. The parent holds MIB that nobody uses again. Two forked workers each run a small query."""

import multiprocessing
import sys
import time


def work(i):
    import duckdb

    return (
        duckdb.connect(config={"threads": 1})
        .sql(f"select count(distinct hash(i + {i}) % 900000) from range(2000000) t(i)")
        .fetchall()[0][0]
    )


idle = b"x" * (int(sys.argv[1]) << 20)
start = time.time()
with multiprocessing.get_context("fork").Pool(2) as pool:
    print(pool.map(work, range(2)), f"in {time.time() - start:.0f} s")
