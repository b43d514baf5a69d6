"""A job reserves 214 MiB, and will need 192 MiB later. Meanwhile the lenders are drained and restarted in turn, as for an upgrade.
Then a second job asks for as much, which fits only without the first."""

import os
import subprocess
import sys
import time

from cluster import Cluster, text, wait_for

case, hold = sys.argv[1], os.environ["B"] + "/hold"
c = Cluster([(f"h{i}", "192MiB") for i in range(5)], "--keep-free", "0")
print("==", case)
options = ["--reserve", "214MiB", "--unreachable-timeout", "15s"]
first = c.job("sh", "-c", f"echo started; until [ -e {c.dir}/go ]; do sleep 0.2; done; {hold} /; exit $?", budget="96MiB", options=options)
wait_for(first, "started")
held = lambda: [lender["held_bytes"] >> 20 for lender in c.status()["lenders"]]
print("MiB held:", held())
for i in range(5) if case == "rolled" else []:
    if subprocess.run(["farside", "drain", c.address(i)], env=c.env, capture_output=True, check=False).returncode:
        sys.exit(2)
    c.l[i].terminate()
    c.l[i].wait()
    c.l[i] = c.lender(i)
    c.until(lambda status: len(status["lenders"]) == 5)
    time.sleep(4)
    print("MiB held:", held())
second = c.job(hold, c.dir + "/never", options=options)
wait_for(second, "ready", 8)
print([(job["state"], job["reserved_bytes"] >> 20) for job in c.status()["jobs"]])
open(c.dir + "/go", "w").close()
status = first.wait(40)
print("the first job:", status, text(first).splitlines()[-1])
sys.exit({0: 0, 3: 10}.get(status, 2))
