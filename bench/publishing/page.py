"""Turns runs into the tables and the chart of docs/reference/performance.md. The page's words are written by hand."""

import re
from pathlib import Path

from harness.plots import new_figure, save

from publishing.runs import RIGHT, STOPPED, Run
from publishing.suites import SUITES

MARK = 1.5
# A comment that names a suite, and the table under it.
TABLE = re.compile(r"^(<!-- suite: ([\w-]+) -->\n)(?:\|.*\n)*", re.MULTILINE)


def median(runs: list[Run]) -> Run:
    """Of an even number, the slower of the middle two."""
    return sorted(runs, key=lambda run: run.slowdown)[len(runs) // 2]


def figure(run: Run) -> str:
    return f"over {run.slowdown:.0f}" if run.outcome == STOPPED else f"{run.slowdown:.2f}"


def slowdown(runs: list[Run]) -> str:
    timed = sorted((run for run in runs if run.is_timed), key=lambda run: run.slowdown)
    parts = [f"**{figure(median(timed))}x**"] if timed else []
    if len(timed) > 1:
        parts.append(f"({figure(timed[0])} to {figure(timed[-1])})")
    if len(timed) < len(runs):
        parts.append(f"failed in {len(runs) - len(timed)} of {len(runs)}")
    return " ".join(parts)


def details(runs: list[Run]) -> list[str]:
    right = [run for run in runs if run.outcome == RIGHT]
    if not right:
        return [str(len(runs)), "", ""]
    middle = median(right)
    return [str(len(runs)), f"{middle.local_seconds:.1f} → {middle.far_seconds:.1f}", f"{middle.read_gb:.0f}; {middle.written_gb:.0f}"]


def select(runs: list[Run], commit: str, case: str, job: str) -> list[Run]:
    return [run for run in runs if (run.commit, run.case, run.job) == (commit, case, job)]


def table(suite: str, runs: list[Run]) -> str:
    """The commit of the suite's first run is the one described; any others stand beside it."""
    runs = [run for run in runs if run.suite == suite]
    if not runs:
        return ""
    current, *others = dict.fromkeys(run.commit for run in runs)
    heads = ["Job", f"Slowdown on {current}", "Runs", "Seconds", "GB read; written", *(f"On {commit}" for commit in others)]
    rows = [heads, ["---"] * len(heads)]
    for case in SUITES[suite].cases:
        for job in SUITES[suite].jobs:
            name = f"`{job}`, {case}" if len(SUITES[suite].cases) > 1 else f"`{job}`"
            own = select(runs, current, case, job)
            rows.append([name, slowdown(own), *details(own), *(slowdown(select(runs, commit, case, job)) for commit in others)])
    return "".join(f"| {' | '.join(row)} |\n" for row in rows)


def with_tables(page: str, runs: list[Run]) -> str:
    return TABLE.sub(lambda found: found[1] + table(found[2], runs), page)


def draw_core(runs: list[Run], path: Path) -> None:
    runs = [run for run in runs if run.suite == "core" and run.is_timed]
    cases, jobs = list(SUITES["core"].cases), SUITES["core"].jobs
    chart = new_figure(3.2)
    axes = chart.subplots()
    height = 0.8 / len(jobs)
    for row, case in enumerate(cases):
        for index, job in enumerate(jobs):
            if runs and (own := select(runs, runs[0].commit, case, job)):
                place = row - 0.4 + (index + 0.5) * height
                axes.barh(place, median(own).slowdown, height, color=f"C{index}", label=None if row else job)
                axes.plot([run.slowdown for run in own], [place] * len(own), "k|-", linewidth=0.8)
    axes.axvline(MARK, color="grey", linestyle="--", linewidth=1, label=f"the aim: {MARK}x")
    axes.set_yticks(range(len(cases)), cases)
    axes.set(xlabel="Slowdown against all-local: the median, and each run", ylim=(len(cases) - 0.5, -0.5))
    chart.legend(loc="outside upper center", ncols=4)
    save(chart, path)
