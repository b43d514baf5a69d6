import os
import signal
import sys
import time
from pathlib import Path

from cluster import Cluster, text, wait_for

LIMIT = int(os.environ.get("LIMIT", "60"))


def finishes(parent, pauses):
    c = Cluster([(f"h{i}", "600MiB") for i in range(4)])
    go = c.dir + "/go"
    j = c.job(os.environ["B"] + "/p", parent, go, budget="150MiB", start_new_session=True)
    try:
        wait_for(j, "forked")
        time.sleep(1)
        if "forked" not in text(j):
            sys.exit(2)
        if pauses:
            c.l[0].send_signal(signal.SIGSTOP)
        Path(go).touch()
        start = moved = time.time()
        parts = 0
        while "done" not in text(j) and time.time() - start < LIMIT:
            time.sleep(0.1)
            if (now := text(j).count("part ")) != parts:
                parts, moved = now, time.time()
        print(
            f"the parent {parent}, {'one lender of four' if pauses else 'no lender'} is paused: {text(j).count('part ')} of 200 parts "
            f"in {time.time() - start:.0f} s, the last {time.time() - moved:.0f} s ago",
            flush=True,
        )
        return "done" in text(j)
    finally:
        try:
            os.killpg(j.pid, signal.SIGKILL)
        except OSError:
            pass
        c.l[0].send_signal(signal.SIGCONT)
        c.until(lambda st: not st["jobs"], 15)
        c.stop()


if not (finishes("exits", False) and finishes("waits", True)):
    sys.exit(2)
sys.exit(0 if finishes("exits", True) else 3)
