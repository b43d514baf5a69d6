"""Turns runs into the tables and the chart of docs/reference/performance.md. The page's words are written by hand."""

import re
from pathlib import Path
from typing import TYPE_CHECKING

from harness.plots import new_figure, save

from publishing.runs import RIGHT, STOPPED, Run
from publishing.suites import NEW_PROGRAMS, SUITES

if TYPE_CHECKING:
    from matplotlib.axes import Axes  # type: ignore[import-not-found]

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
    if len(timed) > 1 and timed[0].outcome != STOPPED:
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


def draw_bar(axes: "Axes", place: float, height: float, runs: list[Run], color: str, label: str | None) -> None:
    """The median as a bar, with a mark for each run."""
    axes.barh(place, median(runs).slowdown, height, color=color, label=label)
    if len(runs) > 1:
        axes.plot([run.slowdown for run in runs], [place] * len(runs), "k|-", linewidth=0.8)
    words = f" {figure(median(runs))}"
    axes.text(max(run.slowdown for run in runs), place, words, va="center", fontsize=8)


def draw_core(axes: "Axes", runs: list[Run]) -> None:
    cases, jobs = list(SUITES["core"].cases), SUITES["core"].jobs
    height = 0.8 / len(jobs)
    for row, case in enumerate(cases):
        for index, job in enumerate(jobs):
            if own := [run for run in runs if (run.suite, run.case, run.job) == ("core", case, job)]:
                draw_bar(axes, row - 0.4 + (index + 0.5) * height, height, own, f"C{index}", None if row else job)
    axes.axvline(MARK, color="grey", linestyle="--", linewidth=1, label=f"the aim: {MARK}x")
    axes.set_yticks(range(len(cases)), cases)
    axes.set_title("The core jobs: 16 GiB, 16 threads", loc="left", fontsize=10)
    axes.set_ylim(len(cases) - 0.5, -0.5)


def draw_programs(axes: "Axes", runs: list[Run]) -> None:
    by_job: dict[str, list[Run]] = {}
    for run in runs:
        if SUITES[run.suite].folder.startswith("programs/"):
            by_job.setdefault(run.job, []).append(run)
    jobs = sorted(by_job, key=lambda job: median(by_job[job]).slowdown)
    labels = {False: "Farside was fitted to it", True: "new to Farside"}
    for row, job in enumerate(jobs):
        is_new = by_job[job][0].suite == NEW_PROGRAMS
        draw_bar(axes, row, 0.7, by_job[job], "C5" if is_new else "C4", labels.pop(is_new, None))
    axes.set_yticks(range(len(jobs)), jobs, fontsize=8)
    axes.set_title("Ordinary programs: 4 GiB, 4 threads", loc="left", fontsize=10)
    axes.set(xlabel="Slowdown against all-local: the median, and each run", ylim=(len(jobs) - 0.5, -0.5))


def draw(runs: list[Run], path: Path) -> None:
    """Each suite is drawn for the commit that its table describes."""
    described = {run.suite: run.commit for run in reversed(runs)}
    runs = [run for run in runs if run.is_timed and run.commit == described[run.suite]]
    chart = new_figure(9)
    core, programs = chart.subplots(2, height_ratios=[2, 3.5])
    draw_core(core, runs)
    draw_programs(programs, runs)
    for axes in (core, programs):
        axes.legend(loc="upper left", bbox_to_anchor=(1, 1), fontsize=8)
    save(chart, path)
