"""A lender restarts while etcd is emptied. The only other lender is paused, and has a job's last copies."""

import shutil
import signal
import subprocess
import sys
import time

from cluster import Cluster, wait_for

cluster = Cluster([(host, "160MiB") for host in "ab"])
job = cluster.job(sys.executable, "-c", "kept = b'x' * (96 << 20); print('filled', flush=True); input()", stdin=subprocess.PIPE)
wait_for(job, "filled")
cluster.l[1].send_signal(signal.SIGSTOP)
for process in cluster.l[0], cluster.etcd:
    process.kill()
    process.wait()
shutil.rmtree(cluster.dir + "/etcd")
cluster.start_etcd()
cluster.extra = ["--metrics", f"{cluster.ip}:9400"]
cluster.lender(0)
time.sleep(30)
probe = subprocess.run(["curl", "--silent", "--fail", "--noproxy", "*", f"http://{cluster.ip}:9400/ready"], check=False)
sys.exit({0: 3, 22: 0}[probe.returncode])
