"""A job fills one rack, and a second joins. The lenders reach that, and in the control so does the job."""

import subprocess
import sys
from typing import Any

from cluster import text, wait_for
from firewall import INSIDE, DividedCluster


class Racks(DividedCluster):
    def lender(s, i: int) -> Any:
        s.extra = ["--rack", "first" if i < 4 else "second"]
        return super().lender(i)


cluster = Racks(lenders_inside=0)
program = "import os; heap = os.urandom(64 << 20); print('filled', flush=True); input()"
job = cluster.spawn([*cluster.enter, "farside", "run", "--local-memory=48MiB", "python3", "-c", program], "job.log", stdin=subprocess.PIPE)
wait_for(job, "filled")
assert "filled" in text(job), text(job)
if sys.argv[1] == "hidden":
    rules = f"table ip wall {{ chain filtering {{ type filter hook input priority 0; ip saddr {INSIDE} tcp dport 7404-7407 drop; }}; }}"
    subprocess.run(["nft", "--file", "-"], input=rules, text=True, check=True)
cluster.spec += [(host, "64MiB") for host in "efgh"]
cluster.lenders_outside = 8
for index in range(4, 8):
    cluster.lender(index)
assert cluster.until(lambda status: sum(lender["up"] for lender in status["lenders"]) == 8)
are_apart = cluster.until(lambda status: status["same_rack_bytes"] == 0, 90)
assert job.poll() is None, text(job)
sys.exit(0 if are_apart else 3)
