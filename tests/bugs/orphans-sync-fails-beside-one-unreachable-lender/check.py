import os
import socket
import subprocess
import sys
import threading
import time
from contextlib import suppress

from cluster import Cluster, text

B = os.environ["B"]


def background(work, *arguments):
    threading.Thread(target=work, args=arguments, daemon=True).start()


class Proxied(Cluster):
    """Lender 0 is behind a proxy, which can hold all traffic but the other lenders'."""

    is_cut = False

    def lender(s, i):
        env, s.env = s.env, dict(s.env, LD_PRELOAD=B + "/source.so", CHECK_SOURCE=s.ip)
        s.extra = [] if i else ["--advertise", s.ip + ":7500"]
        if i == 0:
            background(s.serve, socket.create_server((s.ip, 7500)))
        process, s.env = super().lender(i), env
        return process

    def serve(s, listener):
        while True:
            with suppress(OSError):
                near, (source, _) = listener.accept()
                far = socket.create_connection((s.ip, 7400))
                for ends in (near, far), (far, near):
                    ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    background(s.pump, *ends, source != s.ip)

    def pump(s, source, target, is_job):
        with suppress(OSError):
            while data := source.recv(1 << 20):
                while is_job and s.is_cut:
                    time.sleep(0.1)
                target.sendall(data)
        with suppress(OSError):
            target.shutdown(socket.SHUT_WR)


def heard(job, word):
    end = time.time() + 150
    while word not in text(job) and time.time() < end:
        time.sleep(0.05)
    return text(job).partition(word)[2].partition(".")[0]


def trial(parent):
    c = Proxied([(host, "256MiB") for host in "abcd"])
    job = c.job(B + "/p", parent, options=["--unreachable-timeout", "20s"], stdin=subprocess.PIPE)
    heard(job, "ready")
    time.sleep(1)
    c.is_cut, began = True, time.time()
    os.write(job.stdin.fileno(), b"\n")
    answer = heard(job, "sync 0: ")
    print(f"the parent {parent}: {answer or 'no answer'} after {time.time() - began:.0f} s\n{text(job)}")
    c.is_cut = False
    job.stdin.close()
    c.until(lambda status: not status["jobs"], 20)
    c.stop()
    return answer == "errno 0"


if not trial("stays"):
    print("COULD NOT CHECK: the control fails")
    sys.exit(2)
is_right = trial("exits")
print("OK" if is_right else "BUG: one of four lenders is out of the job's reach, and the sync fails")
sys.exit(not is_right)
