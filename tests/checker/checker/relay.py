"""The proxy's fast path: a native thread for each direction of a connection that no fault concerns.

Python's one thread needs half a core for a cluster's traffic, which crowded cores do not give it. See journal/checker-design.md.
"""

import asyncio
import ctypes
import os
import subprocess
import threading
from collections.abc import Callable, Hashable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

LIBRARY = "relay.so"
# Threads start as they are needed, and a relay must never wait for one.
MAX_THREADS = 1 << 20


def build(folder: Path) -> None:
    """Builds all of the proxy's native code."""
    sources = Path(__file__).parent.glob("*.c")
    subprocess.run(["cc", "-O2", "-Wall", "-Wextra", "-shared", "-fPIC", *sources, "-o", folder / LIBRARY], check=True)


class Relays:
    """The directions that are being relayed, each under a key of the caller's."""

    def __init__(self, folder: Path) -> None:
        self.relay = ctypes.CDLL(str(folder / LIBRARY)).relay
        self.threads = ThreadPoolExecutor(MAX_THREADS)
        self.lock = threading.Lock()
        # For each, the eventfd that recalls it.
        self.recalls: dict[Hashable, int] = {}

    def __contains__(self, key: Hashable) -> bool:
        return key in self.recalls

    def start(self, key: Hashable, source: int, sink: int, is_allowed: Callable[[], bool], take_over: Callable[[], None]) -> None:
        """Relays from one socket to the other, if that `is_allowed`. Call it in the event loop, which will then be told to `take_over`."""
        # A fault that begins meanwhile either forbids the relay or finds it.
        with self.lock:
            if not is_allowed():
                return
            self.recalls[key] = os.eventfd(0)
        # The loop may close its own descriptors, and use their numbers again, before the thread has seen its recall.
        descriptors = os.dup(source), os.dup(sink), self.recalls[key]

        def end(_: object) -> None:
            with self.lock:
                del self.recalls[key]
            for descriptor in descriptors:
                os.close(descriptor)
            take_over()

        asyncio.get_running_loop().run_in_executor(self.threads, self.relay, *descriptors).add_done_callback(end)

    def recall(self, is_meant: Callable[..., bool]) -> None:
        """The relays whose keys are meant pass on nothing that arrives after this. Any thread may call it."""
        with self.lock:
            for key, recall in self.recalls.items():
                if is_meant(key):
                    os.eventfd_write(recall, 1)

    async def ended(self) -> None:
        """Returns once all relays, which must have been recalled, have let go of their sockets."""
        while self.recalls:
            await asyncio.sleep(0.01)
        self.threads.shutdown()
