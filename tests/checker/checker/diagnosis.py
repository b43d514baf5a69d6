"""What a failed cluster says of its circumstances. On a machine that is gone afterwards, these lines are all that is left."""

import asyncio
import os
import re
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from . import priority, record

# scripts/run-checks repeats the lines that begin so.
MARK = "  why: "
PERIOD_SECONDS = 0.5
LENDER_TROUBLE = r"WARN|ERROR|panicked|spare memory"
ETCD_SLOW_DISK = r"sync duration of|slow fdatasync"


def last_lines(log: Path, count: int) -> str:
    """The log's last lines, whole, on one line."""
    return " | ".join(log.read_text(errors="replace").strip().splitlines()[-count:])


def spare_mib() -> int:
    return int(Path("/proc/meminfo").read_text().partition("MemAvailable:")[2].split()[0]) >> 10


class Vitals:
    """Tells a slow proxy, a machine that stood still and a crowded one from a fault of Farside's."""

    def __init__(self, proxy: asyncio.AbstractEventLoop) -> None:
        self.proxy = proxy
        self.proxy_delay_seconds = self.stall_seconds = self.load = 0.0
        self.least_spare_mib = spare_mib()
        self.is_over = threading.Event()
        self.thread = priority.start_thread(self.watch)

    def watch(self) -> None:
        while not self.is_over.is_set():
            began, has_answered = time.monotonic(), threading.Event()
            self.proxy.call_soon_threadsafe(has_answered.set)
            while not self.is_over.is_set() and not has_answered.is_set():
                self.sleep_until(has_answered)
            self.proxy_delay_seconds = max(self.proxy_delay_seconds, time.monotonic() - began)
            self.sleep_until(self.is_over)

    def sleep_until(self, event: threading.Event) -> None:
        began = time.monotonic()
        event.wait(PERIOD_SECONDS)
        self.stall_seconds = max(self.stall_seconds, time.monotonic() - began - PERIOD_SECONDS)
        self.load = max(self.load, os.getloadavg()[0])
        self.least_spare_mib = min(self.least_spare_mib, spare_mib())

    def stop(self) -> None:
        self.is_over.set()
        self.thread.join()

    def __str__(self) -> str:
        delays = f"the proxy was up to {self.proxy_delay_seconds:.1f} s late, and the checker stood still for up to {self.stall_seconds:.1f} s"
        return f"{delays}; the load reached {self.load:.0f} on {os.cpu_count()} cores, and spare memory fell to {self.least_spare_mib} MiB"


def circumstances(folder: Path, vitals: Vitals) -> Iterator[str]:
    slow_writes = sum(len(re.findall(ETCD_SLOW_DISK, log.read_text(errors="replace"))) for log in folder.glob("etcd*.log"))
    yield f"{vitals}; etcd logged {slow_writes} slow writes to disk"
    events = list(record.read(folder / "record.jsonl"))
    steps = [event for event in events if event["event"] in ("scenario", "fault", "broken")][-4:]
    words = ("event", "name", "kind", "target")
    yield "; ".join(f"at {step['time'] - events[0]['time']:.0f} s " + " ".join(step[word] for word in words if step.get(word)) for step in steps)
    for log in sorted(folder.glob("job*.log"))[-2:]:
        yield f"{log.stem}: {last_lines(log, 2)}"
    lines = [(line, log.stem) for log in folder.glob("lender*.log") for line in log.read_text(errors="replace").splitlines()]
    # Each line begins with its time.
    for line, lender in sorted(each for each in lines if re.search(LENDER_TROUBLE, each[0]))[-2:]:
        yield f"{lender}: {line}"
