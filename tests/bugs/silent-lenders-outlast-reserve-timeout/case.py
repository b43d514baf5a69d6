"""All lenders are paused while a job asks for its reservation."""

import signal
import sys
import time

from cluster import Cluster

cluster = Cluster([(host, "64MiB") for host in "abc"])
for lender in cluster.l:
    lender.send_signal(signal.SIGSTOP)
began = time.monotonic()
assert cluster.job("true", options=["--reserve", "8MiB", "--reserve-timeout", "1s"]).wait() == 75
sys.exit(3 if time.monotonic() - began > 8 else 0)
