"""What the fleet's benchmarks share: the built tools, and a local cluster."""

import json
import os
import subprocess
import sys
from pathlib import Path

TOOLS = Path("target/release").resolve()


def use_built_tools():
    if not (TOOLS / "farside").exists():
        sys.exit("no target/release/farside: run `make build` in the project's root")
    os.environ["PATH"] = f"{TOOLS}:{os.environ['PATH']}"


def output(*command):
    done = subprocess.run(list(map(str, command)), capture_output=True, text=True)
    if done.returncode:
        sys.exit(f"{command[0]}: status {done.returncode}: {done.stderr.strip()}")
    return done.stdout


def start(*command, stderr=None):
    return subprocess.Popen(list(map(str, command)), stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=stderr, text=True)


def status():
    return json.loads(output("farside", "status", "--json"))


def served():
    return {lender["id"]: lender["served_bytes"] for lender in status()["lenders"] if lender["up"]}


def busiest_share(before, after):
    gains = [after[lender] - before[lender] for lender in after.keys() & before.keys()]
    return 100 * max(gains) / max(sum(gains), 1)


class Playground:
    """A fresh local cluster, whose environment this process adopts."""

    def __init__(self, lenders, capacity_mib, *options):
        self.options = ["--lenders", lenders, "--capacity", f"{capacity_mib}MiB", *options]

    def __enter__(self):
        hold = "env | grep ^FARSIDE_; echo ready; cat >/dev/null"
        self.process = start("farside", "playground", *self.options, "--", "sh", "-c", hold)
        for line in self.process.stdout:
            if line == "ready\n":
                return self
            name, _, value = line.rstrip("\n").partition("=")
            if name.startswith("FARSIDE_"):
                os.environ[name] = value
        sys.exit("the playground did not start")

    def __exit__(self, *_):
        self.process.communicate(timeout=120)
