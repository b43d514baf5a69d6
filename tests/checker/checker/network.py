"""A TCP proxy in front of every lender and every etcd member, which holds, slows, cuts and corrupts what passes.

A partition holds bytes, as TCP would, and delivers them late when it heals; so requests from before a failure arrive
after it, unless the connections are reset first.
"""

import contextlib
import os
import socket
import struct
import threading
import time
from dataclasses import dataclass
from typing import Callable, Optional

CHUNK_BYTES = 1 << 18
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


def holds_socket(pid, inode):
    with contextlib.suppress(OSError):
        for descriptor in os.listdir(f"/proc/{pid}/fd"):
            with contextlib.suppress(OSError):
                if os.readlink(f"/proc/{pid}/fd/{descriptor}") == f"socket:[{inode}]":
                    return True
    return False


class Connection:
    def __init__(self, sockets, nodes):
        self.sockets, self.nodes = sockets, nodes
        self.closed = False
        self.silent = False  # Passes nothing more, and does not close.

    def close(self, reset=False):
        self.closed = True
        for end in self.sockets:
            with contextlib.suppress(OSError):
                if reset:
                    end.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                end.shutdown(socket.SHUT_RDWR)


@dataclass
class Chunk:
    """Some bytes on their way, which a tap may change."""

    sender: str
    receiver: str
    data: memoryview
    connection: Connection
    afterwards: Optional[Callable] = None


class Network:
    """Nodes have names: lenderN, etcdN, and `job` for all else."""

    def __init__(self, lender_pids):
        self.lender_pids = lender_pids
        self.blocks, self.taps = [], []
        self.connections = set()
        self.listeners = []

    def forward(self, front, back, server, client=None):
        """Passes connections on from front to back. Without a client's name, it finds out who is calling."""
        listener = socket.create_server(front, backlog=512)
        self.listeners.append(listener)
        threading.Thread(target=self.accept, args=(listener, back, server, client), daemon=True).start()

    def close(self):
        for listener in self.listeners:
            listener.shutdown(socket.SHUT_RDWR)
            listener.close()
        self.reset(lambda *_: True)

    def block(self, matches):
        """Holds the bytes for which matches(sender, receiver). Returns the cure."""
        self.blocks = self.blocks + [matches]
        return lambda: setattr(self, "blocks", [other for other in self.blocks if other is not matches])

    def tap(self, action):
        """Shows each chunk to an action before it is passed on. Returns what ends that."""
        self.taps = self.taps + [action]
        return lambda: setattr(self, "taps", [other for other in self.taps if other is not action])

    def reset(self, matches):
        for connection in list(self.connections):
            if matches(*connection.nodes) or matches(*reversed(connection.nodes)):
                connection.close(reset=True)

    def accept(self, listener, *route):
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(target=self.connect, args=(listener.accept()[0], *route), daemon=True).start()

    def caller(self, connection):
        inode = peer_inode(connection)
        return next((name for name, pid in self.lender_pids().items() if holds_socket(pid, inode)), "job")

    def connect(self, near, back, server, client):
        with near, socket.socket() as far, contextlib.suppress(OSError):
            client = client or self.caller(near)
            far.connect(back)
            for end in near, far:
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            connection = Connection((near, far), (client, server))
            self.connections.add(connection)
            replies = threading.Thread(target=self.pump, args=(connection, far, near, server, client), daemon=True)
            replies.start()
            self.pump(connection, near, far, client, server)
            replies.join()
            self.connections.discard(connection)

    def hold(self, connection, sender, receiver):
        while not connection.closed and any(matches(sender, receiver) for matches in self.blocks):
            time.sleep(0.01)

    def pump(self, connection, source, sink, sender, receiver):
        buffer = memoryview(bytearray(CHUNK_BYTES))
        with contextlib.suppress(OSError):
            while size := source.recv_into(buffer):
                if connection.silent:
                    continue
                chunk = Chunk(sender, receiver, buffer[:size], connection)
                for action in self.taps:
                    action(chunk)
                self.hold(connection, sender, receiver)
                sink.sendall(chunk.data)
                if chunk.afterwards:
                    chunk.afterwards()
        self.hold(connection, sender, receiver)
        connection.close()
