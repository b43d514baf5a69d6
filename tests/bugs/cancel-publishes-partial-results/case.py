"""Ends a script halfway, in several ways, and runs it again. Every total must then be 3."""

import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from cluster import Cluster, text, wait_for

cluster, script = Cluster([(host, "96MiB") for host in "abc"]), os.path.abspath("nightly.sh")


def is_wrong(how):
    folder = tempfile.mkdtemp(dir=cluster.dir)
    job = cluster.job("bash", script, 100, budget="256MiB", options=["--name", "nightly"], cwd=folder, start_new_session=True)
    wait_for(job, "begun\n" * 8)
    time.sleep(0.3)
    if how.startswith("kill"):
        os.killpg(job.pid, signal.SIGKILL if "-9" in how else signal.SIGTERM)
        cluster.until(lambda status: not status["jobs"])
    elif how.startswith("cancel"):
        subprocess.run(["farside", *how.split(), "nightly"], env=cluster.env, check=True, capture_output=True)
    rerun = cluster.job("bash", script, 0, budget="256MiB", options=["--name", "nightly", "--replaces", "nightly"], cwd=folder)
    assert rerun.wait(60) == 0 and job.wait(60) < 0, text(rerun)
    return [it.read_text() for it in Path(folder).glob("total.*")] != ["3\n"] * 8


def count(how):
    wrong = sum(is_wrong(how) for _ in range(8))
    print(f"{how}: the rerun succeeded with a wrong total in {wrong} of 8", flush=True)
    return wrong


assert count("kill -GROUP") + count("kill -9 -GROUP") == 0
sys.exit(3 if count("cancel") + count("cancel --grace 0") + count("--replaces") else 0)
