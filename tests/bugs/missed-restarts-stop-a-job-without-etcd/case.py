"""The lenders are restarted in turn while a job's agent is stopped. Then etcd goes down, and the agent is continued."""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

from cluster import Cluster, text, wait_for


def family(pid):
    lists = Path(f"/proc/{pid}/task").glob("*/children")
    children = [int(child) for path in lists for child in path.read_text().split()]
    return [member for child in children for member in [child, *family(child)]]


cluster = Cluster([(host, "64MiB") for host in "abc"], "--keep-free=0")
container = ["unshare", "--pid", "--fork", "--mount-proc", "--kill-child", "sh", "-c", '"$@"; exit $?', "-"]
job = cluster.spawn([*container, "farside", "run", "--local-memory=64MiB", "--", "cat"], "job.log", stdin=subprocess.PIPE)
os.write(job.stdin.fileno(), b"ready\n")
wait_for(job, "ready")
agents = [pid for pid in family(job.pid) if b"agent" in Path(f"/proc/{pid}/cmdline").read_bytes().split(b"\0")]
assert agents, text(job)
for agent in agents:
    os.kill(agent, signal.SIGSTOP)
for index, lender in enumerate(cluster.l):
    lender.terminate()
    assert lender.wait(90) == 0
    cluster.l[index] = cluster.lender(index)
    assert cluster.until(lambda status: sum(it["up"] for it in status["lenders"]) == 3)
time.sleep(12)
cluster.etcd.kill()
cluster.etcd.wait()
for agent in agents:
    os.kill(agent, signal.SIGCONT)
time.sleep(15)
os.write(job.stdin.fileno(), b"published\n")
wait_for(job, "published", 15)
print(text(job))
if "published" not in text(job):
    sys.exit(3 if "stands still" in text(job) else 2)
