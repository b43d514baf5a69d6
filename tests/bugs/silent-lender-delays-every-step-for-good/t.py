import glob
import os
import signal
import statistics
import sys
import time
from pathlib import Path

from cluster import *


def agent(c):
    for folder in glob.glob("/proc/[0-9]*"):
        try:
            is_ours = f"FARSIDE_CLUSTER={c.ip}:2379".encode() in Path(folder, "environ").read_bytes().split(b"\0")
            if is_ours and Path(folder, "cmdline").read_text().split("\0")[1:2] == ["agent"]:
                return folder
        except OSError:
            pass
    sys.exit(2)


def play(name, pause):
    c = Cluster([(h, "256MiB") for h in "abcd"])
    gate = c.dir + "/gate"
    script = 'echo ready; until [ -e "$0" ]; do sleep 0.1; done; seq 160 | xargs -P8 -n1 "$B/p"; echo done; read -t 5 <> <(:)'
    p = c.job("bash", "-c", script, gate, budget="1GiB")
    wait_for(p, "ready\n")
    folder = agent(c)
    if pause:
        c.l[0].send_signal(signal.SIGSTOP)
        c.until(lambda s: sum(l["up"] for l in s["lenders"]) == 3)
    open(gate, "w").close()
    start = time.time()
    wait_for(p, "done\n")
    seconds = time.time() - start
    time.sleep(1.5)
    times = [int(l) for l in text(p).splitlines() if l.isdigit()]
    threads, files = (len(os.listdir(f"{folder}/{d}")) for d in ("task", "fd"))
    if not times:
        print(text(p))
        sys.exit(2)
    late = statistics.median(times[-40:])
    print(
        f"{name}: {len(times)} steps in {seconds:.0f} s; the last ones' first malloc took {late:.0f} ms; the agent has {threads} threads and {files} files",
        flush=True,
    )
    c.stop()
    return late, threads


good, bad = play("healthy", False), play("one of four lenders paused, and listed as down", True)
if good[1] > 60:
    sys.exit(2)
sys.exit(10 if bad[1] > good[1] + 80 or bad[0] > good[0] + 800 else 0)
