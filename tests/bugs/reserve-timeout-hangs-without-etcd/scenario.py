"""One job has reserved the cluster. A second waits behind it, for 4 s at most. Then etcd stops."""

import subprocess
import sys
import time

from cluster import Cluster, text, wait_for

case = sys.argv[1]
c = Cluster([(f"h{i}", "128MiB") for i in range(3)], "--keep-free", "0")
print("==", case)
first = c.job("sh", "-c", "echo ready; exec sleep 100", options=["--reserve", "90MiB"])
wait_for(first, "ready")
job = c.job("true", options=["--reserve", "90MiB", "--reserve-timeout", "4s"])
wait_for(job, "waiting")
began = time.time()
if "waiting" not in text(job):
    sys.exit(2)
if case == "down":
    c.etcd.kill()
    c.etcd.wait()
try:
    status = job.wait(44)
except subprocess.TimeoutExpired:
    status = None
print(f"after {time.time() - began:.0f} s the status is {status}")
if case == "down":
    c.start_etcd()
    print("etcd is back, and the status is", job.wait(30), f"after {time.time() - began:.0f} s")
print(text(job), end="")
sys.exit({75: 0, None: 10}.get(status, 2))
