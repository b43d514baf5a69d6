"""Runs suites through bench/slowdown."""

import json
import os
import re
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor, as_completed
from dataclasses import dataclass
from pathlib import Path
from queue import SimpleQueue

from harness.commands import pinned

from publishing.runs import RIGHT, STOPPED, Run
from publishing.suites import BENCH, SUITES

TIMED_OUT = re.compile(r"all-local ([0-9.]+) s; far: not done in ([0-9]+) s")


@dataclass(frozen=True)
class Version:
    """A build of Farside, and the folder for the jobs that it tunes."""

    commit: str
    tools: Path
    builds: Path

    def slowdown(self, suite: str, case: str, job: str) -> list[str]:
        places = ["--tools", self.tools, "--build", self.builds / suite / job, "--reuse"]
        return [str(word) for word in (BENCH / "slowdown", job, *SUITES[suite].arguments(case), *places)]


def lanes(suites: list[str]) -> list[list[int]]:
    """Sets of cores that do not overlap, each enough for a job of any of `suites`."""
    cores = sorted(os.sched_getaffinity(0))
    widest = max(suites, key=lambda suite: SUITES[suite].cores)
    width = SUITES[widest].cores
    if len(cores) < width:
        sys.exit(f"`{widest}` needs {width} cores, and there are {len(cores)}")
    return [cores[first : first + width] for first in range(0, len(cores) - width + 1, width)]


def prepare(version: Version, suites: list[str]) -> None:
    """Builds and tunes, so that nothing compiles beside a timed run. What fails here fails again there, and is recorded."""
    with ThreadPoolExecutor(len(os.sched_getaffinity(0)) // 4 + 1) as pool:
        for suite in suites:
            for job in SUITES[suite].jobs:
                command = version.slowdown(suite, next(iter(SUITES[suite].cases)), job)
                pool.submit(subprocess.run, [*command, "--prepare"], stdout=sys.stderr)


def run_once(version: Version, suite: str, case: str, job: str, cores: list[int]) -> Run:
    with tempfile.NamedTemporaryFile("r") as file:
        # Its status only compares with a limit; a miss is in the file.
        command = [*version.slowdown(suite, case, job), "--runs=1", "--json", file.name]
        subprocess.run(pinned(cores, command), stdout=subprocess.DEVNULL, check=False)
        result = json.loads(file.read() or "{}").get(job, {"miss": "bench/slowdown failed"})
    if "miss" not in result:
        gigabytes = (round(result["stats"][key] / 1e9, 1) for key in ("fetched_bytes", "written_bytes"))
        return Run(version.commit, suite, case, job, RIGHT, round(result["local_seconds"], 2), round(result["far_seconds"], 2), *gigabytes)
    if seconds := TIMED_OUT.match(result["miss"]):
        return Run(version.commit, suite, case, job, STOPPED, float(seconds[1]), float(seconds[2]))
    return Run(version.commit, suite, case, job, " ".join(result["miss"].split()))


def run_all(version: Version, suites: list[str]) -> Iterator[Run]:
    """One run of every job in every case."""
    free: SimpleQueue[list[int]] = SimpleQueue()
    for cores in lanes(suites):
        free.put(cores)

    def in_a_lane(suite: str, case: str, job: str) -> Run:
        cores = free.get()
        try:
            return run_once(version, suite, case, job, cores)
        finally:
            free.put(cores)

    work = [(suite, case, job) for suite in suites for case in SUITES[suite].cases for job in SUITES[suite].jobs]
    with ThreadPoolExecutor(free.qsize()) as pool:
        for done in as_completed([pool.submit(in_a_lane, *each) for each in work]):
            yield done.result()
