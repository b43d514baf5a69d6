"""Building and tuning a program of bench/jobs or bench/programs, with the commands that a user types."""

import subprocess
from pathlib import Path

from .commands import run

FAR_TOOLS = ["CC=farside-cc", "CXX=farside-c++", "CARGO=cargo farside"]
BUILD_TIMEOUT_SECONDS = 3600


def job_arguments(mb, threads, seed):
    return ["--mb", str(mb), "--threads", str(threads), "--seed", str(seed)]


def phony_targets(folder):
    """A Makefile may name a job by itself or by its executable's path."""
    rules = subprocess.run(["make", "-pq", "-C", folder], capture_output=True, text=True).stdout
    return [word for line in rules.splitlines() if line.startswith(".PHONY:") for word in line.split()]


def make(folder, executable, tools=()):
    """Builds the job that `executable` is named after, by the Makefile in `folder`."""
    target = executable.name if executable.name in phony_targets(folder) else executable
    run(["make", "-s", "-C", folder, f"OUT={executable.parent}", *tools, target], BUILD_TIMEOUT_SECONDS)


def is_script(executable: Path) -> bool:
    return executable.read_bytes().startswith(b"#!")


def training_arguments(mb: int, threads: int) -> list[str]:
    """For runs of `mb`: a tenth of that size, and a seed that no measured run has."""
    return job_arguments(max(mb // 10, 16), threads, seed=0)


def tune(executable, tuned, mb, threads):
    run(["farside", "tune", "-o", tuned, "--", executable, *training_arguments(mb, threads)], BUILD_TIMEOUT_SECONDS)


def tune_packages(script: Path, packages: Path, mb: int, threads: int) -> None:
    interpreter = script.read_text().splitlines()[0].removeprefix("#!")
    run(["farside", "tune", "--packages", packages, "--", interpreter, script, *training_arguments(mb, threads)], BUILD_TIMEOUT_SECONDS)


def tpch_definitions():
    """The reports and helpers of the job `tpch`, without running it."""
    definitions = {}
    exec((Path(__file__).parent.parent / "jobs/tpch/tpch.py").read_text().removesuffix("main()\n"), definitions)
    return definitions
