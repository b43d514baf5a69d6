"""One client under `farside run`, kept busy by a thread that writes all that passes into the record."""

import contextlib
import json
import os
import queue
import shutil
import signal
import subprocess
import threading
import time
from concurrent.futures import Future, TimeoutError
from dataclasses import dataclass, field
from pathlib import Path

from . import priority, workload
from .diagnosis import last_lines
from .footprint import footprint_bytes
from .record import Broken
from .workload import Operation

# No promise is about speed, so only a wait that looks endless is a violation.
PATIENCE_SECONDS = 120


@dataclass
class Variant:
    """A way to build and run a client. None of them may change an answer."""

    program: Path
    without: str = ""
    governor: str = ""
    further_options: list = field(default_factory=list)

    def options(self):
        named = [word for name in ("without", "governor") if (value := getattr(self, name)) for word in (f"--{name}", value)]
        return named + self.further_options

    def __str__(self):
        return " ".join([self.program.name, *self.options()])


@dataclass
class Shape:
    blocks: int = 320
    local_mib: int = 48
    unreachable_seconds: int = PATIENCE_SECONDS
    patience_seconds: int = PATIENCE_SECONDS


def spawn(command, **options):
    """Starts a process that cannot outlive this one. Call it on the main thread."""
    return subprocess.Popen(["setpriv", "--pdeathsig", "KILL", *map(str, command)], **options)


class Job:
    def __init__(self, name, variant, seed, shape, farside, environment, folder, record):
        self.name, self.variant, self.shape, self.record = name, variant, shape, record
        self.errors, self.stats = folder / f"{name}.log", folder / f"{name}.stats.json"
        self.load = workload.Load(seed, shape.blocks)
        self.requests = queue.Queue()
        self.loaded = False
        self.on_syncing = None
        self.pid = None
        self.next_id = self.peak_bytes = 0
        self.peak_lock = threading.Lock()
        self.ended = threading.Event()
        command = [farside, "run", "--local-memory", f"{shape.local_mib}MiB", "--stats", self.stats]
        command += ["--unreachable-timeout", f"{shape.unreachable_seconds}s"]
        command += variant.options()
        command += ["--", variant.program, self.load.random.getrandbits(63)]
        record.write("start", job=name, variant=str(variant), local_bytes=shape.local_mib << 20)
        with open(self.errors, "w") as errors:
            pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": errors}
            self.process = spawn(command, env=environment, text=True, **pipes)
        priority.start_thread(self.drive)

    def fill(self):
        """Makes the main table, and starts the load."""
        if not self.run([Operation(0, "allocate", blocks=self.shape.blocks)])[0]:
            raise Broken("capacity", f"{self.name} was refused its main table")
        self.run(self.sweep("write"))
        self.loaded = True

    def sweep(self, name):
        return workload.sweep(name, self.shape.blocks)

    def ask(self, operations):
        """Queues a round ahead of the load. The future gives each operation's count."""
        future = Future()
        self.requests.put((operations, future))
        return future

    def wait(self, future):
        deadline = time.monotonic() + self.shape.patience_seconds
        while time.monotonic() < deadline:
            ended = self.ended.is_set()
            with contextlib.suppress(TimeoutError):
                return future.result(0.1)
            if ended:
                raise Broken("one failure", f"{self.name} ended before its work was done")
        self.dump_stacks()
        raise Broken("one failure", f"{self.name} ({self.variant}) hangs: {self.last_errors()}")

    def run(self, operations):
        return self.wait(self.ask(operations))

    @contextlib.contextmanager
    def quiet(self):
        """Holds the load, so that only what is asked happens."""
        self.loaded = False
        self.run([Operation(0, "peek")])
        yield
        self.loaded = True

    def drive(self):
        with contextlib.suppress(EOFError, BrokenPipeError):
            self.pid = int(self.read_line()[1])
            priority.start_thread(self.sample_peak)
            while True:
                try:
                    operations, future = self.requests.get(block=not self.loaded, timeout=0.05)
                except queue.Empty:
                    if self.loaded:
                        self.exchange(self.load.next_round())
                    continue
                if not operations:
                    self.process.stdin.close()
                    break
                future.set_result(self.exchange(operations))
        self.ended.set()

    def read_line(self):
        line = self.process.stdout.readline()
        if not line.endswith("\n"):
            raise EOFError
        return line.split()

    def exchange(self, operations):
        numbered = workload.number(operations, self.next_id)
        self.next_id += len(numbered)
        self.record.write("round", job=self.name, operations=numbered)
        self.process.stdin.write(workload.script(numbered))
        self.process.stdin.flush()
        counts = {}
        while (words := self.read_line()) != ["done"]:
            if words[0] == "syncing":
                self.record.write("syncing", job=self.name)
                action, self.on_syncing = self.on_syncing, None
                if action:
                    action()
            else:
                index, count, total, bad = map(int, words[1:])
                self.record.write("answer", job=self.name, id=index, count=count, sum=total, bad=bad)
                counts[index] = count
        self.record.write("done", job=self.name)
        self.note_peak()
        return [count for _, count in sorted(counts.items())]

    def note_peak(self):
        with self.peak_lock:
            self.peak_bytes = max(self.peak_bytes, footprint_bytes(self.pid))

    def sample_peak(self):
        """Socket buffers are fullest in the middle of a round, and above all during a fault."""
        while not self.ended.wait(0.05):
            self.note_peak()

    def dump_stacks(self):
        if shutil.which("gdb"):
            with open(self.errors.with_suffix(".stacks"), "w") as stacks:
                command = ["gdb", "-p", str(self.pid), "-batch", "-ex", "thread apply all backtrace 30"]
                subprocess.run(command, stdin=subprocess.DEVNULL, stdout=stacks, stderr=stacks)

    def kinds_used(self):
        return {section["kind"] for section in json.loads(self.stats.read_text())["sections"] if section["fetched_bytes"]}

    def last_errors(self):
        return last_lines(self.errors, 3)

    def signal(self, number):
        """Signals the program and `farside run` alike, as a frozen or failed machine would."""
        if self.process.poll() is None:
            for pid in {self.pid or self.process.pid, self.process.pid}:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, number)

    def finish(self, lender_addresses=()):
        """Lets the job end once it has done what was asked."""
        self.ask([])
        try:
            self.process.wait(self.shape.patience_seconds)
        except subprocess.TimeoutExpired:
            raise Broken("never guess", f"{self.name} neither went on nor ended: {self.last_errors()}") from None
        self.record_exit(False, lender_addresses)

    def kill(self):
        running = not self.ended.is_set()
        if not running:
            with contextlib.suppress(subprocess.TimeoutExpired):
                self.process.wait(5)
        self.signal(signal.SIGKILL)
        self.process.wait()
        self.ask([])  # An idle job's thread would not notice.
        self.record_exit(running, ())

    def record_exit(self, killed, lender_addresses):
        self.ended.wait(self.shape.patience_seconds)
        last_words = self.errors.read_text(errors="replace")[-600:]
        stats = self.stats.read_text() if self.stats.exists() else ""
        self.record.write(
            "exit",
            job=self.name,
            status=self.process.returncode,
            killed=killed,
            errors=self.last_errors(),
            named_lenders=[address for address in lender_addresses if address in last_words],
            peak_bytes=self.peak_bytes,
            stats=json.loads(stats) if stats else None,
        )
