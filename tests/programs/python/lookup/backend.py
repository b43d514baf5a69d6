"""Builds a wheel with two extensions, without any tool that pip would have to fetch."""

import os
import subprocess
import sysconfig
import zipfile
import zlib
from pathlib import Path


def build_wheel(wheel_directory: str, config_settings: object = None, metadata_directory: object = None) -> str:
    version = Path("VERSION").read_text().strip()
    info, name = f"farside_test_lookup-{version}.dist-info", f"farside_test_lookup-{version}-py3-none-any.whl"
    files = {
        "lookup/__init__.py": b"from . import busy, idle\n",
        f"{info}/METADATA": f"Metadata-Version: 2.1\nName: farside-test-lookup\nVersion: {version}\n".encode(),
        f"{info}/WHEEL": b"Wheel-Version: 1.0\nRoot-Is-Purelib: false\nTag: py3-none-any\n",
    }
    for module in "busy", "idle":
        flags = ["-O2", "-fPIC", "-shared", f"-I{sysconfig.get_path('include')}", f"-DINIT=PyInit_{module}", f"-DVERSION={version}"]
        subprocess.run([os.environ.get("CC", "clang-22"), *flags, "lookup.c", "-o", "built.so"], check=True)
        files[f"lookup/{module}.so"] = Path("built.so").read_bytes()
    files[f"{info}/RECORD"] = "".join(f"{path},crc32={zlib.crc32(data)},{len(data)}\n" for path, data in files.items()).encode()
    with zipfile.ZipFile(Path(wheel_directory, name), "w") as wheel:
        for path, data in files.items():
            wheel.writestr(path, data)
    return name
