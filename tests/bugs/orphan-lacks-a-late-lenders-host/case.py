"""case.py ORPHANS: 3 if a heap is repaired onto the host of a holder that joined after the job's start, and was then unlisted."""

import os
import socket
import subprocess
import sys
import threading
import time

from cluster import Cluster, text, wait_for

c = Cluster([("other", "384MiB"), ("first", "384MiB")])
proxy, is_cut = socket.create_server((c.ip, 2381)), threading.Event()


def pump(source: socket.socket, target: socket.socket) -> None:
    while (data := source.recv(65536)) and not is_cut.is_set():
        target.sendall(data)


def relay() -> None:
    while True:
        ends = proxy.accept()[0], socket.create_connection((c.ip, 2379))
        for way in ends, ends[::-1]:
            threading.Thread(target=pump, args=way, daemon=True).start()


threading.Thread(target=relay, daemon=True).start()
script = "import os, sys\nheap = b'1' * (64 << 20)\nprint('ready', flush=True)\ninput()\nos.execv(sys.argv[1], sys.argv[1:])"
job = c.job(sys.executable, "-c", script, sys.argv[1], "stops", stdin=subprocess.PIPE)
assert job.stdin
wait_for(job, "ready")
c.spec += [("shared", "384MiB")] * 2
c.extra = [f"--cluster={c.ip}:2381"]
c.l.append(c.lender(2))
c.extra = []
c.until(lambda status: sum(it["up"] for it in status["lenders"]) == 3)
c.l[1].terminate()
c.l[1].wait()
os.write(job.stdin.fileno(), b"\n")
wait_for(job, "0 wrong")
is_cut.set()
time.sleep(25)
job.kill()
time.sleep(3)
c.l[0].kill()
c.l.append(c.lender(3))
time.sleep(8)
used = c.used()
print(text(job), used)
job.stdin.close()
time.sleep(2)
sys.exit(2 if not used[2] else 3 if used[3] else 0)
