"""Prints the least resident size, in MiB, that the job has from 10 to 15 s after its budget was set to 96 MiB, and the order's status."""

import os
import subprocess
import sys
import time
from pathlib import Path

from cluster import Cluster, text, wait_for

program, first = sys.argv[1:]
c = Cluster([(f"host{i}", "640MiB") for i in range(4)])
job = c.job(program, 100_000_000, 2000, 10**11, budget=first, options=["--name", "spread"])
wait_for(job, "dealing")
time.sleep(4)
order = subprocess.run(["farside", "budget", "spread", "96MiB"], env=c.env, capture_output=True, text=True, check=False)
time.sleep(10)
sizes = []
for _ in range(10):
    sizes.append(int(Path(f"/proc/{job.pid}/statm").read_text().split()[1]) >> 8)
    time.sleep(0.5)
print(
    f"{os.path.basename(program)} from {first}: status {order.returncode}, {(order.stdout + order.stderr).strip()!r}. Resident MiB: {sizes}",
    file=sys.stderr,
)
print("  the job said:", [line[:90] for line in text(job).splitlines()[1:]], file=sys.stderr)
if job.poll() is not None:
    sys.exit(2)
print(min(sizes), order.returncode)
