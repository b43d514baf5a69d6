"""What --local-memory bounds, measured from outside the job."""

import contextlib
import ctypes
import re
import socket
from pathlib import Path

from .ports import LIBC, descriptors_of

SO_MEMINFO, RECEIVE_QUEUE, SEND_QUEUE = 55, 0, 5


def footprint_bytes(pid):
    """A process's peak resident size so far, plus its page tables and socket buffers now. 0 once it has ended."""
    with contextlib.suppress(OSError):
        sizes = re.findall(r"Vm(?:HWM|PTE):\s*(\d+) kB", Path(f"/proc/{pid}/status").read_text())
        total = sum(map(int, sizes)) << 10
        with contextlib.suppress(OSError):
            total += socket_bytes(pid)
        return total
    return 0


def socket_bytes(pid):
    total = 0
    for copy in descriptors_of(pid):
        counts = (ctypes.c_uint32 * 6)()
        length = ctypes.c_uint32(ctypes.sizeof(counts))
        LIBC.getsockopt(copy, socket.SOL_SOCKET, SO_MEMINFO, counts, ctypes.byref(length))
        total += counts[RECEIVE_QUEUE] + counts[SEND_QUEUE]
    return total
