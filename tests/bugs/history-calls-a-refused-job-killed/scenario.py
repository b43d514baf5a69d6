"""A job's status, as its caller gets it and as `farside status --history` has it."""

import json
import os
import subprocess
import sys
import time

from cluster import Cluster, text

case = sys.argv[1]
c = Cluster([(f"h{i}", "64MiB") for i in range(2)], "--keep-free", "0")
print("==", case)
subprocess.run(["clang-22", "-static", "-xc", "-", "-o", c.dir + "/static"], input=b"int main(void) {}", check=True)
with open(c.dir + "/job", "w") as script:
    script.write(
        {"control": "#!/bin/sh\nexit 78\n", "interpreter": "#!/no/such/python\n", "exec": f"#!/bin/sh\nexec {c.dir}/static\n"}[case]
    )
os.chmod(script.name, 0o755)
job = c.job(script.name)
status = job.wait(30)
time.sleep(3)
history = json.loads(subprocess.run(["farside", "status", "--history", "--json"], env=c.env, capture_output=True, check=False).stdout)
listed = [entry["status"] for entry in history]
print(f"{text(job)}status {status}; the history has {json.dumps(listed)}")
sys.exit(0 if listed == [status] or (case == "interpreter" and not listed) else 10)
