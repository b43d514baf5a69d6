import sys

import numpy as np

table = np.arange(int(sys.argv[1]) << 17)  # that many MiB
print(sum(int(table.sum()) for _ in range(8)))
