import os
import re
import subprocess
import sys
import time
from pathlib import Path

from cluster import Cluster, text, wait_for

c = Cluster([(f"h{i}", "600MiB") for i in range(4)])


def size(pid):
    return int(re.search(r"Pss:\s+(\d+)", Path(f"/proc/{pid}/smaps_rollup").read_text())[1]) >> 10


def run(first):
    go = f"{c.dir}/go{first}"
    j = c.job(os.environ["B"] + "/p", go, budget=first, options=["--name", "j" + first])
    wait_for(j, "filled")
    subprocess.run(["farside", "budget", "j" + first, "160MiB"], env=c.env, check=True)
    end = time.time() + 30
    while size(j.pid) > 160 and time.time() < end:
        time.sleep(0.2)
    before = size(j.pid)
    Path(go).touch()
    wait_for(j, "read by", 90)
    time.sleep(3)
    after = size(j.pid) + size(re.search(r"read by (\d+)", text(j))[1])
    if j.wait(30) or before > 160:
        sys.exit(2)
    print(
        f"started with {first}, set to 160MiB: {before} MiB before the fork, {after} MiB after; it warns: {'exceeded' in text(j)}",
        flush=True,
    )
    c.until(lambda st: not st["jobs"])
    return after


try:
    if run("160MiB") > 160:
        sys.exit(2)
    sys.exit(3 if run("2GiB") > 176 else 0)
except Exception as error:  # noqa: BLE001 - any failure of the rig means that nothing was checked
    print(error)
    sys.exit(2)
