"""Each lender is restarted at a new address, as in a rolling update of pods. Then etcd alone is down."""

import os
import subprocess
import sys
import time

from cluster import Cluster, text, wait_for

HOSTS = "abcd"

cluster = Cluster([(host, "64MiB") for host in HOSTS])
job = cluster.job("cat", stdin=subprocess.PIPE)
os.write(job.stdin.fileno(), b"ready\n")
wait_for(job, "ready")
cluster.spec *= 2
for index, old in enumerate(cluster.l):
    old.terminate()
    old.wait()
    cluster.lender(len(HOSTS) + index)
    assert cluster.until(lambda status: sum(it["up"] for it in status["lenders"]) == len(HOSTS) and status["under_replicated_bytes"] == 0)
time.sleep(3)

cluster.etcd.kill()
time.sleep(15)
os.write(job.stdin.fileno(), b"published\n")
wait_for(job, "published", 15)
has_run = "published" in text(job)
cluster.start_etcd()
wait_for(job, "published")
assert "published" in text(job), text(job)
sys.exit(0 if has_run else 3)
