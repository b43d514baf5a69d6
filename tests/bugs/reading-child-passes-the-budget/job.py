"""A forked child sweeps its idle parent's heap at once."""

import os
import time

kept = b"x" * (300 << 20)
time.sleep(3)
if os.fork():
    os.wait()
else:
    for _ in range(4):
        kept.find(b"y")
