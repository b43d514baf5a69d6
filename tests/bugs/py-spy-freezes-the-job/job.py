import os
import sys
import time

import numpy as np


def work(beats):
    for _ in range(300):
        print(os.getpid(), file=beats, flush=True)
        time.sleep(0.1)


orders = np.arange(60_000_000)
with open(sys.argv[1], "w") as output:
    work(output)
