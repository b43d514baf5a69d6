"""One of four lenders loses its route to etcd, and nothing else. The others have room for all of the job."""

import os
import subprocess
import sys
import time

from cluster import Cluster, wait_for
from relay import Relay

case = sys.argv[1]
c = Cluster([(f"h{i}", "320MiB") for i in range(3)], "--keep-free", "0")
print("==", case)
route = Relay(c.ip, 2400, 2379)
c.spec.append(("h3", "320MiB"))
c.extra = ["--cluster", route.address]
c.l.append(c.lender(3))
c.until(lambda status: len(status["lenders"]) == 4)
job = c.job(os.environ["B"] + "/hold", c.dir + "/go")
wait_for(job, "ready")
if not c.used()[3]:
    sys.exit(2)


def drain(*words):
    r = subprocess.run(["farside", "drain", *words, c.address(3)], env=c.env, capture_output=True, text=True, check=False)
    print("$ farside drain", *words, "->", r.returncode, r.stderr.splitlines()[-1])
    return r.returncode


if case != "control":
    route.cut()
    time.sleep(24 if case == "drain" else 13)
print("MiB in use:", c.used())
if case == "forget":
    drain("--forget")
    c.until(lambda status: not status["under_replicated_bytes"], 10)
    status = c.status()
    print(len(status["lenders"]), "lenders are listed; under_replicated_bytes is", status["under_replicated_bytes"])
    is_right = not status["under_replicated_bytes"]
else:
    is_right = drain("--patience", "20s") == 0
    print("MiB in use:", c.used())
open(c.dir + "/go", "w").close()
sys.exit(2 if job.wait(30) else 0 if is_right else 10)
