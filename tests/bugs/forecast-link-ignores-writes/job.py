import sys

import numpy as np

items, r = int(sys.argv[1]) << 17, np.random.default_rng(1)  # that many MiB
if sys.argv[2] == "writes":
    for day in range(4):
        print(r.random(items)[-1])
else:
    table = r.random(items)
    print([table.sum() for day in range(6)])
