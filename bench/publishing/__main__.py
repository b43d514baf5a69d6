"""Measure Farside, keep the runs in docs/reference/performance/runs.csv, and rewrite the tables of docs/reference/performance.md.

  bench/publish                             every suite: about two hours, on 32 cores and 128 GiB
  bench/publish engines unseen              these suites; the saved runs of the others stay
  bench/publish core --against e301a37      alternately with an earlier commit, which it builds
  bench/publish --render                    measure nothing, only rewrite the tables

Each run is also printed as it ends.
"""

import argparse
import subprocess
import sys
import tempfile
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1]))
from harness.commands import output

from publishing import measure, page, runs
from publishing.suites import BENCH, SUITES

ROOT = BENCH.parent
PAGE = ROOT / "docs/reference/performance.md"
SAVED = ROOT / "docs/reference/performance/runs.csv"


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="bench/publish", description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("suites", nargs="*", metavar="SUITE", default=list(SUITES), help=f"any of: {', '.join(SUITES)}")
    add("--runs", type=int, default=3, help="of each job in each case")
    add("--against", action="append", default=[], metavar="COMMIT", help="time this commit too; may be repeated")
    add("--render", action="store_true", help="measure nothing")
    options = parser.parse_args()
    if unknown := set(options.suites) - set(SUITES):
        parser.error(f"no suite {unknown.pop()}; there are {', '.join(SUITES)}")
    if options.runs < 1:
        parser.error("--runs must be at least 1")
    return options


def build_commit(commit: str) -> Path:
    """Returns the folder of its tools."""
    tree = ROOT / "target/earlier" / output("git", "-C", ROOT, "rev-parse", "--short", commit).strip()
    if not tree.exists():
        archive = subprocess.run(["git", "-C", ROOT, "archive", commit], capture_output=True, check=True).stdout
        tree.mkdir(parents=True)
        subprocess.run(["tar", "-x", "-C", tree], input=archive, check=True)
    subprocess.run(["make", "-C", tree, "build"], check=True)
    return tree / "target/release"


def measure_suite(suite: str, tools: dict[str, Path], repeats: int) -> list[runs.Run]:
    measured = []
    with tempfile.TemporaryDirectory(dir=ROOT / "target") as builds:
        versions = [measure.Version(commit, folder, Path(builds) / commit) for commit, folder in tools.items()]
        for version in versions:
            measure.prepare(version, [suite])
        for version in versions * repeats:
            for run in measure.run_all(version, [suite]):
                runs.print_to(sys.stdout, [run])
                measured.append(run)
    return measured


def main() -> str | None:
    options = parse_options()
    saved = runs.read(SAVED)
    if not options.render:
        measure.lanes(options.suites)  # A machine that is too small is refused before the builds.
        tools = {output("git", "-C", ROOT, "describe", "--always", "--dirty").strip(): ROOT / "target/release"}
        tools |= {commit: build_commit(commit) for commit in options.against}
        for suite in options.suites:
            saved = [run for run in saved if run.suite != suite] + measure_suite(suite, tools, options.runs)
            runs.write(SAVED, saved)
    PAGE.write_text(page.with_tables(PAGE.read_text(), saved))
    page.draw_core(saved, SAVED.with_name("headline.svg"))
    return "\n".join(f"{run.commit}, {run.case}, {run.job}: {run.outcome}" for run in saved if not run.is_timed) or None


if __name__ == "__main__":
    sys.exit(main())
