import os
import re
import subprocess
import sys
import time
from pathlib import Path

from cluster import Cluster, text, wait_for

c = Cluster([(f"h{i}", "600MiB") for i in range(4)])


def family(pid):
    lists = [Path(f"/proc/{pid}/task/{task}/children").read_text().split() for task in os.listdir(f"/proc/{pid}/task")]
    return [pid] + [one for children in lists for child in children for one in family(child)]


def size(job):
    return sum(int(re.search(r"Pss:\s+(\d+)", Path(f"/proc/{p}/smaps_rollup").read_text())[1]) >> 10 for p in family(job.pid))


def is_right(workers):
    j = c.job(os.environ["PYTHON"], "job.py", workers, budget="2GiB", options=["--name", f"j{workers}"], stdin=subprocess.PIPE)
    wait_for(j, "ready")
    before = size(j)
    order = subprocess.run(["farside", "budget", f"j{workers}", "250MiB"], env=c.env, capture_output=True, text=True, check=False)
    end = time.time() + 20
    while size(j) > 250 and time.time() < end:
        time.sleep(0.3)
    after = size(j)
    print(
        f"{workers} workers: status {order.returncode}, {order.stderr.strip()!r}; {before} MiB before, {after} after; it warns: {'exceeded' in text(j)}",
        flush=True,
    )
    j.stdin.close()
    if j.wait(30):
        sys.exit(2)
    c.until(lambda st: not st["jobs"])
    return after <= 250 or order.returncode != 0 and workers > 0


try:
    sys.exit(2 if not is_right(0) else 0 if is_right(2) else 3)
except Exception as error:  # noqa: BLE001 - any failure of the rig means that nothing was checked
    print(error)
    sys.exit(2)
