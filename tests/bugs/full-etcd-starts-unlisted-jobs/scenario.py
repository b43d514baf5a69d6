"""Alice's quota has room for one of her three jobs at a time. etcd runs out of space, and then the first job ends."""

import base64
import json
import os
import subprocess
import sys
import time
import urllib.error
import urllib.request

from cluster import Cluster, text, wait_for

os.environ["ETCD_QUOTA_BACKEND_BYTES"] = str(4 << 20)
case = sys.argv[1]
c = Cluster([(f"h{i}", "256MiB") for i in range(3)], "--keep-free", "0")
print("==", case)
subprocess.run(["farside", "quota", "alice", "80MiB"], env=c.env, capture_output=True, check=False)
jobs = []
for word in "started", "waiting", "waiting":
    jobs.append(c.job("sh", "-c", "echo started; exec sleep 90", options=["--owner", "alice", "--reserve", "60MiB"]))
    wait_for(jobs[-1], word)
time.sleep(3)


def is_full():
    entry = json.dumps({"key": "YmFsbGFzdA==", "value": base64.b64encode(bytes(900_000)).decode()}).encode()
    time.sleep(0.15)
    try:
        urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{c.ip}:2379/v3/kv/put", entry)
    except urllib.error.HTTPError as error:
        return b"space exceeded" in error.read()


if case == "full" and not any(is_full() for _ in range(30)):
    sys.exit(2)
jobs[0].kill()
jobs[0].wait()
running = lambda: sum(job.poll() is None and "started" in text(job) for job in jobs)
c.until(lambda _: running() > 1, 15 if case == "control" else 40)
print(running(), "jobs of 60 MiB run under a quota of 80 MiB; status lists", [job["state"] for job in c.status()["jobs"]])
sys.exit(10 if running() > 1 else 0 if running() or case == "full" else 2)
