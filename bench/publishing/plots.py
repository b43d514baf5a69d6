"""Slowdowns as SVG."""

import math
import textwrap

from matplotlib.ticker import LogLocator, NullFormatter, StrMethodFormatter

from harness.plots import new_figure, save
from measure import JOBS

MARK = 1.5


def jobs_of(cases):
    """In one order everywhere, so that a job keeps its column and its colour."""
    jobs = {job for results in cases.values() for job in results}
    return [job for job in JOBS if job in jobs] + sorted(jobs - set(JOBS))


def series(cases, job):
    """A job's medians, and their distances to the best and the worst run. A miss is not a number."""
    results = [each.get(job, {}) for each in cases.values()]
    medians, best, worst = ([each.get(key, math.nan) for each in results] for key in ("slowdown", "best", "worst"))
    return medians, [[m - b for m, b in zip(medians, best)], [w - m for m, w in zip(medians, worst)]]


def highest(cases):
    return max([MARK, *(result.get("worst", 0) for results in cases.values() for result in results.values())])


def finish(figure, axis, path):
    axis.set_major_formatter(StrMethodFormatter("{x:g}x"))
    axis.set_label_text("Slowdown against all-local")
    axis.grid(True)
    figure.legend(loc="outside upper center", ncols=6)
    save(figure, path)


def bars(cases, path):
    jobs = jobs_of(cases)
    figure = new_figure(1.1 + len(cases) * (0.19 * len(jobs) + 0.2))
    axes = figure.subplots()
    height = 0.8 / len(jobs)
    for index, job in enumerate(jobs):
        medians, spread = series(cases, job)
        places = [row - 0.4 + (index + 0.5) * height for row in range(len(cases))]
        axes.barh(places, medians, height, xerr=spread, label=job, error_kw={"elinewidth": 0.8})
        for place, results in zip(places, cases.values()):
            if result := results.get(job):
                text = f"{result['slowdown']:.2f}x" if "slowdown" in result else f"{job}: no figure"
                offset = {"xytext": (4, 0), "textcoords": "offset points"}
                axes.annotate(text, (result.get("worst", 0), place), **offset, va="center", fontsize=8)
    axes.axvline(MARK, color="grey", linestyle="--", linewidth=1, label=f"{MARK}x", zorder=0.9)
    axes.set_yticks(range(len(cases)), [textwrap.fill(label, 26) for label in cases])
    axes.set(xlim=(0, highest(cases) * 1.12), ylim=(len(cases) - 0.5, -0.5))
    finish(figure, axes.xaxis, path)


def lines(cases, path, across):
    figure = new_figure(3.6)
    axes = figure.subplots()
    for job in jobs_of(cases):
        medians, spread = series(cases, job)
        axes.errorbar(range(len(cases)), medians, yerr=spread, label=job, marker="o", capsize=3)
    axes.axhline(MARK, color="grey", linestyle="--", linewidth=1, label=f"{MARK}x")
    axes.set_xticks(range(len(cases)), list(cases))
    axes.set(xlabel=across, xlim=(-0.3, len(cases) - 0.7))
    if highest(cases) > 8:
        axes.set_yscale("log")
        axes.yaxis.set_major_locator(LogLocator(subs=(1, 2, 5)))
        axes.yaxis.set_minor_formatter(NullFormatter())
    else:
        axes.set_ylim(0, highest(cases) * 1.1)
    finish(figure, axes.yaxis, path)
