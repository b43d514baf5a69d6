"""A job is frozen with its helpers, as by `docker pause`, and then cut off. It wakes after its rerun has ended."""

import os
import signal
import subprocess
import sys
from pathlib import Path

from cluster import text, wait_for
from firewall import PATIENCE_S, DividedCluster

cluster = DividedCluster(lenders_inside=0)
old = cluster.job("cat", options=["--name=nightly"], stdin=subprocess.PIPE)
os.write(old.stdin.fileno(), b"ready\n")
wait_for(old, "ready")
assert "ready" in text(old), text(old)


def is_inside(process: Path) -> bool:
    try:
        return os.readlink(process / "ns/net") == os.readlink(f"/proc/{cluster.keeper.pid}/ns/net")
    except OSError:
        return False


processes = [int(process.name) for process in Path("/proc").glob("[0-9]*") if is_inside(process)]
for process in processes:
    os.kill(process, signal.SIGSTOP)
cluster.divide()
rerun = cluster.rerun_elsewhere("nightly")
wait_for(rerun, "published", PATIENCE_S)
os.write(old.stdin.fileno(), b"published\n")
for process in processes:
    os.kill(process, signal.SIGCONT)
if "published" not in text(rerun):
    assert rerun.poll() is None, text(rerun)
    sys.exit(0)
wait_for(old, "published", 15)
sys.exit(3 if "published" in text(old) else 0)
