"""etcd is restored from a copy of its folder that is older than a running job. A scheduler retries another job on status 75 meanwhile.
In the control etcd comes back with its present folder."""

import shutil
import subprocess
import sys
import time

from cluster import Cluster, text, wait_for

case = sys.argv[1]
c = Cluster([(f"h{i}", "256MiB") for i in range(3)], "--keep-free", "0")
print("==", case)


def farside(*words):
    return subprocess.run(["farside", *words], env=c.env, capture_output=True, text=True, check=False).stdout


def restart(change):
    time.sleep(1)
    c.etcd.kill()
    c.etcd.wait()
    change()
    c.start_etcd()


def restore():
    if case != "control":
        shutil.rmtree(c.dir + "/etcd")
        shutil.copytree(c.dir + "/backup", c.dir + "/etcd")


def start(options):
    while True:
        job = c.job("sh", "-c", "echo started; exec sleep 60", options=options)
        wait_for(job, "started", 8)
        if job.poll() != 75:
            return job


farside("quota", "alice", "80MiB")
restart(lambda: shutil.copytree(c.dir + "/etcd", c.dir + "/backup"))
time.sleep(5)
kinds = {"replaces": ["--name", "nightly", "--replaces", "nightly"], "quota": ["--owner", "alice", "--reserve", "60MiB"]}
for kind in list(kinds) if case == "control" else [case] * 4:
    old = start(kinds[kind])
    if "started" not in text(old):
        sys.exit(2)
    restart(restore)
    new = start(kinds[kind])
    time.sleep(5)
    jobs = [(job["name"], job["owner"], job["state"]) for job in c.status()["jobs"]]
    print(kind, jobs)
    if old.poll() is None and new.poll() is None and "started" in text(new):
        print(farside("quota") if kind == "quota" else "both run\n", end="")
        sys.exit(10)
    old.kill()
    new.kill()
    c.until(lambda status: not status["jobs"])
