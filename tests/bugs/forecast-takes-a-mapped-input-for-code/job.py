"""job.py FILE read|map: prices each sale by a table that grows with the input."""

import hashlib
import sys

import numpy as np

sales = np.load(sys.argv[1], mmap_mode="r" if sys.argv[2] == "map" else None)
for digest in hashlib.md5, hashlib.sha1, hashlib.sha512, hashlib.sha3_256:
    print(digest(sales).hexdigest())
items = sales.astype(np.int64)
del sales
prices = np.arange(len(items) // 2)
amounts = prices[items]
taxes = amounts // 5
print(amounts.sum(), taxes.sum())
