"""Measure Farside, keep the runs in docs/reference/performance/runs.csv, and rewrite the tables of docs/reference/performance.md.

  bench/publish                             every suite: about an hour and a half, on 32 cores and 128 GiB
  bench/publish engines unseen              these suites; the saved runs of the others stay
  bench/publish core --against e301a37      alternately with an earlier commit, which it builds
  bench/publish --render                    measure nothing, only rewrite the tables
  bench/publish --prepare                   only build and tune; and then, as often as it takes:
  bench/publish --resume --minutes 10       add the runs that this commit still lacks

Each run is also printed as it ends.
"""

import argparse
import math
import shutil
import subprocess
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1]))
from harness.commands import output

from publishing import measure, page, runs
from publishing.suites import BENCH, SUITES

ROOT = BENCH.parent
PAGE = ROOT / "docs/reference/performance.md"
SAVED = ROOT / "docs/reference/performance/runs.csv"
BUILDS = ROOT / "target/publish"


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="bench/publish", description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("suites", nargs="*", metavar="SUITE", default=list(SUITES), help=f"any of: {', '.join(SUITES)}")
    add("--runs", type=int, default=3, help="of each job in each case")
    add("--against", action="append", default=[], metavar="COMMIT", help="time this commit too; may be repeated")
    add("--prepare", action="store_true", help="only build and tune, for --resume")
    add("--resume", action="store_true", help="keep this commit's builds, and count its saved runs towards --runs")
    add("--minutes", type=float, default=math.inf, help="start no job later than this")
    add("--commit", help="the name of this commit, where git cannot tell it")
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


def missing_turns(versions: list[measure.Version], options: argparse.Namespace, saved: list[runs.Run]) -> list[measure.Turn]:
    """Every job's first turn comes before any job's second, and the versions alternate."""
    turns = [measure.Turn(version, suite, job) for suite in options.suites for job in SUITES[suite].jobs for version in versions]

    def times_taken(turn: measure.Turn) -> int:
        own = [run for run in saved if (run.commit, run.suite, run.job) == (turn.version.commit, turn.suite, turn.job)]
        return len(own) // len(SUITES[turn.suite].cases)

    return [turn for repeat in range(options.runs) for turn in turns if times_taken(turn) <= repeat]


def measure_suites(options: argparse.Namespace) -> None:
    measure.require_room(options.suites)  # A machine that is too small is refused before the builds.
    tools = {options.commit or output("git", "-C", ROOT, "describe", "--always", "--dirty").strip(): ROOT / "target/release"}
    tools |= {commit: build_commit(commit) for commit in options.against}
    versions = [measure.Version(commit, folder, BUILDS / commit) for commit, folder in tools.items()]
    saved = [run for run in runs.read(SAVED) if run.suite not in options.suites or (options.resume and run.commit in tools)]
    turns = missing_turns(versions, options, saved)
    if not options.resume:
        shutil.rmtree(BUILDS, ignore_errors=True)
    measure.prepare(turns)
    if options.prepare:
        return
    for measured in measure.take_all(turns, last_start=time.monotonic() + 60 * options.minutes):
        runs.print_to(sys.stdout, measured)
        saved += measured
        runs.write(SAVED, saved)


def main() -> str | None:
    options = parse_options()
    if not options.render:
        measure_suites(options)
    if options.prepare:
        return None
    saved = runs.read(SAVED)
    PAGE.write_text(page.with_tables(PAGE.read_text(), saved))
    page.draw(saved, SAVED.with_name("headline.svg"))
    return "\n".join(f"{run.commit}, {run.case}, {run.job}: {run.outcome}" for run in saved if not run.is_timed) or None


if __name__ == "__main__":
    sys.exit(main())
