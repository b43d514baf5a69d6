"""Three lenders hold their leases. A firewall rejects calls to all of them (the control), or to all but one."""

import os
import sys

from cluster import Cluster, text

case = sys.argv[1]
c = Cluster([("h0", "256MiB")] * (case == "one"), "--keep-free", "0")
print("==", case)
for i in range(len(c.spec), 3):  # Nothing listens at the address that these advertise.
    c.spec.append((f"h{i}", "256MiB"))
    c.extra = ["--keep-free", "0", "--advertise", c.address(10 + i)]
    c.lender(i)
c.until(lambda status: len(status["lenders"]) == 3)
job = c.job("sh", "-c", f"echo the program has begun; exec {os.environ['B']}/hold /", options=["--unreachable-timeout", "10s"])
status = job.wait(60)
print(f"{text(job)}status {status}")
sys.exit({75: 0, 3: 10}.get(status, 2))
