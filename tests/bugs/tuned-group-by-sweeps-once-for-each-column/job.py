"""The mean of each user's vectors."""

import hashlib
import sys
import time

import numpy as np
import pandas as pd

r = np.random.default_rng(1)
rows, columns = 500_000, 64
vectors = r.random((rows, columns)) if sys.argv[1] == "rows" else r.random((columns, rows)).T
user = r.integers(0, int(sys.argv[2]), rows)
start = time.time()
means = pd.DataFrame(vectors, copy=False).groupby(user).mean()
print(hashlib.md5(np.ascontiguousarray(means.to_numpy()).data).hexdigest()[:8], f"{time.time() - start:.1f} s")
