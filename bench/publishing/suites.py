"""What is measured. A suite is one table of docs/reference/performance.md."""

import shlex
from dataclasses import dataclass
from pathlib import Path

from harness.jobs import phony_targets

BENCH = Path(__file__).resolve().parents[1]
CORE = ["join", "rollup", "pagerank"]
NIGHT = "--lenders 120 --job-bandwidth 100Gbit/s --kill-lender"
PYTHON = "--lenders 4 --mapped 2.5"
# The suite whose programs Farside has not been fitted to.
NEW_PROGRAMS = "third-runs"


@dataclass(frozen=True)
class Suite:
    # Under bench/.
    folder: str
    jobs: list[str]
    # These decide how the jobs are tuned, so all cases share them.
    options: str
    # Each case's further options for bench/slowdown. The first case is the one that is built and tuned.
    cases: dict[str, str]
    # For one job and its lenders, which commit their capacity when they start. A machine that has more runs several jobs side by side.
    cores: int = 8
    memory_gib: int = 17

    def arguments(self, case: str) -> list[str]:
        return ["--jobs", str(BENCH / self.folder), *shlex.split(f"--give-up 10 {self.options} {self.cases[case]}")]


def programs(name: str) -> Suite:
    """Every program of one set of bench/programs."""
    folder = f"programs/{name}"
    jobs = sorted(job for job in set(phony_targets(BENCH / folder)) - {".PHONY:", "all"} if "/" not in job)
    return Suite(folder, jobs, "--lenders 4", {"tuned": ""})


SUITES = {
    "core": Suite(
        "jobs",
        CORE,
        "--mb 16384 --threads 16",
        {
            "16 lenders": "--lenders 16",
            "120 lenders and a kill": NIGHT,
            "the same with TLS": f"{NIGHT} --tls",
            "slow link": "--lenders 16 --job-bandwidth 25Gbit/s --latency 100us",
        },
        cores=32,
        memory_gib=84,
    ),
    "small": Suite("jobs", CORE, "--lenders 4", {"tuned": "", "plain paging": "--untuned"}),
    "engines": Suite("jobs", ["tpch_duckdb", "tpch_polars"], "--mb 8192 --lenders 4", {"stock": ""}, memory_gib=32),
    "wheels": Suite("python", ["pandas_orders", "pandas_many_to_many", "numpy_sort"], PYTHON, {"stock": ""}, memory_gib=39),
    "packages": Suite(
        "python", ["scipy_pagerank", "pandas_orders", "pandas_many_to_many"], f"{PYTHON} --tune-packages", {"tuned": ""}, memory_gib=39
    ),
    "unseen": programs("unseen"),
    "first-runs": programs("first-runs"),
    "second-runs": programs("second-runs"),
    "third-runs": programs("third-runs"),
}
