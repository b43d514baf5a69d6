"""A heap ends while one machine lacks its route to etcd, and nothing else. 25 s later no lender may keep any of it.
lender: a lender is cut off, and then the job is cancelled.
job:    the job's machine is cut off, one lender is replaced in good order, and then a step of the job's script exits.
The control does both with no route cut."""

import os
import subprocess
import sys
import time

from cluster import Cluster, wait_for
from relay import Relay


def play(case, cuts):
    c = Cluster([(f"h{i}", "256MiB") for i in range(3)], "--keep-free", "0")
    route = Relay(c.ip, 2400, 2379)
    step, by_route = f"{os.environ['B']}/hold {c.dir}/go", ["--cluster", route.address]
    c.spec.append(("h3", "256MiB"))

    def add_lender():
        c.l.append(c.lender(3))
        c.until(lambda status: len(status["lenders"]) == 4)

    if case == "lender":
        c.extra += by_route
        add_lender()
    command = step.split() if case == "lender" else ["sh", "-c", f"{step}; exec sleep 60"]
    job = c.job(*command, budget="96MiB", options=["--name", "nightly"] + by_route * (case == "job"))
    wait_for(job, "ready")
    if cuts:
        route.cut()
    if case == "job":
        add_lender()
        time.sleep(3)
        c.l[0].terminate()
        c.l[0].wait()
    if not c.used()[3]:
        sys.exit(2)
    if case == "lender":
        subprocess.run(["farside", "cancel", "nightly"], env=c.env, check=True, capture_output=True)
    else:
        open(c.dir + "/go", "w").close()
        wait_for(job, "right")
    is_free = c.until(lambda status: sum(lender["used_bytes"] for lender in status["lenders"]) < 16 << 20, 25)
    print(
        f"== {case}, {'cut off' if cuts else 'control'}: MiB in use {c.used()}, under_replicated_bytes {c.status()['under_replicated_bytes']}"
    )
    c.stop()
    return is_free


case = sys.argv[1]
sys.exit(0 if (play("lender", False) and play("job", False) if case == "control" else play(case, True)) else 10)
