"""Counts 4.8 million customers in 40 million orders. Skewed, 88% of the orders are those of 20,000 regulars."""

import sys
import time

import numpy as np
import pandas as pd

r, n, parts = np.random.default_rng(1), 1_000_000, []
for _ in range(40):
    if sys.argv[1] == "skewed":
        parts.append(np.where(r.random(n) < 0.88, r.integers(0, 20_000, n), r.integers(0, 1 << 40, n)))
    else:
        parts.append(r.integers(0, 4_800_000, n) * 229_067)
customer = pd.Series(np.concatenate(parts), copy=False)
del parts
start = time.time()
print(customer.nunique(), f"customers in {time.time() - start:.1f} s")
