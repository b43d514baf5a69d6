"""A job is killed with its helpers. The only lender of the smaller rack crashes, and the operator retires it."""

import subprocess
import sys

from cluster import Cluster, text, wait_for


class Racks(Cluster):
    def lender(self, index):
        self.extra = ["--keep-free=0", "--rack", "small" if index == 0 else "large"]
        return super().lender(index)


cluster = Racks([(host, "64MiB") for host in "abcde"])
container = ["unshare", "--pid", "--fork", "--mount-proc", "--kill-child", "sh", "-c", '"$@"; exit $?', "-"]
run = [*container, "farside", "run", "--local-memory=64MiB", "--name=nightly", "--replaces=nightly", "--"]
old = cluster.spawn([*run, "sh", "-c", "echo ready; exec sleep 900"], "old.log")
wait_for(old, "ready")
assert "ready" in text(old), text(old)
for process in old, cluster.l[0]:
    process.kill()
    process.wait()
assert cluster.until(lambda status: all(job["state"] == "silent" for job in status["jobs"]))
assert cluster.until(lambda status: sum(it["up"] for it in status["lenders"]) == 4)
retirement = cluster.spawn(["farside", "drain", "--forget", cluster.address(0)], "drain.log", stdin=subprocess.DEVNULL)
assert retirement.wait(60) == 0, text(retirement)
rerun = cluster.spawn([*run, "echo", "published"], "rerun.log")
wait_for(rerun, "published", 45)
print(text(rerun))
if "published" not in text(rerun):
    sys.exit(3 if "cut off together" in text(rerun) else 2)
