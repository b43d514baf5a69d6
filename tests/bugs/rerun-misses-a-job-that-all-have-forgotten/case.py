"""A job is cut off with two lenders, and etcd loses its data. The other two lenders are restarted, or in the control remember the job."""

import os
import shutil
import subprocess
import sys

from cluster import text, wait_for
from firewall import DividedCluster

cluster = DividedCluster(lenders_inside=2)
old = cluster.job("cat", options=["--name=nightly"], stdin=subprocess.PIPE)
os.write(old.stdin.fileno(), b"ready\n")
wait_for(old, "ready")
assert "ready" in text(old), text(old)
assert cluster.until(lambda status: status["jobs"])

cluster.divide()
restarted = [0, 1] if sys.argv[1] == "restarted" else []
for process in [cluster.etcd, *(cluster.l[index] for index in restarted)]:
    process.kill()
    process.wait()
shutil.rmtree(f"{cluster.dir}/etcd")
cluster.start_etcd()
for index in restarted:
    cluster.lender(index)
assert cluster.until(lambda status: sum(lender["up"] for lender in status["lenders"]) == 2)

rerun = cluster.rerun_elsewhere("nightly")
wait_for(rerun, "published", 60)
if "published" not in text(rerun):
    assert rerun.poll() is None, text(rerun)
    sys.exit(0)
if old.poll() is None:
    os.write(old.stdin.fileno(), b"published\n")
wait_for(old, "published", 15)
sys.exit(3 if "published" in text(old) else 0)
