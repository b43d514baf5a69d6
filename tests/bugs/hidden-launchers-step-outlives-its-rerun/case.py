"""A launcher in a container leaves a background step. Nobody can call its agent, which except in the control cannot call etcd either."""

import os
import subprocess
import sys
import time
from pathlib import Path

from cluster import text, wait_for
from firewall import INSIDE, DividedCluster

cluster = DividedCluster(lenders_inside=0)


def drop(hook: str, packets: str) -> None:
    rules = f"table ip {hook}s {{ chain filtering {{ type filter hook {hook} priority 0; {packets} drop; }}; }}"
    subprocess.run(["nft", "--file", "-"], input=rules, text=True, check=True)


drop("output", f"ip daddr {INSIDE} tcp flags == syn")
# The step copies its input. The launcher ends once the gate is opened.
launcher = "mkfifo gate; cat <&0 & echo ready; read < gate; exit"
first_process = 'farside run --local-memory=64MiB --reserve=8MiB --name=nightly bash -c "$0"; echo launched; sleep 1000'
container = [*cluster.enter, "unshare", "--pid", "--fork", "--kill-child", "--mount-proc"]
old = cluster.spawn([*container, "bash", "-c", first_process, launcher], "old.log", stdin=subprocess.PIPE, cwd=cluster.dir)
wait_for(old, "ready")
# A job says no goodbye while it has a child that has only just started.
time.sleep(4)
if sys.argv[1] == "cut-off":
    drop("input", f"ip saddr {INSIDE} tcp dport 2379")
Path(cluster.dir, "gate").write_text("\n")
os.write(old.stdin.fileno(), b"stepping\n")
for word in "launched", "stepping":
    wait_for(old, word)
    assert word in text(old), text(old)

# The job's lease lapses, and the lenders announce its exit. Its agent stops the step only some seconds later.
cluster.until(lambda status: not status["jobs"], 30)
rerun = cluster.rerun_elsewhere("nightly")
wait_for(rerun, "published", 90)
if "published" not in text(rerun):
    assert rerun.poll() is None, text(rerun)
    sys.exit(0)
os.write(old.stdin.fileno(), b"published\n")
wait_for(old, "published", 15)
sys.exit(3 if "published" in text(old) else 0)
