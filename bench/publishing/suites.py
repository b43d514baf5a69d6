"""What is measured. A suite is one table of docs/reference/performance.md."""

import shlex
from dataclasses import dataclass
from pathlib import Path

BENCH = Path(__file__).resolve().parents[1]
CORE = ["join", "rollup", "pagerank"]


@dataclass(frozen=True)
class Suite:
    # Under bench/.
    folder: str
    jobs: list[str]
    # These decide how the jobs are tuned, so all cases share them.
    options: str
    # Each case's further options for bench/slowdown.
    cases: dict[str, str]
    # For one job and its lenders. A machine that has more runs several jobs side by side.
    cores: int = 8

    def arguments(self, case: str) -> list[str]:
        return ["--jobs", str(BENCH / self.folder), *shlex.split(f"{self.options} {self.cases[case]}")]


def strangers(folder: str) -> Suite:
    jobs = sorted(path.name for path in (BENCH / folder).glob("*/") if path.name not in ("common", "target"))
    return Suite(folder, jobs, "--lenders 4 --give-up 10", {"tuned": ""})


SUITES = {
    "core": Suite(
        "jobs",
        CORE,
        "--mb 16384 --threads 16",
        {
            "16 lenders": "--lenders 16",
            "120 lenders and a kill": "--lenders 120 --job-bandwidth 100Gbit/s --kill-lender",
            "slow link": "--lenders 16 --job-bandwidth 25Gbit/s --latency 100us",
        },
        cores=32,
    ),
    "small": Suite("jobs", CORE, "--lenders 4", {"tuned": ""}),
    "engines": Suite("jobs", ["tpch_duckdb", "tpch_polars"], "--mb 8192 --lenders 4", {"stock": ""}),
    "wheels": Suite("python", ["pandas_orders", "pandas_many_to_many", "numpy_sort"], "--lenders 4 --mapped 2.5", {"stock": ""}),
    "packages": Suite(
        "python",
        ["igraph_pagerank", "scipy_pagerank", "pandas_orders", "pandas_many_to_many"],
        "--lenders 4 --mapped 2.5 --tune-packages",
        {"tuned": ""},
    ),
    "unseen": strangers("programs/unseen"),
    "first": strangers("programs/first-runs"),
}
