import os
import signal
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

from cluster import Cluster, text, wait_for


def send(c, number):
    """To all processes of the marked job."""
    for folder in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            if f"MARK={c.dir}\0".encode() in (folder / "environ").read_bytes():
                os.kill(int(folder.name), number)


def trial(reader):
    c = Cluster([(host, "192MiB") for host in "abc"])
    c.env["MARK"] = c.dir
    job = c.job(os.environ["B"] + "/p", reader, options=["--unreachable-timeout", "5s"], stdin=subprocess.PIPE)
    del c.env["MARK"]
    wait_for(job, "ready")
    time.sleep(1)
    send(c, signal.SIGSTOP)
    try:
        for i, host in enumerate("def"):
            c.spec.append((host, "192MiB"))
            c.lender(3 + i)
            c.until(lambda status, host=host: any(it["up"] and it["host"] == host for it in status["lenders"]))
            time.sleep(1)
            c.l[i].terminate()
            c.l[i].wait()
        c.etcd.kill()
        c.etcd.wait()
    finally:
        send(c, signal.SIGCONT)
    os.write(job.stdin.fileno(), b"\n")
    time.sleep(12)
    c.start_etcd()
    wait_for(job, "wrong")
    print(f"the {reader} reads: status {job.poll()}\n{text(job)[-600:]}")
    c.stop()
    return "0 wrong" in text(job).splitlines()


if not trial("parent"):
    print("COULD NOT CHECK: the control fails")
    sys.exit(2)
is_right = trial("child")
print("OK" if is_right else "BUG: the job ended, with two copies of everything, and did not wait for etcd")
sys.exit(not is_right)
