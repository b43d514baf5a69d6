"""job.py beat|none: Arrow's own threads do the work of line 12."""

import sys
import threading
import time

import numpy as np
import pyarrow as pa


def heartbeat():
    time.sleep(600)  # line 6


if sys.argv[1] == "beat":
    threading.Thread(target=heartbeat, daemon=True).start()
table = pa.table({"key": np.arange(6_000_000) * 7919})
pa.set_cpu_count(3)
print(len(table.group_by("key").aggregate([])))
