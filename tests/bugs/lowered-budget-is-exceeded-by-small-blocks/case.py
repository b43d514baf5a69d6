"""Usage: case.py FIRST-BUDGET. The job is then given 96 MiB. Exits with 3 if it ends up with more."""

import os
import subprocess
import sys
import time

from cluster import Cluster, text, wait_for

c = Cluster([(host, "400MiB") for host in "abcd"])
job = c.job(os.environ["B"] + "/blocks", budget=sys.argv[1], options=["--name", "night"], stdin=subprocess.PIPE)
wait_for(job, "ready")
order = subprocess.run(["farside", "budget", "night", "96MiB"], env=c.env, check=False)
budget = c.status()["jobs"][0]["local_memory_bytes"] >> 20
time.sleep(3)
job.stdin.close()
job.wait(90)
print(text(job), end="")
if job.returncode:
    sys.exit(2)
resident = int(text(job).split("resident ")[1].split()[0])
print(f"{resident} MiB are resident, in a budget of {budget}")
sys.exit(3 if resident > budget else 0)
