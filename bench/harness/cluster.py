"""Starting a local cluster, and asking it how it is doing."""

import json
import os
import signal

from .commands import Failure, output, pinned, start


class Playground:
    """A fresh local cluster for a `with` block. This process adopts its environment, so commands find it.

    `options` are those of `farside playground`. The lenders and etcd run on `cores`, or else anywhere.
    """

    # What a job's command must begin with.
    enter = []

    def __init__(self, lenders, capacity_mib, *options, cores=None):
        hold = ["sh", "-c", "env | grep ^FARSIDE_; echo ready; cat >/dev/null"]
        command = ["farside", "playground", "--lenders", lenders, "--capacity", f"{capacity_mib}MiB", *options, "--", *hold]
        self.command = pinned(cores, command) if cores else command

    def __enter__(self):
        self.process = start(*self.command)
        for line in self.process.stdout:
            if line == "ready\n":
                return self
            name, _, value = line.rstrip("\n").partition("=")
            if name.startswith("FARSIDE_"):
                os.environ[name] = value
        raise Failure("the playground did not start")

    def __exit__(self, *_):
        self.process.communicate(timeout=120)


def status():
    return json.loads(output("farside", "status", "--json"))


def served():
    """The bytes that each live lender has served so far."""
    return {lender["id"]: lender["served_bytes"] for lender in status()["lenders"] if lender["up"]}


def busiest_share(before, after):
    """The busiest lender's percentage of all that was served between two calls of `served`."""
    gains = [after[lender] - before[lender] for lender in after.keys() & before.keys()]
    return 100 * max(gains) / max(sum(gains), 1)


def kill_busiest() -> int:
    """Kills the lender that has served the most, and returns its process id."""
    busiest = max(status()["lenders"], key=lambda lender: (lender["served_bytes"], lender["used_bytes"]))
    os.kill(busiest["pid"], signal.SIGKILL)
    return busiest["pid"]
