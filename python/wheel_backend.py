"""Builds Farside's wheel: for pip (PEP 517), and for `scripts/make-packages`."""

from __future__ import annotations

import base64
import hashlib
import re
import shutil
import subprocess
import sys
import tarfile
import tempfile
import zipfile
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
VERSION = re.findall(r'^version = "(.*)"', (ROOT / "Cargo.toml").read_text(), re.MULTILINE)[0]
STEM = f"farside-{VERSION}"
SUMMARY = "Run programs with most of their memory on other machines"
LICENCES = [ROOT / "LICENSE-APACHE", ROOT / "LICENSE-MIT"]
RUNTIME = ["farside", "libfarside_runtime.so"]
# Each tool that the build runs, and where it comes from.
TOOLS = {"cargo": "Rust, by rustup", "protoc": "protobuf-compiler", "strip": "binutils", "objdump": "binutils"}


def copy_programs(programs: list[Path], folder: Path) -> None:
    """Symbols and unwind tables stay, for backtraces and for the sampler."""
    folder.mkdir(parents=True, exist_ok=True)
    for program in programs:
        subprocess.run(["strip", "--strip-debug", "-o", folder / program.name, program], check=True)
        (folder / program.name).chmod(0o755)


def least_glibc(programs: list[Path]) -> int:
    symbols = subprocess.check_output(["objdump", "-T", *programs], text=True)
    return max(map(int, re.findall(r"GLIBC_2\.(\d+)", symbols)))


def metadata() -> str:
    header = f"Metadata-Version: 2.1\nName: farside\nVersion: {VERSION}\nSummary: {SUMMARY}\n"
    header += "License: MIT OR Apache-2.0\nRequires-Python: >=3.8\nDescription-Content-Type: text/markdown\n\n"
    return header + (ROOT / "docs/start/python.md").read_text()


def pack(built: Path, folder: Path) -> Path:
    """pip puts both programs in the environment's bin/, so `farside` starts without Python and finds its runtime."""
    programs = [built / name for name in RUNTIME]
    tag = f"py3-none-manylinux_2_{least_glibc(programs)}_x86_64"
    package, record = folder / f"{STEM}-{tag}.whl", ""
    with tempfile.TemporaryDirectory() as work, zipfile.ZipFile(package, "w", zipfile.ZIP_DEFLATED) as wheel:
        tree, info = Path(work), Path(work, f"{STEM}.dist-info")
        copy_programs(programs, tree / f"{STEM}.data/scripts")
        shutil.copytree(ROOT / "python/farside", tree / "farside", ignore=shutil.ignore_patterns("__pycache__"))
        info.mkdir()
        (info / "METADATA").write_text(metadata())
        (info / "WHEEL").write_text(f"Wheel-Version: 1.0\nGenerator: farside\nRoot-Is-Purelib: false\nTag: {tag}\n")
        for licence in LICENCES:
            shutil.copy(licence, info)
        for file in sorted(path for path in tree.rglob("*") if path.is_file()):
            digest = base64.urlsafe_b64encode(hashlib.sha256(file.read_bytes()).digest()).decode().rstrip("=")
            record += f"{file.relative_to(tree)},sha256={digest},{file.stat().st_size}\n"
            wheel.write(file, file.relative_to(tree))
        wheel.writestr(f"{info.name}/RECORD", f"{record}{info.name}/RECORD,,\n")
    return package


def build_wheel(wheel_directory: str, config_settings: object = None, metadata_directory: str | None = None) -> str:
    for tool, source in TOOLS.items():
        if not shutil.which(tool):
            sys.exit(f"Building Farside needs `{tool}`. Install {source}.")
    # Without the compiler's crates, cargo would choose other features, and rebuild what `make build` has left.
    target = ROOT / "target/wheel"
    packages = ["--package=farside-cli", "--package=farside-runtime"]
    subprocess.run(["cargo", "build", "--release", "--locked", f"--target-dir={target}", *packages], cwd=ROOT, check=True)
    return pack(target / "release", Path(wheel_directory)).name


def build_sdist(sdist_directory: str, config_settings: object = None) -> str:
    with tempfile.NamedTemporaryFile("w") as info, tarfile.open(Path(sdist_directory, f"{STEM}.tar.gz"), "w:gz") as archive:
        for name in subprocess.check_output(["git", "ls-files", "-z"], cwd=ROOT, text=True).split("\0")[:-1]:
            archive.add(ROOT / name, f"{STEM}/{name}")
        print(metadata(), file=info, flush=True)
        archive.add(info.name, f"{STEM}/PKG-INFO")
    return f"{STEM}.tar.gz"
