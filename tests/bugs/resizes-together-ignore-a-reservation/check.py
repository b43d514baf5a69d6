import subprocess
import sys

from cluster import Cluster, text, wait_for

JOB = "print('ready', flush=True); input(); import mmap; mmap.mmap(-1, 340 << 20, mmap.MAP_PRIVATE)"


def trial(together):
    c = Cluster([(host, "256MiB") for host in "abcde"])
    job = c.job(sys.executable, "-c", JOB, options=["--reserve", "400MiB"], stdin=subprocess.PIPE)
    wait_for(job, "ready")
    orders = (c.spawn(["farside", "resize", c.address(i), "128MiB"], "resize.log") for i in range(5))
    print("statuses:", [order.wait() for order in (list(orders) if together else orders)])
    job.communicate(b"\n")
    c.stop()
    return job.returncode and text(job)


if said := trial(False):
    print("COULD NOT CHECK: the control, with one at a time:", said)
    sys.exit(2)
said = trial(True) or trial(True) or trial(True)
print(f"BUG: refused within its reservation: {said}" if said else "OK")
sys.exit(bool(said))
