"""A script's first step thrashes for 14 s, in one process or in five side by side. Its second step fits in local memory."""

import json
import os
import subprocess
import sys
import time

from cluster import Cluster, text

case, poke = sys.argv[1], os.environ["B"] + "/poke"
c = Cluster([(f"h{i}", "400MiB") for i in range(4)], "--keep-free", "0")
print("==", case)
first = f"{poke} 14 480" if case == "control" else f"for i in 1 2 3 4 5; do {poke} 14 96 & done; wait"
began = time.time()
job = c.job("sh", "-c", f"{first}; {poke} 2 16; exit $?", budget="224MiB", options=["--max-thrashing", "25s"])
status, age = job.wait(90), time.time() - began
time.sleep(2)
(entry,) = json.loads(subprocess.run(["farside", "status", "--history", "--json"], env=c.env, capture_output=True, check=False).stdout)
print(
    f"status {status} after {age:.0f} s: {text(job).splitlines()[-1]}\nthe history says that it thrashed for {entry['thrashing_seconds']:.0f} s of {entry['seconds']} s"
)
sys.exit(0 if status == 0 else 10 if status == 71 and age < 25 else 2)
