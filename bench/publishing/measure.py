"""The sections' measurements. Each gives its cases: a label, and what `bench/slowdown --json` wrote for it."""

import json
import os
import random
import re
import shutil
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
JOBS = ["join", "rollup", "pagerank"]
LOCAL_SHARE = 0.08
SWITCHES = ["prefetch", "hints", "fields", "sections", "credits", "pacing", "balancing"]
PAGING = ["sections", "prefetch", "hints", "fields"]


def git(*arguments):
    return subprocess.run(["git", "-C", ROOT, *arguments], capture_output=True, text=True).stdout.strip()


def trimmed(results):
    """Drops the long lists from each job's statistics; `farside report` is the tool for those."""
    for result in results.values():
        if "stats" in result:
            result["stats"] = {key: value for key, value in result["stats"].items() if not isinstance(value, list)}
    return results


def wrong_outputs(figures):
    return [
        f"{section}, {label}, {job}: {result['miss']}"
        for section, measured in figures.items()
        for label, results in measured["cases"].items()
        for job, result in results.items()
        if result.get("miss", "").startswith("WRONG OUTPUT")
    ]


class Bench:
    """Calls bench/slowdown. A case that several sections show is measured once."""

    def __init__(self, options):
        self.options = options
        self.measured = {}
        self.tuned_for = {}

    def conditions(self):
        model = re.search(r"^model name\s*: (.*)$", Path("/proc/cpuinfo").read_text(), re.MULTILINE)
        machine = model[1] if model else os.uname().machine
        commit = git("describe", "--always", "--dirty") or "unknown"
        return (
            "Unless a row says otherwise: {mb} MiB jobs, 8% local, {threads} threads, {lenders} lenders, 20 µs. "
            "Runs of each: {runs}. ".format(**vars(self.options))
            + f"{len(os.sched_getaffinity(0))} cores of {machine}, commit {commit}."
        )

    def slowdown(self, *flags, tree=ROOT, jobs=None, **changes):
        """Measures with the tools of `tree`. `changes` replace the values of bench/slowdown's options."""
        jobs = jobs or self.options.jobs or JOBS
        settings = {name: getattr(self.options, name) for name in ("mb", "threads", "lenders", "runs", "timeout")}
        settings |= {"local": LOCAL_SHARE, "latency": "20us"} | changes
        arguments = (*flags, *(f"--{name}={value}" for name, value in settings.items()))
        for job in jobs:
            if (tree, job, arguments) in self.measured:
                continue
            print(" ".join(["bench/slowdown", job, *arguments]), flush=True)
            tuning = settings["mb"], settings["threads"]
            reuse = ["--reuse"] if self.tuned_for.get((tree, job)) == tuning else []
            with tempfile.NamedTemporaryFile("r") as file:
                # Its status only compares with a limit; a miss is in the file.
                subprocess.run([ROOT / "bench/slowdown", job, *arguments, *reuse, "--json", file.name], cwd=tree)
                text = file.read()
            if not text:
                sys.exit("bench/slowdown ended without figures; the sections before this one are saved")
            self.measured[tree, job, arguments] = trimmed(json.loads(text))[job]
            self.tuned_for[tree, job] = tuning
        return {job: self.measured[tree, job, arguments] for job in jobs}


def headline(bench):
    large = 4 * bench.options.mb
    cases = {
        "Defaults": bench.slowdown(),
        "One lender killed": bench.slowdown("--kill-lender"),
        f"{large} MiB": bench.slowdown(mb=large),
    }
    if len(os.sched_getaffinity(0)) >= 32:
        cases[f"{large} MiB, 16 threads, 16 lenders"] = bench.slowdown(mb=large, threads=16, lenders=16)
    return cases


def share(bench):
    return {f"{percent}%": bench.slowdown(local=percent / 100) for percent in (4, 8, 16, 32, 100)}


def latency(bench):
    return {f"{us} µs": bench.slowdown(latency=f"{us}us") for us in (5, 10, 20)}


def link(bench):
    def limited(gbit_per_s):
        return bench.slowdown(**{"job-bandwidth": f"{gbit_per_s}Gbit/s"})

    return {"No limit": bench.slowdown(), "100 Gbit/s": limited(100), "25 Gbit/s": limited(25)}


def techniques(bench):
    switched_off = {f"Without {switch}": [switch] for switch in SWITCHES}
    switched_off |= {"Paging with read-ahead": PAGING, "Without all seven": SWITCHES}
    cases = {"Everything on": bench.slowdown()}
    return cases | {label: bench.slowdown(without=",".join(switches)) for label, switches in switched_off.items()}


def baseline(bench):
    commits = git("log", "--format=%h %s").splitlines()
    commit = next((line.split()[0] for line in reversed(commits) if line.split()[1] == "Baseline:"), None)
    if not commit:
        print("no Baseline commit in this checkout's history: leaving that section out", file=sys.stderr)
        return {}
    tree = ROOT / "target/baseline" / commit
    if not tree.exists():
        tree.mkdir(parents=True)
        archive = subprocess.run(["git", "-C", ROOT, "archive", commit], capture_output=True, check=True).stdout
        subprocess.run(["tar", "-x", "-C", tree], input=archive, check=True)
    subprocess.run(["make", "-C", tree, "build"], check=True)
    return {"This version": bench.slowdown(), "Baseline": bench.slowdown(tree=tree)}


def duckdb(bench):
    """Each result here has `seconds` for the query alone, and `peak_mib` for the whole process."""
    options = bench.options
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[: options.threads]))
    folder = ROOT / "target/duckdb"

    def engine(*arguments):
        script = [sys.executable, Path(__file__).with_name("duckdb_join.py"), folder, options.threads, *arguments]
        done = subprocess.run(["taskset", "-c", cores, *map(str, script)], capture_output=True, text=True)
        if done.returncode:
            return {"miss": (done.stderr.strip() or f"status {done.returncode}").splitlines()[-1]}
        return json.loads(done.stdout)

    def summary(runs):
        misses = [run for run in runs if "miss" in run]
        if misses:
            return misses[0]
        return {"seconds": statistics.median(run["seconds"] for run in runs), "peak_mib": max(run["peak_mib"] for run in runs)}

    in_memory, spilling = [], []
    for _ in range(options.runs):
        folder.mkdir(parents=True, exist_ok=True)
        try:
            if miss := engine("generate", options.mb, random.randrange(1, 1 << 31)).get("miss"):
                sys.exit(f"DuckDB could not make its tables: {miss}")
            in_memory.append(engine("in-memory"))
            spilling.append(engine("spilling", round(options.mb * LOCAL_SHARE)))
        finally:
            shutil.rmtree(folder)
        if len({run["answer"] for run in (in_memory[-1], spilling[-1]) if "answer" in run}) > 1:
            spilling[-1] = {"miss": "its answer differs from the one in memory"}

    join = bench.slowdown(jobs=["join"])["join"]
    local = far = join
    if "miss" not in join:
        local = {"seconds": query_seconds(join["local_phases"])}
        far = {"seconds": query_seconds(join["far_phases"]), "peak_mib": join["peak_mib"]}
    return {
        "`join` with Farside": {"roomy": local, "capped": far},
        "DuckDB": {"roomy": summary(in_memory), "capped": summary(spilling)},
    }


def query_seconds(phases):
    return sum(seconds for phase, seconds in phases.items() if phase != "generate")


SECTIONS = {section.__name__: section for section in (headline, share, latency, link, techniques, baseline, duckdb)}
