"""The sockets of a process that the checker has started, for what does not pass through the proxy."""

import contextlib
import ctypes
import os
import socket
import stat
import struct
from collections.abc import Iterator

from .record import Broken

LIBC = ctypes.CDLL(None)
SYS_PIDFD_GETFD = 438
SO_ATTACH_FILTER, SO_DETACH_FILTER = 26, 27
BPF_RET = 6
# A classic BPF program that keeps 0 bytes of every packet. See socket(7).
DROP_ALL = ctypes.create_string_buffer(struct.pack("HBBI", BPF_RET, 0, 0, 0))


def descriptors_of(pid: int) -> Iterator[int]:
    """A copy of each of the process's descriptors, which is closed when the next is asked for."""
    process = os.pidfd_open(pid)
    try:
        for number in os.listdir(f"/proc/{pid}/fd"):
            if (copy := LIBC.syscall(SYS_PIDFD_GETFD, process, int(number), 0)) >= 0:
                try:
                    yield copy
                finally:
                    os.close(copy)
    finally:
        os.close(process)


@contextlib.contextmanager
def dropping_calls_to(pid: int) -> Iterator[None]:
    """Meanwhile the process's TCP ports neither accept nor refuse a call, as if its machine were cut off."""
    with contextlib.ExitStack() as stack:
        sockets = [stack.enter_context(socket.socket(fileno=os.dup(it))) for it in descriptors_of(pid) if stat.S_ISSOCK(os.fstat(it).st_mode)]
        ports = [it for it in sockets if it.family == socket.AF_INET and it.getsockopt(socket.SOL_SOCKET, socket.SO_ACCEPTCONN)]
        if not ports:
            raise Broken("coverage", f"process {pid} listens on no port")
        # A copy would keep a connection open after its owner has closed it.
        for other in set(sockets) - set(ports):
            other.close()
        # Several descriptors may stand for one socket, which has one filter.
        for port in {os.fstat(it.fileno()).st_ino: it for it in ports}.values():
            port.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", 1, ctypes.addressof(DROP_ALL)))
            stack.callback(port.setsockopt, socket.SOL_SOCKET, SO_DETACH_FILTER, 0)
        yield
