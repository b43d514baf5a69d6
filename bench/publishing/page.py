"""Writes performance.md and its plots from saved figures. It measures nothing."""

import plots

FOLDER = "performance"

OPENING = """\
# Performance

A slowdown is a job's time on far memory, from start to exit, over that of its stock build with all memory local, on the
same cores. It is the median of alternating runs on fresh seeds; the best and the worst run are in brackets, and at the ends
of the plots' whiskers. A run counts only if its output is right and its peak is under the cap. Lenders are processes on other
cores of the same machine, reached by TCP over loopback with added latency; two copies, checksums and authentication are on.
[`bench/slowdown`](../bench/slowdown) has the rules, and [`bench/jobs`](../bench/jobs/README.md) the jobs.

`make bench` measures and writes this page, from [these figures](performance/figures.json); `bench/publish --help` tells
how to do a part of it."""

SHARE = "The cap on the whole process, as a share of the job's all-local peak."

LATENCY = "What the lenders add to each round trip, on top of loopback's own time."

LINK = """\
One link, each way, joins the job to all its lenders (`--job-bandwidth`). The second copy, which one lender relays to another,
does not cross it."""

TECHNIQUES = """\
The same tuned programs, with `farside run --without`. Paging with read-ahead is `--without sections,prefetch,hints,fields`.
"Against the first" divides a row's slowdown by the first row's: it is the gain from what was switched off."""

BASELINE = "Baseline is the first commit on which all three jobs finished at full size."

COSTS = """\
Bytes and stalls are those of the last run. Bytes are payload, without the headers of frames and packets; written bytes count
both copies. Lender CPU is user and system time, summed over the lenders, polling included."""

DUCKDB = """\
The join and group-by of `join`, on the same cores and on tables of the same sizes and distributions. Times leave out the
making of the tables. Under the cap DuckDB reads them from a database file and spills, with `memory_limit` set to the cap.
That favours it: the limit does not bound its whole process, and its files stay in the kernel's page cache, which is not
capped, so it hardly waits for a disk."""


def table(heads, rows):
    return "\n".join(f"| {' | '.join(row)} |" for row in [heads, ["---"] * len(heads), *rows])


def missed(result):
    """The kind of miss. What the job said with it is in the JSON."""
    return result["miss"].partition(":")[0]


def slowdown(result):
    if result is None:
        return ""
    if "miss" in result:
        return missed(result)
    spread = " ({best:.2f}-{worst:.2f})" if result["best"] < result["worst"] else ""
    text = "**{slowdown:.2f}x**" + spread + ", {local_seconds:.1f} s → {far_seconds:.1f} s"
    return text.format(**result)


def slowdowns(head, cases):
    jobs = plots.jobs_of(cases)
    rows = [[label, *(slowdown(results.get(job)) for job in jobs)] for label, results in cases.items()]
    return table([head, *(f"`{job}`" for job in jobs)], rows)


def gigabytes(result):
    return [f"{result['stats'][key] / 1e9:.2f}" for key in ("fetched_bytes", "fault_bytes", "written_bytes")]


def gains(cases):
    rows = []
    for job in plots.jobs_of(cases):
        results = {label: each[job] for label, each in cases.items() if job in each}
        first = next(iter(results.values()))
        for label, result in results.items():
            if "miss" in result:
                rows.append([f"`{job}`", label, missed(result), *[""] * 4])
                continue
            gain = f"{result['slowdown'] / first['slowdown']:.2f}x" if "slowdown" in first else ""
            rows.append([f"`{job}`", label, slowdown(result), gain, *gigabytes(result)])
    return table(["Job", "Case", "Slowdown", "Against the first", "Fetched, GB", "By faults, GB", "Written, GB"], rows)


def costs(cases):
    rows = []
    for label, results in cases.items():
        for job, result in results.items():
            if "miss" in result:
                continue
            cpu = result.get("lender_cpu_seconds")
            stalls = [f"{result['stats'][key] * 1e3:.2f}" for key in ("stall_p99_seconds", "stall_max_seconds")]
            peak = f"{result['peak_mib']:.0f}"
            rows.append([label, f"`{job}`", peak, *gigabytes(result), "" if cpu is None else f"{cpu:.1f}", *stalls])
    heads = ["Case", "Job", "Peak, MiB", "Fetched, GB", "By faults, GB", "Written, GB", "Lender CPU, s"]
    return table([*heads, "p99 stall, ms", "Longest stall, ms"], rows)


def phases(cases):
    """Those of the first case only."""
    label, results = next(iter(cases.items()))
    rows = []
    for job, result in results.items():
        for phase, local in result.get("local_phases", {}).items():
            far = result["far_phases"][phase]
            rows.append([f"`{job}`", phase, f"{local:.2f}", f"{far:.2f}", f"{far - local:+.2f}"])
    return [f"### Seconds by phase: {label}", table(["Job", "Phase", "All local", "Far", "Difference"], rows)] if rows else []


def engines(cases):
    def cell(result):
        if "miss" in result:
            return missed(result)
        return f"{result['seconds']:.2f} s" + (f", peak {result['peak_mib']:.0f} MiB" if "peak_mib" in result else "")

    rows = []
    for label, results in cases.items():
        roomy, capped = results["roomy"], results["capped"]
        ratio = "" if "miss" in roomy or "miss" in capped else f"**{capped['seconds'] / roomy['seconds']:.2f}x**"
        rows.append([label, cell(roomy), cell(capped), ratio])
    return table(["", "All in memory", "Under the cap", "Slowdown"], rows)


def write(figures, folder):
    def plot(name, draw, *arguments):
        draw(figures[name]["cases"], folder / FOLDER / f"{name}.svg", *arguments)
        return f"![A plot of the slowdowns in the next table]({FOLDER}/{name}.svg)"

    def sweep(name, about, across):
        return lambda cases: [about, plot(name, plots.lines, across), slowdowns(across, cases)]

    def headline(cases):
        overview = [plot("headline", plots.bars), slowdowns("Case", cases)]
        return [*overview, "### Traffic and stalls", COSTS, costs(cases), *phases(cases)]

    sections = [
        ("headline", "The core jobs", headline),
        ("share", "Local share", sweep("share", SHARE, "Local share")),
        ("latency", "Latency", sweep("latency", LATENCY, "Added latency")),
        ("link", "A limited link", sweep("link", LINK, "The job's link")),
        ("techniques", "What each technique is worth", lambda cases: [TECHNIQUES, plot("techniques", plots.bars), gains(cases)]),
        ("baseline", "Against earlier versions", lambda cases: [BASELINE, gains(cases)]),
        ("duckdb", "Beside DuckDB", lambda cases: [DUCKDB, engines(cases)]),
    ]
    blocks = [OPENING]
    for name, title, body in sections:
        if cases := figures.get(name, {}).get("cases"):
            blocks += [f"## {title}", figures[name]["note"], *body(cases)]
    (folder / "performance.md").write_text("\n\n".join(filter(None, blocks)) + "\n")
