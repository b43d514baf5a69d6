"""case.py fork|alone pause|none: 0 if the job goes on and is right, 3 if it is ended with 69."""

import os
import signal
import subprocess
import sys

from cluster import Cluster, text, wait_for

family, fault = sys.argv[1:]
c = Cluster([("a", "160MiB"), ("b", "160MiB")])
go = c.dir + "/go"
job = c.job(os.environ["B"] + "/job", go, *["alone"] * (family == "alone"), start_new_session=True)
wait_for(job, "full\n")
if "full\n" not in text(job):
    sys.exit(2)
if fault == "pause":
    c.l[1].send_signal(signal.SIGSTOP)
open(go, "w").close()
try:
    job.wait(150)
except subprocess.TimeoutExpired:
    c.l[1].send_signal(signal.SIGCONT)
    job.wait(90)
print(f"{family}, {fault}: status {job.returncode}\n{text(job)}")
sys.exit(0 if job.returncode == 0 and "right\n" in text(job) else 3 if job.returncode == 69 else 2)
