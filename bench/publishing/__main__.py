"""Measure Farside with bench/slowdown, keep the figures as JSON, and write docs/performance.md from them.

  bench/publish                         every section: some hours, on 16 cores and 32 GiB
  bench/publish latency link            these sections; the saved figures of the others stay
  bench/publish --render                measure nothing, only write the page again
  bench/publish --add 'Defaults=a.json' --add 'One lender killed=b.json'
                                        measure nothing: take files of `bench/slowdown --json` as the headline
  bench/publish latency --note 'Machine B, 4 GiB' --add '5 µs=a.json' --add '20 µs=b.json'
                                        likewise for another section

A section is replaced as a whole. One that was never measured is absent from the page.
"""

import argparse
import json
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1]))
import measure
import page


def labelled_file(text):
    label, _, path = text.rpartition("=")
    if not label:
        raise argparse.ArgumentTypeError("write LABEL=FILE")
    try:
        return label, json.loads(Path(path).read_text())
    except (OSError, ValueError) as error:
        raise argparse.ArgumentTypeError(f"cannot read {path}: {error}") from error


def parse_options():
    parser = argparse.ArgumentParser(
        prog="bench/publish", description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("sections", nargs="*", metavar="SECTION", help=f"any of: {', '.join(measure.SECTIONS)}")
    add("--out", type=Path, default=measure.ROOT / "docs", help="folder for performance.md and performance/")
    add("--render", action="store_true", help="measure nothing")
    add("--add", type=labelled_file, action="append", metavar="LABEL=FILE", help="a file of `bench/slowdown --json`")
    add("--note", default="", help="printed with the section: the machine, the commit, the size")
    add("--job", action="append", dest="jobs", help="measure only this job; may be repeated")
    add("--mb", type=int, default=4096, help="this and the next four are passed to bench/slowdown")
    add("--threads", type=int, default=4)
    add("--lenders", type=int, default=12)
    add("--runs", type=int, default=5)
    add("--timeout", type=float, default=600)
    options = parser.parse_args()
    if unknown := set(options.sections) - set(measure.SECTIONS):
        parser.error(f"no section {unknown.pop()}; there are {', '.join(measure.SECTIONS)}")
    if options.add and (len(options.sections) > 1 or "duckdb" in options.sections):
        parser.error("--add fills one section at a time, and not duckdb")
    return options


def main():
    options = parse_options()
    saved = options.out / page.FOLDER / "figures.json"
    figures = json.loads(saved.read_text()) if saved.exists() else {}

    def publish(section, note, cases):
        figures[section] = {"note": note, "cases": cases}
        saved.parent.mkdir(parents=True, exist_ok=True)
        saved.write_text(json.dumps(figures, indent=1, ensure_ascii=False) + "\n")
        page.write(figures, options.out)

    if options.add:
        cases = {label: measure.trimmed(results) for label, results in options.add}
        publish((options.sections or ["headline"])[0], options.note, cases)
    elif options.render:
        if not figures:
            return f"there are no figures in {saved}: run `make bench` first"
        page.write(figures, options.out)
    else:
        bench = measure.Bench(options)
        for section in options.sections or measure.SECTIONS:
            publish(section, f"{bench.conditions()} {options.note}".strip(), measure.SECTIONS[section](bench))
    print(f"wrote {options.out / 'performance.md'}")
    if wrong := measure.wrong_outputs(figures):
        return "\n".join(wrong)
    return 0


if __name__ == "__main__":
    sys.exit(main())
