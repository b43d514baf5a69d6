"""All lenders are restarted together, or just one, under a job that grows within its reservation. A start takes 2 s."""

import sys
import time

from cluster import Cluster, text, wait_for

c = Cluster([(host, "128MiB") for host in "abcd"], "--tls", "--stop-timeout=4s")
program = """
import time
kept = [bytearray(56 << 20)]
print("ready", flush=True)
time.sleep(3)
kept.append(bytearray(64 << 20))
print("done")"""
job = c.job("/usr/bin/python3", "-c", program, options=["--reserve=140MiB"])
wait_for(job, "ready")
if sys.argv[1] == "together":
    for signal in (19, 15, 18):
        for lender in c.l:
            lender.send_signal(signal)
else:
    c.l[0].terminate()
end, left_at = time.time() + 90, {}
while job.poll() is None and time.time() < end:
    for i, lender in enumerate(c.l):
        if lender.poll() is not None and time.time() > left_at.setdefault(i, time.time()) + 2:
            c.l[i] = c.lender(i)
    time.sleep(0.1)
print(f"{text(job)}the job's status: {job.poll()}")
sys.exit(0 if job.poll() == 0 else 3 if "ready" in text(job) else 2)
