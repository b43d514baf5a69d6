import os
import signal
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

from cluster import Cluster, text, wait_for

JOB = """
import mmap
print('ready', flush=True); input(); kept = []
try:
    while True: kept.append(mmap.mmap(-1, 8 << 20, mmap.MAP_PRIVATE))
except OSError: print(f'got {8 * len(kept)} MiB.', flush=True)
input()
"""


def send(c, number):
    """To all processes of the marked job."""
    for folder in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            if f"MARK={c.dir}\0".encode() in (folder / "environ").read_bytes():
                os.kill(int(folder.name), number)


def fill(job):
    os.write(job.stdin.fileno(), b"\n")
    wait_for(job, "MiB.\n")
    return int(text(job).split("got ")[1].split()[0])


def trial(suspended):
    c = Cluster([(host, "256MiB") for host in "abcde"])
    rival = c.job(sys.executable, "-c", JOB, stdin=subprocess.PIPE)
    c.env["MARK"] = c.dir
    job = c.job(sys.executable, "-c", JOB, options=["--reserve", "240MiB"], stdin=subprocess.PIPE)
    del c.env["MARK"]
    wait_for(rival, "ready")
    wait_for(job, "ready")
    if suspended:
        send(c, signal.SIGSTOP)
    for i in 0, 1:
        order = ["drain", c.address(i)] if "drain" in sys.argv else ["resize", c.address(i), "16MiB"]
        subprocess.run(["farside", *order], env=c.env, check=False)
    time.sleep(20)
    taken = fill(rival)
    send(c, signal.SIGCONT)
    time.sleep(3)
    got = fill(job)
    print(f"{suspended=}: the other job took {taken} MiB, and the one that reserved 240 got {got}")
    c.stop()
    return got >= 216


if not trial(False):
    print("COULD NOT CHECK: the control fails")
    sys.exit(2)
is_right = trial(True)
print("OK" if is_right else "BUG: another job's allocation took reserved memory")
sys.exit(not is_right)
