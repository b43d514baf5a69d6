"""Half of the lenders are restarted under a job with a reservation, which is suspended with its agent before they return."""

import contextlib
import os
import signal
import sys
from pathlib import Path

from cluster import Cluster, wait_for

cluster = Cluster([(host, "320MiB") for host in "abcdefgh"], "--tls", "--keep-free=0", "--stop-timeout=4s")
cluster.env["SUSPENDED_JOB"] = cluster.dir
job = cluster.job("sh", "-c", "echo ready; exec sleep 900", options=["--reserve=450MiB"])
del cluster.env["SUSPENDED_JOB"]
wait_for(job, "ready")


def signal_job_and_agent(number):
    for environment in Path("/proc").glob("[0-9]*/environ"):
        with contextlib.suppress(OSError):
            if f"SUSPENDED_JOB={cluster.dir}\0".encode() in environment.read_bytes():
                os.kill(int(environment.parent.name), number)


def second_job_starts(timeout):
    return cluster.job("true", options=["--reserve=450MiB", f"--reserve-timeout={timeout}"]).wait() == 0


assert second_job_starts("60s")
for lender in cluster.l[:4]:
    lender.terminate()
for lender in cluster.l[:4]:
    lender.wait(60)
assert cluster.until(lambda status: any(lender["held_bytes"] > 200 << 20 for lender in status["lenders"]))
signal_job_and_agent(signal.SIGSTOP)
try:
    for index in range(4):
        cluster.lender(index)
    assert cluster.until(lambda status: sum(lender["up"] for lender in status["lenders"]) == 8)
    has_started = second_job_starts("20s")
finally:
    signal_job_and_agent(signal.SIGCONT)
assert second_job_starts("60s")
sys.exit(0 if has_started else 3)
