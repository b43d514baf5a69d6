"""Running a command, and measuring it."""

import os
import re
import signal
import subprocess
import sys
import tempfile
import threading
import time
from dataclasses import dataclass
from pathlib import Path

TOOLS = Path("target/release").resolve()


class Failure(SystemExit):
    """A step went wrong. Unless it is caught, the benchmark ends with this message and no traceback."""


@dataclass
class Run:
    seconds: float
    cpu_seconds: float
    peak_mib: float
    output: bytes
    # The seconds of each phase that the program reported on standard error, as `phase NAME SECONDS`.
    phases: dict


def use_built_tools(folder=TOOLS):
    if not (folder / "farside").exists():
        sys.exit(f"no {folder}/farside: run `make build` in the project's root")
    os.environ["PATH"] = f"{folder.resolve()}:{os.environ['PATH']}"


def pinned(cores, command):
    return ["taskset", "-c", ",".join(map(str, cores)), *map(str, command)]


def output(*command):
    done = subprocess.run(list(map(str, command)), capture_output=True, text=True)
    if done.returncode:
        raise Failure(f"{command[0]}: status {done.returncode}: {done.stderr.strip()}")
    return done.stdout


def build_examples():
    """The test loads and test lenders of tests/e2e/examples, which `make build` leaves out."""
    output("scripts/with-rust", "cargo", "build", "--release", "--target-dir", "target", "-p", "farside-e2e", "--examples")


def start(*command, stderr=None):
    """Starts a process to talk to, through its standard input and output."""
    return subprocess.Popen(list(map(str, command)), stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=stderr, text=True)


def run(command, timeout, environment=None):
    """Times a command from start to exit. After `timeout` seconds it is killed, with all that it started."""
    with tempfile.TemporaryFile() as output, tempfile.TemporaryFile() as errors:
        start = time.monotonic()
        child = subprocess.Popen(
            command, stdout=output, stderr=errors, env=os.environ | (environment or {}), start_new_session=True
        )
        deadline = threading.Timer(timeout, os.killpg, (child.pid, signal.SIGKILL))
        deadline.start()
        _, status, usage = os.wait4(child.pid, 0)
        seconds = time.monotonic() - start
        deadline.cancel()
        output.seek(0), errors.seek(0)
        if status:
            why = f"not done in {timeout:.0f} s" if seconds >= timeout else f"status {os.waitstatus_to_exitcode(status)}"
            raise Failure(f"{why}: {errors.read().decode(errors='replace').strip()[-300:]}")
        phases = {}
        for phase, spent in re.findall(r"^phase (\S+) ([0-9.]+)$", errors.read().decode(errors="replace"), re.MULTILINE):
            phases[phase] = phases.get(phase, 0) + float(spent)
        return Run(seconds, usage.ru_utime + usage.ru_stime, usage.ru_maxrss / 1024, output.read(), phases)
