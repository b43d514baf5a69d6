"""The checker's threads are the nodes' network, so they go before the nodes, where the user may give them that priority.

A real network does not stand still because its nodes are busy. All of Python's threads need it, as any may hold the interpreter's lock.
"""

import contextlib
import os
import threading
from collections.abc import Callable

NICENESS = -15


def raise_for_thread() -> None:
    """Threads that this one starts inherit it."""
    with contextlib.suppress(PermissionError):
        os.setpriority(os.PRIO_PROCESS, threading.get_native_id(), NICENESS)


def raise_for_main_thread() -> None:
    """The nodes that it starts do not inherit it, and nor do threads."""
    os.sched_setscheduler(0, os.sched_getscheduler(0) | os.SCHED_RESET_ON_FORK, os.sched_getparam(0))
    raise_for_thread()


def start_thread(work: Callable[[], object]) -> threading.Thread:
    def run() -> None:
        raise_for_thread()
        work()

    thread = threading.Thread(target=run, daemon=True)
    thread.start()
    return thread
