import os
import signal
import subprocess
import sys
import time

from cluster import Cluster, text, wait_for

assert os.readlink("/proc/self/ns/net") != os.environ["OUTER"]
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def sh(line):
    subprocess.run(line, shell=True, check=True)


def job(c, mib):
    return c.job(os.environ["B"] + "/p", mib, stdin=subprocess.PIPE)


def idle(j):
    j.stdin.write(b"\n")
    j.stdin.flush()


sh("ip link set lo up")
mode = sys.argv[1]
c = Cluster([(f"h{i}", "160MiB") for i in range(8)], "--keep-free", "0")
finder = job(c, 256)
time.sleep(1)
# The first lender's link is slow until the job has noticed.
sh("tc qdisc add dev lo root handle 1: htb")
for n, side in (1, "sport"), (2, "dport"):
    sh(
        f"tc class add dev lo parent 1: classid 1:{n} htb rate 150mbit burst 128k quantum 60000 && tc filter add dev lo parent 1: protocol ip prio 1 u32 match ip {side} 7400 0xffff flowid 1:{n}"
    )
wait_for(finder, "on h0 is far slower", 60)
if "on h0 is far slower" not in text(finder):
    print(text(finder))
    sys.exit(2)
sh("tc qdisc del dev lo root")
idle(finder)
time.sleep(5)
if mode == "suspended":
    finder.send_signal(signal.SIGSTOP)
time.sleep(330)
before = c.used()
later = job(c, 128)
idle(later)
wait_for(later, "allocated")
time.sleep(3)
gained = [new - old for old, new in zip(before, c.used())]
is_named = "far slower" in subprocess.run(["farside", "status"], env=c.env, capture_output=True, text=True, check=False).stdout
print(
    f"{mode}: 335 s after the link was mended, a new job puts {gained} MiB on the lenders; status calls the first slow: {is_named}",
    flush=True,
)
sys.exit(3 if gained[0] <= 0 or is_named else 0)
