"""Tells the proxy which process is at the other end of a connection.

Nodes dial again when a call is not answered. So if each call took the proxy long, one delay would bring more calls than it can
take, and it would never catch up. Hence one look at the processes, in native code, serves all calls that have come before it.
"""

import asyncio
import contextlib
import ctypes
import socket
import struct
from collections.abc import Callable
from pathlib import Path

from .relay import LIBRARY

NETLINK_SOCK_DIAG, SOCK_DIAG_BY_FAMILY = 4, 20


def peer_inode(connection):
    """The inode of the socket at the other end of a loopback connection (sock_diag(7))."""
    (host, port), (own_host, own_port) = connection.getpeername(), connection.getsockname()
    ends = struct.pack("!HH16s16s", port, own_port, socket.inet_aton(host), socket.inet_aton(own_host))
    request = struct.pack("=BBxxI", socket.AF_INET, socket.IPPROTO_TCP, 0xFFFFFFFF) + ends + struct.pack("=Iq", 0, -1)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, NETLINK_SOCK_DIAG) as netlink:
        netlink.send(struct.pack("=IHHII", 16 + len(request), SOCK_DIAG_BY_FAMILY, 1, 0, 0) + request)
        reply = netlink.recv(4096)
    found = struct.unpack_from("=H", reply, 4)[0] == SOCK_DIAG_BY_FAMILY
    return struct.unpack_from("=I", reply, 16 + 68)[0] if found else None


class Callers:
    """Its methods are for the event loop."""

    def __init__(self, named_pids: Callable[[], dict[str, int]], folder: Path) -> None:
        self.named_pids = named_pids
        self.library = ctypes.CDLL(str(folder / LIBRARY))
        self.inodes = (ctypes.c_ulong * 1024)()
        # The name of each socket's holder. It lasts into the loop's next turn, whose new connections were accepted before this one.
        self.holders: dict[int, str] | None = None

    def name(self, connection: socket.socket) -> str:
        """The caller's name, or `job` if it is none of the named processes or has hung up."""
        with contextlib.suppress(OSError):
            if inode := peer_inode(connection):
                if self.holders is None:
                    self.holders = {held: name for name, pid in self.named_pids().items() for held in self.sockets_of(pid)}
                    asyncio.get_running_loop().call_soon(self.forget)
                return self.holders.get(inode, "job")
        return "job"

    def forget(self) -> None:
        self.holders = None

    def sockets_of(self, pid: int) -> list[int]:
        while (count := self.library.sockets_of(pid, self.inodes, len(self.inodes))) > len(self.inodes):
            self.inodes = (ctypes.c_ulong * (2 * count))()
        return self.inodes[:count]
