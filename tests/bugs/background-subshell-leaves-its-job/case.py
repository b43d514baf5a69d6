"""A script puts its steps in the background, and exits once the first is far. During the second step a rerun replaces it."""

import os
import re
import signal
import sys
import time

from cluster import Cluster, text

cluster = Cluster([(host, "256MiB") for host in "abc"])
cluster.env["STEP"] = """
import re, sys, time
kept = b'x' * (200 << 20)
print(sys.argv[1], 'has', int(re.search(r'VmRSS:(.*)kB', open('/proc/self/status').read())[1]) >> 10, 'MiB local', flush=True)
open('begun', 'w').close()
time.sleep(int(sys.argv[2]))
"""
STEPS = 'python3 -c "$STEP" first 4; python3 -c "$STEP" second 10; echo published'


def escapes(form):
    script = f"rm -f begun; {form % STEPS} & until [ -e begun ]; do sleep .1; done"
    job = cluster.job("bash", "-c", script, budget="96MiB", options=["--name", "nightly"], cwd=cluster.dir, start_new_session=True)
    assert cluster.until(lambda _: "second has" in text(job))
    listed = len(cluster.status()["jobs"])
    assert cluster.job("true", options=["--name", "nightly", "--replaces", "nightly"]).wait() == 0
    time.sleep(12)
    print(f"{form % '...'} &   jobs listed: {listed};", text(job).splitlines(), flush=True)
    os.killpg(job.pid, signal.SIGKILL)
    return "published" in text(job) or int(re.search(r"second has (\d+)", text(job))[1]) > 96


assert not escapes("bash -c '%s'")
sys.exit(3 if escapes("( %s )") or escapes("( %s )") else 0)
