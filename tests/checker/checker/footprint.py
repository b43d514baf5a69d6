"""What --local-memory bounds, measured from outside the job."""

import contextlib
import ctypes
import os
import re
import socket
from pathlib import Path

LIBC = ctypes.CDLL(None)
SYS_PIDFD_GETFD = 438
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
    process, total = os.pidfd_open(pid), 0
    try:
        for number in os.listdir(f"/proc/{pid}/fd"):
            if (copy := LIBC.syscall(SYS_PIDFD_GETFD, process, int(number), 0)) >= 0:
                counts = (ctypes.c_uint32 * 6)()
                length = ctypes.c_uint32(ctypes.sizeof(counts))
                LIBC.getsockopt(copy, socket.SOL_SOCKET, SO_MEMINFO, counts, ctypes.byref(length))
                os.close(copy)
                total += counts[RECEIVE_QUEUE] + counts[SEND_QUEUE]
    finally:
        os.close(process)
    return total
