"""A scheduler starts the same command twice on one machine. The second run must end the first."""

import sys
import time

from cluster import Cluster, text, wait_for

case = sys.argv[1]
c = Cluster([(f"h{i}", "128MiB") for i in range(3)], "--keep-free", "0")
print("==", case)
options = ["--name", "nightly", "--replaces", "nightly"] + ["--metrics", c.ip + ":9100"] * (case == "metrics")


def start():
    job = c.job("sh", "-c", "echo started; exec sleep 60", options=options)
    wait_for(job, "started", 20)
    return job


old = start()
if "started" not in text(old):
    sys.exit(2)
for attempt in 1, 2, 3:
    new = start()
    time.sleep(3)
    print(f"try {attempt}: old {old.poll()}, new {new.poll()}:", text(new), end="")
    if new.poll() != 75:
        sys.exit(0 if new.poll() is None and old.poll() is not None else 2)
sys.exit(10)
