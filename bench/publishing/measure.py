"""Runs suites through bench/slowdown."""

import json
import os
import random
import re
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

from harness.commands import pinned

from publishing.runs import RIGHT, STOPPED, Run
from publishing.suites import BENCH, SUITES

TIMED_OUT = re.compile(r"all-local ([0-9.]+) s; far: not done in ([0-9]+) s")
# Of the machine's memory, for the jobs and their lenders. The rest is for the kernel and the jobs' input files.
USABLE_SHARE = 0.9
# A file in each job's folder, once it has been prepared. It is empty if all went well.
BUILD_FAILURE = "failure"


@dataclass(frozen=True)
class Version:
    """A build of Farside, and the folder for the jobs that it tunes."""

    commit: str
    tools: Path
    builds: Path


class Turn(NamedTuple):
    """A job's runs on one seed: all local, and then on far memory in each case of its suite."""

    version: Version
    suite: str
    job: str

    @property
    def folder(self) -> Path:
        return self.version.builds / self.suite / self.job

    def slowdown(self, case: str) -> list[str]:
        places = ["--tools", self.version.tools, "--build", self.folder, "--reuse"]
        return [str(word) for word in (BENCH / "slowdown", self.job, *SUITES[self.suite].arguments(case), *places)]


def machine() -> tuple[list[int], float]:
    """The cores and the GiB that the runs may use."""
    return sorted(os.sched_getaffinity(0)), USABLE_SHARE * os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") / 2**30


def require_room(suites: list[str]) -> None:
    cores, memory_gib = machine()
    for name in suites:
        suite = SUITES[name]
        if suite.cores > len(cores) or suite.memory_gib > memory_gib:
            sys.exit(f"`{name}` needs {suite.cores} cores and {suite.memory_gib} GiB, and there are {len(cores)} and {memory_gib:.0f}")


def build(turn: Turn) -> None:
    start = time.monotonic()
    command = [*turn.slowdown(next(iter(SUITES[turn.suite].cases))), "--prepare"]
    # Two jobs that make the same input files at once can collide, and the second attempt finds them made.
    for _attempt in range(2):
        built = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False)
        if built.returncode == 0:
            break
    failure = f"not built: {' '.join(built.stdout.split())[-300:]}" if built.returncode else ""
    turn.folder.mkdir(parents=True, exist_ok=True)
    (turn.folder / BUILD_FAILURE).write_text(failure)
    print(f"{turn.suite}/{turn.job}, {time.monotonic() - start:.0f} s: {failure or 'ready'}", file=sys.stderr, flush=True)


def prepare(turns: list[Turn]) -> None:
    """Builds and tunes, so that nothing compiles beside a timed run."""
    unbuilt = [turn for turn in dict.fromkeys(turns) if not (turn.folder / BUILD_FAILURE).exists()]
    # Much of a build is on one core, and Python's packages take longest.
    with ThreadPoolExecutor(len(os.sched_getaffinity(0)) // 2) as pool:
        list(pool.map(build, sorted(unbuilt, key=lambda turn: turn.suite != "packages")))


def run_case(turn: Turn, case: str, options: list[str], cores: list[int]) -> Run:
    names = (turn.version.commit, turn.suite, case, turn.job)
    with tempfile.NamedTemporaryFile("r") as file:
        # Its status only compares with a limit; a miss is in the file.
        command = [*turn.slowdown(case), *options, "--runs=1", "--json", file.name]
        subprocess.run(pinned(cores, command), stdout=subprocess.DEVNULL, check=False)
        result = json.loads(file.read() or "{}").get(turn.job, {"miss": "bench/slowdown failed"})
    if "miss" not in result:
        gigabytes = (round(result["stats"][key] / 1e9, 1) for key in ("fetched_bytes", "written_bytes"))
        return Run(*names, RIGHT, round(result["local_seconds"], 2), round(result["far_seconds"], 2), *gigabytes)
    if seconds := TIMED_OUT.match(result["miss"]):
        return Run(*names, STOPPED, float(seconds[1]), float(seconds[2]))
    return Run(*names, " ".join(result["miss"].split()))


def take(turn: Turn, cores: list[int]) -> list[Run]:
    if failure := (turn.folder / BUILD_FAILURE).read_text():
        return [Run(turn.version.commit, turn.suite, case, turn.job, failure) for case in SUITES[turn.suite].cases]
    with tempfile.TemporaryDirectory() as local_runs:
        options = [f"--seed={random.randrange(1, 1 << 31)}", f"--local-runs={local_runs}"]
        return [run_case(turn, case, options, cores) for case in SUITES[turn.suite].cases]


def take_all(turns: list[Turn], last_start: float) -> Iterator[list[Run]]:
    """Takes the turns side by side, each on cores of its own: next, the first that has room. None starts after `last_start`."""
    free_cores, free_gib = machine()
    waiting = list(turns)
    running: dict[Future[list[Run]], tuple[Turn, list[int]]] = {}
    with ThreadPoolExecutor(len(free_cores)) as pool:
        while True:
            for turn in list(waiting):
                suite = SUITES[turn.suite]
                has_room = suite.cores <= len(free_cores) and suite.memory_gib <= free_gib
                # Two turns of one job would share its files.
                is_running = any(turn == other for other, _ in running.values())
                if has_room and not is_running and time.monotonic() < last_start:
                    waiting.remove(turn)
                    cores, free_cores = free_cores[: suite.cores], free_cores[suite.cores :]
                    free_gib -= suite.memory_gib
                    running[pool.submit(take, turn, cores)] = turn, cores
            if not running:
                return
            for ended in wait(running, return_when=FIRST_COMPLETED).done:
                turn, cores = running.pop(ended)
                free_cores = sorted(free_cores + cores)
                free_gib += SUITES[turn.suite].memory_gib
                yield ended.result()
