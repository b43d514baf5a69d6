import os
import subprocess
import sys
import time
from pathlib import Path

from cluster import Cluster, text, wait_for

c = Cluster([(f"h{i}", "500MiB") for i in range(4)])


def status(name, kind, size):
    end = f"{c.dir}/{name}"
    j = c.job(os.environ["B"] + "/p", kind, end, budget="512MiB", options=["--name", name])
    wait_for(j, "swept")
    order = subprocess.run(["farside", "budget", name, size], env=c.env, capture_output=True, text=True, check=False)
    time.sleep(8)
    Path(end).touch()
    j.wait(100)
    print(f"{kind} buffer, lowered to {size}: the order's status is {order.returncode}, the job's {j.returncode}", flush=True)
    if j.returncode:
        print(text(j).splitlines()[-1])
    c.until(lambda st: not st["jobs"])
    return j.returncode


try:
    sys.exit(
        2 if status("a", "plain", "128MiB") or status("b", "registered", "256MiB") else 3 if status("c", "registered", "128MiB") else 0
    )
except Exception as error:  # noqa: BLE001 - any failure of the rig means that nothing was checked
    print(error)
    sys.exit(2)
