"""A job grows, and is suspended with its agent before that lists the new size. Both its lenders are then replaced by empty ones."""

import contextlib
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

from cluster import Cluster, wait_for

GROW = """
import mmap, os
print("ready", flush=True)
input()
kept = mmap.mmap(-1, 64 << 20, mmap.MAP_PRIVATE)
print("grown", flush=True)
input()
"""


def processes_of_job(secret_file: str) -> list[int]:
    """Those with this cluster's secret file that are neither etcd nor a lender."""
    found = []
    for folder in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if secret_file.encode() in (folder / "environ").read_bytes():
                found.append(int(folder.name))
    return [pid for pid in found if pid not in [it.pid for it in [cluster.etcd, *cluster.l]]]


cluster = Cluster([(host, "128MiB") for host in "ab"])
job = cluster.job(sys.executable, "-c", GROW, stdin=subprocess.PIPE, bufsize=0)
wait_for(job, "ready")
time.sleep(2.3)
processes = processes_of_job(cluster.env["FARSIDE_SECRET_FILE"])
job.stdin.write(b"\n")
wait_for(job, "grown")
try:
    for pid in processes:
        os.kill(pid, signal.SIGSTOP)
    assert min(cluster.used()) >= 64
    for lender in cluster.l:
        lender.kill()
        lender.wait()
    cluster.l = [cluster.lender(number) for number in range(2)]
    assert cluster.until(lambda status: sum(it["up"] for it in status["lenders"]) == 2)
    is_called_safe = cluster.status()["under_replicated_bytes"] == 0
finally:
    for pid in processes:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)
sys.exit(3 if is_called_safe else 0)
