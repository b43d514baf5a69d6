"""A job fills five lenders on three hosts, and is suspended. One of them is then lost and replaced."""

import signal
import subprocess
import sys
import time

from cluster import Cluster, wait_for

FILL = """
import mmap
kept = []
try:
    while True:
        kept.append(mmap.mmap(-1, 4 << 20, mmap.MAP_PRIVATE))
except OSError:
    print("filled", flush=True)
    input()
"""


def is_safe(status):
    return sum(it["up"] for it in status["lenders"]) == 5 and status["under_replicated_bytes"] == status["no_standby_bytes"] == 0


for victim in 4, 0:
    cluster = Cluster([(host, "96MiB") for host in "aabbc"])
    job = cluster.job(sys.executable, "-c", FILL, stdin=subprocess.PIPE)
    wait_for(job, "filled")
    assert cluster.until(is_safe)
    job.send_signal(signal.SIGSTOP)
    cluster.l[victim].kill()
    time.sleep(8)
    cluster.lender(victim)
    if not cluster.until(is_safe, 20):
        job.send_signal(signal.SIGCONT)
        assert cluster.until(is_safe)
        sys.exit(3)
    cluster.stop()
