"""Two of five lenders are restarted together. A job that begins just before or just after their stop needs their room."""

import os
import sys
import time

from cluster import Cluster, text, wait_for

c = Cluster([(host, "128MiB") for host in "abcde"], "--tls", "--keep-free=0")


def start():
    job = c.job(os.environ["B"] + "/stock", stdin=-1)
    wait_for(job, "ready")
    assert "ready" in text(job), text(job)
    time.sleep(1)
    return job


job = sys.argv[1] == "before" and start()
for i in 0, 1:
    c.l[i].terminate()
assert [c.l[i].wait() for i in (0, 1)] == [0, 0]
job = job or start()
job.stdin.write(b"\n")
job.stdin.flush()
time.sleep(3)
for i in 0, 1:
    c.l[i] = c.lender(i)
wait_for(job, "answer")
print(text(job))
sys.exit(0 if "granted" in text(job) else 3)
