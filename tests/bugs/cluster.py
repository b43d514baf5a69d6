"""A private cluster on loopback. It ends only the processes that it started."""

import atexit
import json
import os
import random
import shutil
import subprocess
import tempfile
import time
from pathlib import Path


class Cluster:
    def __init__(s, lenders, *extra, ip=None):
        """lenders: (host, capacity) pairs"""
        s.dir = tempfile.mkdtemp(prefix="cluster-", dir=os.environ.get("B"))
        s.ip = ip or "127." + ".".join(str(random.SystemRandom().randint(1, 254)) for _ in range(3))
        Path(s.dir, "secret").write_text(os.urandom(32).hex() + "\n")
        os.chmod(s.dir + "/secret", 0o600)
        s.env = dict(os.environ, FARSIDE_CLUSTER=s.ip + ":2379", FARSIDE_SECRET_FILE=s.dir + "/secret")
        s.env.pop("RUST_BACKTRACE", None)
        s.all, s.spec, s.extra = [], lenders, list(extra)
        atexit.register(s.stop)
        s.start_etcd()
        time.sleep(1)
        s.l = [s.lender(i) for i in range(len(lenders))]
        s.until(lambda st: sum(l["up"] for l in st["lenders"]) == len(lenders))

    def spawn(s, cmd, log, **k):
        with open(f"{s.dir}/{log}", "a") as f:
            p = subprocess.Popen(cmd, env=s.env, stdout=f, stderr=f, **k)
            s.all.append(p)
            p.log = f.name
            return p

    def start_etcd(s):
        c, p = f"http://{s.ip}:2379", f"http://{s.ip}:2380"
        s.etcd = s.spawn(
            [
                "etcd",
                "--data-dir",
                s.dir + "/etcd",
                "--listen-client-urls",
                c,
                "--advertise-client-urls",
                c,
                "--listen-peer-urls",
                p,
                "--initial-advertise-peer-urls",
                p,
                "--initial-cluster",
                "default=" + p,
                "--heartbeat-interval=20",
                "--election-timeout=100",
                "--unsafe-no-fsync",
            ],
            "etcd.log",
        )

    def address(s, i):
        return f"{s.ip}:{7400 + i}"

    def lender(s, i):
        return s.spawn(
            [
                "farside",
                "lend",
                "--capacity",
                s.spec[i][1],
                "--host",
                s.spec[i][0],
                "--threads",
                "1",
                "--listen",
                s.address(i),
                "--latency",
                "20us",
            ]
            + s.extra,
            f"lender{i}.log",
        )

    def job(s, *cmd, budget="64MiB", options=(), **k):
        return s.spawn(["farside", "run", "--local-memory", budget, *options, "--", *map(str, cmd)], f"job{len(s.all)}.log", **k)

    def status(s):
        r = subprocess.run(["farside", "status", "--json"], env=s.env, capture_output=True, text=True, check=False)
        return json.loads(r.stdout) if r.stdout else None

    def until(s, ok, limit=60):
        end = time.time() + limit
        while time.time() < end:
            if (st := s.status()) and ok(st):
                return True
            time.sleep(0.1)

    def used(s):
        by = {l["address"]: l for l in s.status()["lenders"] if l["up"]}
        return [by[s.address(i)]["used_bytes"] >> 20 if s.address(i) in by else None for i in range(len(s.l))]

    def stop(s):
        for p in reversed(s.all):
            if p.poll() is None:
                p.kill()
                p.wait()
        s.all = []
        shutil.rmtree(s.dir + "/etcd", ignore_errors=True)


def text(p):
    return open(p.log).read()


def wait_for(p, word, limit=60):
    end = time.time() + limit
    while word not in text(p) and p.poll() is None and time.time() < end:
        time.sleep(0.05)
