"""A lender without `--host` joins an emptied etcd before its neighbour, whose `--host` is their machine's name, is listed again."""

import shutil
import signal
import socket
import sys
import time

from cluster import Cluster

cluster = Cluster([(socket.gethostname(), "8MiB")])
cluster.l[0].send_signal(signal.SIGSTOP)
cluster.etcd.kill()
cluster.etcd.wait()
shutil.rmtree(cluster.dir + "/etcd")
cluster.start_etcd()
cluster.spawn(["farside", "lend", "--capacity", "8MiB", "--listen", cluster.address(1)], "lender1.log")
assert cluster.until(lambda status: any(it["up"] for it in status["lenders"]))
cluster.l[0].send_signal(signal.SIGCONT)
time.sleep(20)
sys.exit(3 if len({it["host"] for it in cluster.status()["lenders"] if it["up"]}) > 1 else 0)
