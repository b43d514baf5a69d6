"""Of five lenders, so many are told to stop, and are started again or not. The job then asks for more than the others have room for."""

import sys
import time

from cluster import Cluster, text, wait_for

stopped, is_restart = int(sys.argv[1]), sys.argv[2] == "restart"
c = Cluster([(host, "128MiB") for host in "abcde"], "--tls", "--stop-timeout=4s", "--keep-free=0")
program = """
import sys, time
kept = bytearray(200 << 20)
print("ready", flush=True)
sys.stdin.readline()
try:
    bytearray(24 << 20)
    print("answered: granted", flush=True)
except MemoryError:
    print("answered: refused", flush=True)
time.sleep(900)"""
job = c.job("python3", "-c", program, stdin=-1)
wait_for(job, "ready")
assert "ready" in text(job), text(job)
for signal in (19, 15, 18):
    for lender in c.l[:stopped]:
        lender.send_signal(signal)
time.sleep(12)
before = c.status()["under_replicated_bytes"] >> 20
job.stdin.close()
end = time.time() + 200
while "answered" not in text(job) and time.time() < end:
    if is_restart:
        c.l = [lender if lender.poll() is None else c.lender(i) for i, lender in enumerate(c.l)]
    time.sleep(0.1)
after = c.status()["under_replicated_bytes"] >> 20
print(f"{text(job)}MiB with one copy: {before}, then {after}. MiB in use: {c.used()}")
is_right = "granted" in text(job) if is_restart else "answered" in text(job) and after <= before
sys.exit(0 if is_right else 3)
