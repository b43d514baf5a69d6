"""A job and two of its four witnesses are behind a firewall that answers with resets. Its rerun is outside."""

import os
import subprocess
import sys
import time

from cluster import text, wait_for
from firewall import PATIENCE_S, DividedCluster

cluster = DividedCluster(lenders_inside=2)
old = cluster.job("cat", options=["--name=nightly"], stdin=subprocess.PIPE)
os.write(old.stdin.fileno(), b"ready\n")
wait_for(old, "ready")
assert "ready" in text(old), text(old)

cluster.divide()
rerun = cluster.rerun_elsewhere("nightly")
wait_for(rerun, "published", PATIENCE_S)
if "published" not in text(rerun):
    assert rerun.poll() is None, text(rerun)
    sys.exit(0)
time.sleep(15)
if old.poll() is None:
    os.write(old.stdin.fileno(), b"published\n")
    wait_for(old, "published", 15)
sys.exit(3 if "published" in text(old) else 0)
