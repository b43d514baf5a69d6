"""A script leaves a subshell. The job's agent and gatekeeper are killed together, and a rerun replaces it."""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

from cluster import Cluster, text


def is_helper(process: Path) -> bool:
    try:
        is_ours = cluster.dir.encode() in (process / "environ").read_bytes()
        return is_ours and (process / "cmdline").read_bytes().endswith((b"\0agent\0", b"\0gatekeeper\0"))
    except OSError:
        return False


cluster = Cluster([(host, "64MiB") for host in "ab"])
job = cluster.job("bash", "-c", "exec 3<&0; ( read _ <&3; echo published ) &", options=["--name", "nightly"], stdin=subprocess.PIPE)
assert job.wait() == 0
time.sleep(3)
helpers = [int(process.name) for process in Path("/proc").glob("[0-9]*") if is_helper(process)]
assert len(helpers) == 2
for number in signal.SIGSTOP, signal.SIGKILL:
    for helper in helpers:
        os.kill(helper, number)
assert cluster.job("true", options=["--replaces", "nightly"]).wait(60) == 0
job.stdin.close()
time.sleep(2)
sys.exit(3 if "published" in text(job) else 0)
