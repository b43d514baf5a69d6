"""case.py PAUSE: 0 if the job runs on without etcd, 3 if it stands still."""

import sys
import time

from cluster import Cluster, text, wait_for

c = Cluster([("a", "128MiB"), ("b", "128MiB"), ("c", "128MiB"), ("d", "128MiB")])
ticks = "import time\nheap = b'1' * (64 << 20)\nwhile True: print('tick', flush=True); time.sleep(0.2)"
job = c.job(sys.executable, "-c", ticks)
wait_for(job, "tick")
for crashed in 0, 1:
    c.l[crashed].kill()
    c.spec.append(c.spec[crashed])
    c.l.append(c.lender(len(c.l)))
    time.sleep(1)
    if not c.until(lambda status: sum(it["up"] for it in status["lenders"]) == 4 and not status["under_replicated_bytes"]):
        sys.exit(2)
time.sleep(float(sys.argv[1]))
c.etcd.kill()
c.l[2].kill()
time.sleep(15)
before = text(job).count("tick")
time.sleep(3)
runs = text(job).count("tick") > before
print(text(job).replace("tick\n", ""))
sys.exit(0 if runs else 3 if "stands still" in text(job) else 2)
