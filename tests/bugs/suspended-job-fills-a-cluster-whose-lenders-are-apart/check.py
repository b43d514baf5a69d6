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


sh("ip link set lo up")
mode = sys.argv[1]


class Grouped(Cluster):
    """Lenders have a group of their own, by which a rule can tell their calls."""

    def lender(s, i):
        return s.spawn(
            ["farside", "lend", "--capacity", "32MiB", "--host", f"h{i}", "--threads", "1", "--listen", s.address(i), "--keep-free", "0"],
            f"lender{i}.log",
            group=6000,
        )


def hold(mib):
    job = c.job(os.environ["B"] + "/hold", mib, budget="48MiB")
    wait_for(job, "ready")
    return job if "synced 0" in text(job) else None


def used():
    return sum(mib or 0 for mib in c.used())


sh(
    "nft 'add table ip t; add chain ip t l { type filter hook output priority 0; }; add rule ip t l meta skgid 6000 tcp dport 7400-7499 reject with tcp reset'"
)
c = Grouped([None] * 44)
first = hold(80)
if not first:
    sys.exit(2)
if mode == "suspended":
    first.send_signal(signal.SIGSTOP)  # Its agent runs on.
sizes = [used()]
for _ in range(8):
    time.sleep(4)
    sizes.append(used())
second = hold(40)
print(
    f"first job {mode}: MiB in use of 1408, every 4 s: {sizes}; a second job of 160 MiB is", "granted" if second else "refused", flush=True
)
sys.exit(0 if second and max(sizes) < 1.25 * sizes[0] else 3)
