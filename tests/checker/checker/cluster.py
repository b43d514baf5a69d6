"""A cluster of real processes: three etcd members and some lenders, all reached through the proxy."""

import itertools
import json
import os
import secrets
import shutil
import signal
import subprocess
import threading
import time
from dataclasses import dataclass

from .diagnosis import last_lines
from .job import PATIENCE_SECONDS, spawn
from .network import Network
from .record import Broken

LENDERS = 6
MEMBERS = 3
# For each lender, by how many are to be lost at once. The rest have room for the two largest jobs and little more, so
# that wasted room shows as a refusal.
CAPACITY_MIB = {1: 160, 2: 224}
JOB_GRACE_SECONDS = 40  # Longer than any pause or partition of a job here.
STATUS_KEYS = ["address", "pid", "capacity_bytes", "used_bytes"]
RISK_KEYS = ["under_replicated_bytes", "same_host_bytes"]

# Below the ephemeral ports, on a loopback address that is this process's alone: nothing else can take them.
ETCD_PORT, PEER_PORT, LENDER_PORT, ADVERTISED_PORT, ETCD_PROXY_PORT = 21000, 21010, 21020, 21040, 21100


@dataclass
class Layout:
    """The lenders, as (host, capacity in MiB), and how many jobs share them."""

    lenders: list
    jobs: int = 2

    @staticmethod
    def usual(lenders_lost):
        return Layout([(f"lender{index}", CAPACITY_MIB[lenders_lost]) for index in range(LENDERS)])

    @staticmethod
    def parse(text):
        """From the likes of `3@a:256,a:128,b:256`: three jobs, and three lenders on two hosts."""
        jobs, lenders = text.split("@")
        lenders = [lender.split(":") for lender in lenders.split(",")]
        if len(lenders) > ADVERTISED_PORT - LENDER_PORT:
            raise ValueError("too many lenders")
        return Layout([(host, int(mib)) for host, mib in lenders], int(jobs))

    def __str__(self):
        return f"{self.jobs}@" + ",".join(f"{host}:{mib}" for host, mib in self.lenders)


def wait_until(condition, promise, complaint):
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise Broken(promise, f"after {PATIENCE_SECONDS} s, {complaint()}")
        time.sleep(0.05)
    return result


class Node:
    def __init__(self, name, command, environment, log):
        self.name, self.command, self.environment, self.log = name, command, environment, log
        self.process = None
        self.meant_to_run = False

    def start(self):
        if self.process:
            self.process.wait()
        with open(self.log, "a") as log:
            self.process = spawn(self.command, env=self.environment, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        self.meant_to_run = True

    def kill(self):
        self.meant_to_run = False
        if self.process:
            self.process.kill()

    def pause(self):
        self.process.send_signal(signal.SIGSTOP)

    def resume(self):
        self.process.send_signal(signal.SIGCONT)


class Cluster:
    def __init__(self, farside, program_folder, folder, record, layout, tls):
        self.farside, self.folder, self.record = farside, folder, record
        self.layout, self.tls = layout, tls
        pid = os.getpid()
        self.host = f"127.{64 + (pid >> 16)}.{pid >> 8 & 255}.{pid & 255}"
        self.secret = folder / "secret"
        self.secret.touch(0o600)
        self.secret.write_text(secrets.token_hex(32))
        self.status_pid, self.is_status_apart = None, False  # Unless it is apart, it shares the jobs' way to the lenders.
        self.named_callers = {}  # Processes that a scenario has to tell from the jobs, by name.
        self.network = Network(self.callers, program_folder)
        self.members = [self.member(index) for index in range(MEMBERS)]
        self.etcd_proxy_ports = itertools.count(ETCD_PROXY_PORT)
        self.lenders = []
        for host, capacity_mib in layout.lenders:
            self.add_lender(host, capacity_mib)
        self.job_environment = self.environment("job")
        self.operator_environment = self.environment("operator")
        self.status_lock = threading.Lock()
        self.last_status = None
        self.listed = []  # Addresses, of lenders that are down too.

    def callers(self):
        lenders = {node.name: node.process.pid for node in self.lenders if node.process}
        return lenders | self.named_callers | ({"operator": self.status_pid} if self.is_status_apart and self.status_pid else {})

    def member(self, index):
        name, url = f"etcd{index}", lambda port: f"http://{self.host}:{port}"
        peers = ",".join(f"etcd{other}={url(PEER_PORT + other)}" for other in range(MEMBERS))
        command = ["etcd", "--name", name, "--data-dir", self.folder / "disks" / name, "--initial-cluster", peers]
        command += ["--listen-client-urls", url(ETCD_PORT + index), "--advertise-client-urls", url(ETCD_PORT + index)]
        command += ["--listen-peer-urls", url(PEER_PORT + index), "--initial-advertise-peer-urls", url(PEER_PORT + index)]
        return Node(name, command, os.environ | {"GOMAXPROCS": "2"}, self.folder / f"{name}.log")

    def add_lender(self, host: str, capacity_mib: int) -> Node:
        """Gives a lender an address that none has had. It is not started."""
        index = len(self.lenders)
        name = f"lender{index}"
        self.network.forward((self.host, ADVERTISED_PORT + index), (self.host, LENDER_PORT + index), name)
        command = [self.farside, "lend", "--capacity", f"{capacity_mib}MiB", "--host", host, "--threads", 2]
        command += ["--listen", f"{self.host}:{LENDER_PORT + index}", "--advertise", f"{self.host}:{ADVERTISED_PORT + index}"]
        command += ["--job-grace", f"{JOB_GRACE_SECONDS}s"]
        environment = self.environment(name) | {"FARSIDE_TLS": "true" if self.tls else "false"}
        self.lenders.append(Node(name, command, environment, self.folder / f"{name}.log"))
        return self.lenders[-1]

    def refuse_callers(self, lender):
        index = self.lenders.index(lender)
        return self.network.refuse((self.host, ADVERTISED_PORT + index), (self.host, LENDER_PORT + index), lender.name)

    def address(self, lender):
        return self.addresses()[self.lenders.index(lender)]

    def addresses(self):
        return [f"{self.host}:{ADVERTISED_PORT + index}" for index in range(len(self.lenders))]

    def environment(self, client):
        """Each node has its own way to etcd, so that a partition cuts that too."""
        ports = list(itertools.islice(self.etcd_proxy_ports, MEMBERS))
        for member, port in enumerate(ports):
            self.network.forward((self.host, port), (self.host, ETCD_PORT + member), f"etcd{member}", client)
        endpoints = ",".join(f"{self.host}:{port}" for port in ports)
        return os.environ | {"FARSIDE_CLUSTER": endpoints, "FARSIDE_SECRET_FILE": str(self.secret)}

    def named(self, name):
        return next(node for node in self.lenders if node.name == name)

    def start(self):
        self.record.write("cluster", capacity_bytes=sum(mib for _, mib in self.layout.lenders) << 20)
        (self.folder / "disks").mkdir()
        for member in self.members:
            member.start()
        self.wait_for_etcd()
        for lender in self.lenders:
            lender.start()
        self.wait_until_whole()

    def stop(self):
        for node in self.lenders + self.members:
            node.kill()
            if node.process:
                node.process.wait()
        self.network.close()
        for name in "disks", "old-disks":
            shutil.rmtree(self.folder / name, ignore_errors=True)

    def drain(self, lender, *options):
        return self.operate("drain", lender, options)

    def operate(self, verb, lender, options=(), after=()):
        command = [self.farside, verb, *options, self.address(lender), *after]
        return spawn(command, env=self.operator_environment, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)

    def status(self):
        """`farside status`, or None while it fails."""
        for node in self.lenders:
            if node.meant_to_run and node.process.poll() is not None:
                raise Broken("lenders go on", f"{node.name} ended with status {node.process.returncode}: {last_lines(node.log, 3)}")
        return self.record_status()

    def record_status(self):
        """The same without a look at the lenders' processes, so that any thread may call it."""
        command, pipes = [self.farside, "status", "--json"], {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
        with self.status_lock, subprocess.Popen(command, env=self.operator_environment, **pipes) as asking:
            self.status_pid = asking.pid
            try:
                said, errors = asking.communicate(timeout=PATIENCE_SECONDS)
            except subprocess.TimeoutExpired:
                asking.kill()
                raise Broken("status", "`farside status` hangs") from None
        self.last_status = (said or errors).decode(errors="replace").strip()
        if not said:
            return None
        status = json.loads(said)
        self.listed = [lender["address"] for lender in status["lenders"]]
        status["lenders"] = [lender for lender in status["lenders"] if lender["up"]]
        lenders = [{key: lender[key] for key in STATUS_KEYS} for lender in status["lenders"]]
        self.last_status = summary = {key: status[key] for key in RISK_KEYS} | {"lenders": lenders}
        self.record.write("status", **summary)
        return status

    def wait_for_status(self, accept, promise, complaint):
        def accepted():
            status = self.status()
            return status if status and accept(status) else None

        return wait_until(accepted, promise, lambda: f"{complaint}: {self.last_status}")

    def wait_for_etcd(self):
        self.wait_for_status(lambda _: True, "etcd", "etcd does not answer")

    def wait_until_whole(self):
        """Waits until every running lender is listed, and everything has two copies."""
        running = {lender.process.pid for lender in self.lenders if lender.meant_to_run}
        return self.wait_for_status(
            lambda status: {lender["pid"] for lender in status["lenders"]} == running
            and status["under_replicated_bytes"] == 0,
            "repair",
            "a lender is missing or some data still has one copy",
        )

    def holders(self):
        """The running lenders, those that hold most first, without the ones that hold nothing."""
        used = {lender["pid"]: lender["used_bytes"] for lender in self.wait_until_whole()["lenders"]}
        holders = [lender for lender in self.lenders if used.get(lender.process.pid)]
        return sorted(holders, key=lambda lender: -used[lender.process.pid])
