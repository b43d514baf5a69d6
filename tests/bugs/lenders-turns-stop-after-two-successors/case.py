"""So many of eight lenders are restarted together, under a job that grows in small steps within its reservation."""

import sys
import time

from cluster import Cluster, text, wait_for

c = Cluster([(host, "128MiB") for host in "abcdefgh"], "--tls", "--stop-timeout=4s")
program = """
import sys, time
kept = [bytearray(260 << 20)]
print("ready", flush=True)
time.sleep(3)
for _ in range(3):
    try:
        kept.append(bytearray(24 << 20))
        print("granted", flush=True)
    except MemoryError:
        print("REFUSED", flush=True)
    time.sleep(20)
print("done", flush=True)
time.sleep(60)"""
job = c.job("/usr/bin/python3", "-c", program, options=["--reserve=360MiB"])
wait_for(job, "ready")
old = c.l[: int(sys.argv[1])]
for signal in (19, 15, 18):
    for lender in old:
        lender.send_signal(signal)
end = time.time() + 150
while job.poll() is None and "done" not in text(job) and time.time() < end:
    c.l = [lender if lender.poll() is None else c.lender(i) for i, lender in enumerate(c.l)]
    time.sleep(0.1)
staying = sum(lender.poll() is None for lender in old)
print(f"{text(job)}{staying} lenders have not stopped. MiB in use: {c.used()}")
sys.exit(2 if "ready" not in text(job) else 3 if staying else 0)
