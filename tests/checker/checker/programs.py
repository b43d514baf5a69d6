"""Builds and tunes the clients, and lists the ways to run them."""

import os
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from . import relay, workload
from .job import Shape, Variant

SOURCES = Path(__file__).resolve().parent.parent / "clients"
LANGUAGES = ["c", "rust"]
SWITCHES = ["prefetch", "hints", "fields", "sections", "credits", "pacing", "balancing", "prefetch,hints,fields"]


def build(tools, folder, seed):
    """Leaves LANGUAGE.untuned, LANGUAGE.tuned and LANGUAGE.random (a random plan) in the folder.

    `plain` is built too, as if it were a language: it is the C client, with cells that are not scrambled. So is the proxy's relay.
    """
    folder.mkdir(parents=True, exist_ok=True)
    relay.build(folder)
    environment = os.environ | {"PATH": f"{tools}{os.pathsep}{os.environ['PATH']}"}
    script = folder / "tuning.script"
    script.write_text(workload.tuning_script(Shape.blocks))

    def run(*command):
        done = subprocess.run(list(map(str, command)), env=environment, capture_output=True, text=True)
        if done.returncode:
            raise SystemExit(f"{' '.join(done.args)} failed:\n{done.stderr}")

    def build_one(language):
        untuned = folder / f"{language}.untuned"
        if language != "rust":
            cells = ["-DPLAIN_CELLS"] if language == "plain" else []
            run("farside-cc", "-O2", "-g", "-Wall", "-Wextra", "-pthread", *cells, SOURCES / "client.c", "-o", untuned)
        else:
            cargo = folder / "cargo"
            shutil.rmtree(cargo, ignore_errors=True)  # Cargo does not notice a new linker.
            options = ["--locked", "--no-track", "--path", SOURCES / "rust", "--target-dir", cargo, "--root", cargo]
            run("cargo", "farside", "install", *options)
            (cargo / "bin" / "client").replace(untuned)
        run("farside", "tune", "-o", folder / f"{language}.tuned", "--", untuned, 1, script)
        run("farside", "tune", "--random-plan", seed, "-o", folder / f"{language}.random", "--", untuned)

    with ThreadPoolExecutor() as pool:
        list(pool.map(build_one, [*LANGUAGES, "plain"]))


def tuned(folder, index):
    return Variant(folder / f"{LANGUAGES[index % len(LANGUAGES)]}.tuned")


def plain(folder):
    return [Variant(folder / "plain.tuned"), Variant(folder / "plain.untuned")]


def governed(folder, governor):
    return [Variant(folder / f"{language}.tuned", governor=governor) for language in LANGUAGES]


def install_python(folder):
    """Leaves `python.untuned` and `forking.untuned`, which start the Python clients in an environment with the stock numpy."""
    interpreter = folder / "venv/bin/python3"
    if not (folder / "python.untuned").exists():
        subprocess.run([sys.executable, "-m", "venv", folder / "venv"], check=True)
        subprocess.run([interpreter, "-m", "pip", "install", "--quiet", "-r", SOURCES.parents[1] / "numpy/requirements.txt"], check=True)
    for name, source in ("forking", "forking.py"), ("python", "client.py"):
        launcher = folder / f"{name}.untuned"
        launcher.write_text(f'#!/bin/sh\nOPENBLAS_NUM_THREADS=1 exec "{interpreter}" -B "{SOURCES}/{source}" "$@"\n')
        launcher.chmod(0o755)


def python(folder, name="python"):
    return Variant(folder / f"{name}.untuned")


def any_variant(folder, random):
    language = random.choice(LANGUAGES)
    build_kind = random.choice(["tuned", "tuned", "tuned", "untuned", "random"])
    return Variant(folder / f"{language}.{build_kind}", random.choice(SWITCHES) if build_kind == "tuned" else "")
