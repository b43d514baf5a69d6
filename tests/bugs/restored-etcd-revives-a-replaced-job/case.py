"""A script is suspended between two steps, and replaced. Then etcd is restored from an earlier backup, and the script wakes."""

import contextlib
import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

from cluster import Cluster, text, wait_for

SCRIPT = "for step in $(seq 8); do python3 -c 'x = b\"x\" * (60 << 20)'; echo step; sleep 1; done; echo published"


def signal_all(tag, number):
    """The job's processes, with its agent and its other helpers."""
    for environment in Path("/proc").glob("[0-9]*/environ"):
        with contextlib.suppress(OSError):
            if tag.encode() in environment.read_bytes():
                os.kill(int(environment.parent.name), number)


def publishes(is_restored):
    cluster = Cluster([(host, "160MiB") for host in "abc"])
    backup, peer = cluster.dir + "/backup.db", f"http://{cluster.ip}:2380"
    cluster.env["TAG"] = os.urandom(16).hex()
    old, tag = cluster.job("bash", "-c", SCRIPT, budget="96MiB", options=["--name", "nightly"]), cluster.env.pop("TAG")
    wait_for(old, "step")
    subprocess.run(["etcdctl", "--endpoints", cluster.ip + ":2379", "snapshot", "save", backup], check=True, capture_output=True)
    wait_for(old, text(old) + "step")
    time.sleep(0.2)
    signal_all(tag, signal.SIGSTOP)
    try:
        # Otherwise the order may wait in the sleeping agent's socket.
        cluster.etcd.kill()
        cluster.etcd.wait()
        cluster.start_etcd()
        time.sleep(14)
        options = ["--name", "nightly", "--replaces", "nightly"]
        rerun = cluster.job("bash", "-c", "echo begun; read", options=options, stdin=subprocess.PIPE)
        wait_for(rerun, "begun")
        time.sleep(2)
        assert len(cluster.status()["jobs"]) == 1
        if is_restored:
            cluster.etcd.kill()
            cluster.etcd.wait()
            shutil.rmtree(cluster.dir + "/etcd")
            settings = ["--data-dir", cluster.dir + "/etcd", "--initial-cluster", "default=" + peer, "--initial-advertise-peer-urls", peer]
            subprocess.run(["etcdctl", "snapshot", "restore", backup, *settings], check=True, capture_output=True)
            cluster.start_etcd()
            time.sleep(15)
    finally:
        signal_all(tag, signal.SIGCONT)
    print(f"restored: {is_restored}; the replaced job's status: {old.wait(120)}; its last line: {text(old).splitlines()[-1]}", flush=True)
    assert rerun.poll() is None
    rerun.communicate(b"\n")
    cluster.stop()
    return "published" in text(old)


assert not publishes(False)
sys.exit(3 if publishes(True) else 0)
