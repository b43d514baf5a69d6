import sys

import numpy as np

rows = int(sys.argv[2])
np.save(sys.argv[1], np.random.default_rng(1).integers(0, rows // 2, rows, dtype=np.int32))
