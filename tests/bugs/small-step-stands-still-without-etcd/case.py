"""A script leaves a subshell. The whole job is suspended, and wakes while etcd is down."""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

from cluster import Cluster, text


def is_the_jobs(process: Path) -> bool:
    try:
        return f"SUSPENDED={cluster.dir}".encode() in (process / "environ").read_bytes()
    except OSError:
        return False


cluster = Cluster([(host, "64MiB") for host in "ab"])
cluster.env["SUSPENDED"] = cluster.dir
job = cluster.job("bash", "-c", "exec 3<&0; ( read _ <&3; echo published ) &", stdin=subprocess.PIPE)
assert job.wait() == 0
time.sleep(3)
processes = [int(process.name) for process in Path("/proc").glob("[0-9]*") if is_the_jobs(process)]
for process in processes:
    os.kill(process, signal.SIGSTOP)
cluster.etcd.kill()
time.sleep(12)
for process in processes:
    os.kill(process, signal.SIGCONT)
time.sleep(5)
job.stdin.close()
time.sleep(5)
has_run = "published" in text(job)
cluster.start_etcd()
assert cluster.until(lambda _: "published" in text(job))
sys.exit(0 if has_run else 3)
