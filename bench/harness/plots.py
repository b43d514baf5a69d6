"""Charts, as SVG, in one style. The same figures give the same bytes, so a page that is written again does not differ.

Matplotlib is imported only to draw, so that a benchmark which is asked for no chart runs on a bare Python.
"""

import argparse
import importlib.util
from pathlib import Path

STYLE = {
    "svg.hashsalt": "farside",
    # Okabe and Ito's palette, which the colour-blind can tell apart.
    "axes.prop_cycle": "cycler(color=['#0072b2', '#e69f00', '#009e73', '#cc79a7', '#56b4e9', '#d55e00'])",
    "axes.spines.top": False,
    "axes.spines.right": False,
    "axes.axisbelow": True,
    "grid.color": "#e4e4e4",
    "legend.frameon": False,
}


def plot_path(text):
    """The type of an option that asks for a chart. It refuses before a long run, and not after it."""
    if not importlib.util.find_spec("matplotlib"):
        raise argparse.ArgumentTypeError("charts need Matplotlib: put bench/with-packages before this command")
    return Path(text)


def new_figure(height_inches):
    import matplotlib
    from matplotlib.figure import Figure

    matplotlib.rcParams.update(STYLE)
    return Figure(figsize=(8, height_inches), layout="constrained")


def save(figure, path):
    figure.savefig(path, metadata={"Date": None, "Creator": None})


def line_charts(path, ticks, charts, logarithmic=None):
    """Draws charts one above the other. Ticks that are strings are spaced evenly.

    `charts` maps each title to its series, and those map each name to a value for every tick; a series may end early.
    `logarithmic` is the title of a chart whose vertical scale is so.
    """
    figure = new_figure(2.8 * len(charts))
    for axes, (title, series) in zip(figure.subplots(len(charts), squeeze=False).flat, charts.items()):
        for name, values in series.items():
            axes.plot(ticks[: len(values)], values, label=name)
        if title == logarithmic:
            axes.set_yscale("log")
        else:
            axes.set_ylim(bottom=0)
        axes.set_title(title, loc="left", fontsize=10)
        axes.yaxis.grid(True)
        axes.legend(loc="upper left", bbox_to_anchor=(1, 1))
    save(figure, path)
