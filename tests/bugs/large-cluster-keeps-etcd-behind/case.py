"""A cluster grows to 1,000 lenders, a hundred at a time, on three cores."""

import os
import sys
import time

from cluster import Cluster

os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-3:])
cluster = Cluster([])
for count in range(100, 1001, 100):
    began = time.monotonic()
    for number in range(count - 100, count):
        cluster.spec.append((f"host{number}", "4MiB"))
        cluster.lender(number)
    if not cluster.until(lambda status, count=count: sum(it["up"] for it in status["lenders"]) == count, 40):
        sys.exit(3)
    print(f"{count} are up after {time.monotonic() - began:.0f} s", flush=True)
assert cluster.job("true").wait() == 0
