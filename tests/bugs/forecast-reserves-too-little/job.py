import sys

import numpy as np
import pandas as pd

shop = pd.Series(np.random.default_rng(1).integers(0, 500, int(sys.argv[1])), copy=False)
print(shop.value_counts().sort_index().tolist()[:3] if sys.argv[2] == "counts" else shop.max())
