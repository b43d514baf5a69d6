"""One of two lenders crashes and returns. During its repair, or after it, all are restarted. The job only writes."""

import sys
import time

from cluster import Cluster, text, wait_for

timeout = sys.argv[2] if len(sys.argv) > 2 else "4s"
c = Cluster([(host, "256MiB") for host in "ab"], "--tls", f"--stop-timeout={timeout}")
program = """
import os, sys
kept = bytearray(160 << 20)
for at in range(0, len(kept), 1 << 20):
    kept[at : at + (1 << 20)] = os.urandom(1 << 20)
print("ready", flush=True)
sys.stdin.readline()
for page in range(0, len(kept), 4096):
    kept[page] = 1
print("done")"""
job = c.job("/usr/bin/python3", "-c", program, stdin=-1)
wait_for(job, "ready")
c.l[0].kill()
c.l[0].wait()
c.extra.append("--bandwidth=10MiB/s")  # The repair outlasts the timeout, as that of a large lender does.
c.l[0] = c.lender(0)
c.extra.pop()
if sys.argv[1] == "after":
    wait_for(job, "repaired")
else:
    c.until(lambda _: (c.used()[0] or 0) >= 20)
    time.sleep(4)
for signal in (19, 15, 18):
    for lender in c.l:
        lender.send_signal(signal)
job.stdin.close()
old, end = list(c.l), time.time() + 50
while job.poll() is None and time.time() < end:
    c.l = [lender if lender.poll() is None else c.lender(i) for i, lender in enumerate(c.l)]
    time.sleep(0.1)
print(f"{text(job)}status {job.poll()}; {sum(it.poll() is None for it in old)} lenders stay; MiB in use: {c.used()}")
sys.exit(0 if job.poll() == 0 else 3 if "ready" in text(job) else 2)
