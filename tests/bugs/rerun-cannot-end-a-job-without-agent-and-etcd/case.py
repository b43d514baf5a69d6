"""A busy job's agent is stopped. Except in the control, the job cannot call etcd either. Its rerun is on another machine."""

import contextlib
import os
import signal
import subprocess
import sys
from pathlib import Path

from cluster import text, wait_for
from firewall import INSIDE, DividedCluster

PROGRAM = """
import os, time
heap = os.urandom(64 << 20)
print("filled", flush=True)
while heap.count(0):
    time.sleep(0.5)
"""
cluster = DividedCluster(lenders_inside=0)
old = cluster.spawn([*cluster.enter, "farside", "run", "--local-memory=48MiB", "--name=nightly", "python3", "-c", PROGRAM], "old.log")
wait_for(old, "filled")
assert "filled" in text(old), text(old)


def is_its_agent(process: Path) -> bool:
    try:
        is_inside = os.readlink(process / "ns/net") == os.readlink(f"/proc/{old.pid}/ns/net")
        return is_inside and "agent" in (process / "cmdline").read_text().split("\0")
    except OSError:
        return False


[agent] = [os.pidfd_open(int(process.name)) for process in Path("/proc").glob("[0-9]*") if is_its_agent(process)]
signal.pidfd_send_signal(agent, signal.SIGSTOP)
try:
    if sys.argv[1] == "cut-off":
        rules = f"table ip wall {{ chain filtering {{ type filter hook input priority 0; ip saddr {INSIDE} tcp dport 2379 drop; }}; }}"
        subprocess.run(["nft", "--file", "-"], input=rules, text=True, check=True)
    rerun = cluster.rerun_elsewhere("nightly")
    wait_for(rerun, "published", 90)
    has_started = "published" in text(rerun)
    assert has_started or (rerun.poll() is None and old.poll() is None), text(rerun) + text(old)
    print(text(rerun))
finally:
    with contextlib.suppress(ProcessLookupError):
        signal.pidfd_send_signal(agent, signal.SIGKILL)
sys.exit(0 if has_started else 3)
