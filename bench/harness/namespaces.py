"""A local cluster in which the job and each lender has a network namespace of its own, so that nothing rests on loopback.

Each namespace reaches a bridge through a veth pair with an MTU of 1,500. It needs root, and `ip` from iproute2.
"""

import os
import secrets
import subprocess
import tempfile
import time
from contextlib import ExitStack, suppress
from pathlib import Path

from .cluster import status
from .commands import Failure, output, pinned

MTU = 1500
# From the range that RFC 2544 sets aside for benchmarks. The bridge, where etcd listens, is host 1.
NETWORK = "198.18.0"
START_SECONDS = 600


class Namespaces:
    """As `Playground`, but `options` are those of `farside lend`. A job's command must begin with `enter`.

    Without `offloads`, TCP hands the links packets no larger than the MTU, as to a card that cannot segment.
    """

    def __init__(self, lenders, capacity_mib, *options, cores, offloads):
        self.lenders, self.cores, self.offloads = lenders, cores, offloads
        self.options = ["--capacity", f"{capacity_mib}MiB", "--keep-free", "0", *options]
        if "--tls" not in options:
            self.options.append("--tls=false")
        self.bridge, self.hosts, self.undo = f"fs{os.getpid()}", 1, ExitStack()

    def __enter__(self):
        try:
            self.start()
        except BaseException:
            self.undo.close()
            raise
        return self

    def __exit__(self, *_):
        self.undo.close()

    def start(self):
        folder = Path(self.undo.enter_context(tempfile.TemporaryDirectory()))
        output("ip", "link", "add", "name", self.bridge, "mtu", MTU, "up", "type", "bridge")
        self.undo.callback(output, "ip", "link", "delete", self.bridge)
        output("ip", "address", "add", f"{NETWORK}.1/24", "dev", self.bridge)
        (folder / "secret").touch(0o600)
        (folder / "secret").write_text(secrets.token_hex(32))
        os.environ.update(FARSIDE_CLUSTER=f"{NETWORK}.1:23790", FARSIDE_SECRET_FILE=str(folder / "secret"))
        clients, peers = f"http://{NETWORK}.1:23790", f"http://{NETWORK}.1:23800"
        urls = ["--listen-client-urls", clients, "--advertise-client-urls", clients, "--listen-peer-urls", peers]
        processes = [self.spawn(self.cores, ["etcd", "--data-dir", folder / "etcd", *urls])]
        for index in range(self.lenders):
            enter, address = self.add_host()
            own_cores = self.cores[index :: self.lenders]
            lend = ["farside", "lend", "--listen", f"{address}:7400", "--host", address, "--log", "error", *self.options]
            processes.append(self.spawn(own_cores or self.cores, [*enter, *lend, "--threads", len(own_cores) or 1], errors=None))
        self.enter, _ = self.add_host()

        deadline = time.monotonic() + START_SECONDS
        while time.monotonic() < deadline and all(process.poll() is None for process in processes):
            with suppress(Failure):
                if sum(lender["up"] for lender in status()["lenders"]) == self.lenders:
                    return
            time.sleep(0.1)
        raise Failure("the cluster in namespaces did not start")

    def add_host(self):
        """Returns the words that run a command there, and its address."""
        self.hosts += 1
        name, address = f"{self.bridge}-{self.hosts}", f"{NETWORK}.{self.hosts}"
        link = ["mtu", MTU] + ([] if self.offloads else ["gso_max_segs", 1])
        output("ip", "netns", "add", name)
        self.undo.callback(output, "ip", "netns", "delete", name)
        output("ip", "link", "add", "name", name, *link, "type", "veth", "peer", "name", "eth0", *link, "netns", name)
        self.undo.callback(output, "ip", "link", "delete", name)
        output("ip", "link", "set", name, "master", self.bridge, "up")
        output("ip", "-n", name, "address", "add", f"{address}/24", "dev", "eth0")
        for device in "lo", "eth0":
            output("ip", "-n", name, "link", "set", device, "up")
        return ["nsenter", f"--net=/run/netns/{name}"], address

    def spawn(self, cores, command, errors=subprocess.DEVNULL):
        process = subprocess.Popen(pinned(cores, command), stderr=errors)
        self.undo.callback(process.wait)
        self.undo.callback(process.kill)
        return process
