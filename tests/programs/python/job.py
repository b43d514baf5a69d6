#!/usr/bin/env python3
"""Holds four times a budget of 64 MiB, waits for a line of input, starts children in every way, and checks its data."""

import hashlib
import multiprocessing
import os
import random
import subprocess
import sys

BLOCKS = 200


def block(number):
    return random.Random(number).randbytes(4096) * 256


def is_job():
    with open("/proc/self/maps") as maps:
        return "libfarside_runtime" in maps.read()


def square(number):
    return number * number, is_job()


if __name__ == "__main__":
    blocks = [block(number) for number in range(BLOCKS)]
    rows = [(number, str(number)) for number in range(400_000)]
    print("loaded", flush=True)
    sys.stdin.readline()

    print(subprocess.run(["echo", rows[7][1]], capture_output=True).stdout, os.system("exit 3"))
    print(subprocess.run(["true"], preexec_fn=os.getpid).returncode)
    for method in ("spawn", "forkserver"):
        with multiprocessing.get_context(method).Pool(2) as pool:
            print(pool.map(square, range(4)))
    assert all(data == block(number) for number, data in enumerate(blocks))
    print(hashlib.sha256("".join(text for _, text in rows).encode()).hexdigest())
