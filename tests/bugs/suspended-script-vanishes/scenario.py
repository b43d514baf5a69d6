"""A script is suspended with its agent for 14 s, as by `scontrol suspend` or `docker pause`. It is rerun meanwhile, and then wakes.
In the control its present step has far memory. In the other case that step is over, and a light one runs."""

import os
import re
import signal
import subprocess
import sys
import time

from cluster import Cluster, text, wait_for

case = sys.argv[1]
c = Cluster([(f"h{i}", "256MiB") for i in range(4)], "--keep-free", "0")
print("==", case)
hold, go = os.environ["B"] + "/hold", c.dir + "/go"
script = f"{hold} {go}" if case == "control" else f"{hold} / > /dev/null; echo ready; until [ -e {go} ]; do sleep 0.2; done"
old = c.job("sh", "-c", script + "; echo published", options=["--name", "nightly"], start_new_session=True)
wait_for(old, "ready")
time.sleep(2)
clients = subprocess.run(["ss", "-tnpH", "dst", c.ip + ":2379"], capture_output=True, text=True, check=False).stdout
agents = set(map(int, re.findall(r"pid=(\d+)", clients)))
agents -= {p.pid for p in c.all}
if len(agents) != 1 or "ready" not in text(old):
    sys.exit(2)


def send(number):
    for pid in -old.pid, *agents:
        try:
            os.kill(pid, number)
        except ProcessLookupError:
            pass


send(signal.SIGSTOP)
try:
    time.sleep(14)
    listed = [(job["name"], job["state"]) for job in c.status()["jobs"]]
    print("status lists", listed)
    new = c.job("sh", "-c", "echo ready; exec sleep 60", options=["--name", "nightly", "--replaces", "nightly"])
    wait_for(new, "ready")
finally:
    send(signal.SIGCONT)
time.sleep(6)
print("after the rerun:", [(job["name"], job["state"]) for job in c.status()["jobs"]])
open(go, "w").close()
print("the old job:", old.wait(30), text(old).splitlines()[-1])
sys.exit(0 if listed and "published" not in text(old) else 10)
