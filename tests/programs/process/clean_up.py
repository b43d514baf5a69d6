"""Ends its descendants in the way that its argument names, and then reads its heap, also in a forked child."""

import contextlib
import os
import signal
import subprocess
import sys
from pathlib import Path


def parents():
    listed = [name for name in os.listdir("/proc") if name.isdigit()]
    return {int(name): int(Path(f"/proc/{name}/stat").read_text().rsplit(")")[-1].split()[1]) for name in listed}


def by_listing(parent):
    return [pid for child, its in parents().items() if its == parent for pid in [child, *by_listing(child)]]


def by_children_files(parent):
    words = " ".join(file.read_text() for file in Path(f"/proc/{parent}/task").glob("*/children")).split()
    return [pid for child in map(int, words) for pid in [child, *by_children_files(child)]]


def kill(targets):
    for target in targets:
        try:
            os.kill(target, signal.SIGKILL)
        except ProcessLookupError:
            pass


heap = b"x" * (120 << 20)
worker = subprocess.Popen(["sleep", "600"])
way = sys.argv[1]
if way == "listing":
    assert by_listing(os.getpid()) == [worker.pid], parents()
    kill(by_listing(os.getpid()))
elif way == "files":
    kill([worker.pid, *by_children_files(os.getpid())])
elif way == "children":
    for child in Path(f"/proc/self/task/{os.getpid()}/children").read_text().split():
        os.kill(int(child), signal.SIGKILL)
elif way == "step":
    subprocess.run(["sh", "-c", "kill -9 -1"], check=True)
else:
    kill([-1])
assert worker.wait() == -signal.SIGKILL
if not os.fork():
    os._exit(heap.count(b"x") != len(heap))
assert os.wait()[1] == 0
try:
    os.wait()
except ChildProcessError:
    print(heap.count(b"x") >> 20)
if way == "children":
    for number in (0, signal.SIGTERM):
        with contextlib.suppress(ProcessLookupError):
            os.kill(-1, number)
            sys.exit("another process seems to be left")
