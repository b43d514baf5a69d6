"""Two scripts of two steps each. During their first steps all three lenders are replaced in good order by ones at new addresses, as a
rolling update in Kubernetes does. In the case `cut` the jobs' machine has lost its route to etcd, and nothing else."""

import os
import sys
import time

from cluster import Cluster, text, wait_for
from relay import Relay

case = sys.argv[1]
c = Cluster([(f"h{i}", "448MiB") for i in range(3)], "--keep-free", "0")
c.spec = c.spec * 2
print("==", case)
route, step = Relay(c.ip, 2400, 2379), f"{os.environ['B']}/hold {c.dir}/go"
options = ["--cluster", route.address, "--unreachable-timeout", "15s"]
jobs = {
    how: c.job("sh", "-c", f"{step} && {word} {step}; exit $?", budget="96MiB", options=options)
    for how, word in [("child", ""), ("exec", "exec")]
}
for job in jobs.values():
    wait_for(job, "ready")
if case == "cut":
    route.cut()
for i in range(3):
    c.l.append(c.lender(3 + i))
    time.sleep(3)
    c.l[i].terminate()
    if c.l[i].wait(60):
        sys.exit(2)
time.sleep(3)
open(c.dir + "/go", "w").close()
for how, job in jobs.items():
    print(f"{how}: status {job.wait(40)}\n{text(job)}", end="")
if any("right" not in text(job) for job in jobs.values()):
    sys.exit(2)
sys.exit(10 if any(job.returncode for job in jobs.values()) else 0)
