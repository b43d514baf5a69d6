"""A TCP proxy in front of every lender and every etcd member, which holds, slows, cuts and corrupts what passes.

A partition holds bytes, as TCP would, and delivers them late when it heals; so requests from before a failure arrive
after it, unless the connections are reset first. While no fault concerns a direction, relay.py passes its bytes on.
"""

import asyncio
import collections
import contextlib
import socket
import struct
import time
from dataclasses import dataclass
from typing import Callable, Optional

from . import priority
from .callers import Callers
from .relay import Relays


@dataclass
class Chunk:
    """Some bytes on their way, which a tap may change or delay."""

    sender: str
    receiver: str
    data: bytes
    connection: "Connection"
    afterwards: Optional[Callable] = None
    due: float = 0  # by time.monotonic()


@dataclass(eq=False)
class Tap:
    action: Callable
    node: Optional[str]

    def sees(self, direction):
        return self.node is None or self.node in direction


class End(asyncio.Protocol):
    """One of a connection's two sockets, and what it has received but not yet passed on."""

    def __init__(self, connection, side):
        self.connection, self.side = connection, side
        self.transport = None
        self.waiting = collections.deque()
        self.full = False
        self.first_byte = None

    @property
    def other(self):
        return self.connection.ends[1 - self.side]

    def connection_made(self, transport):
        self.transport = transport
        self.connection.end_opened(self)

    @property
    def direction(self):
        """The sender and the receiver of what it reads."""
        return self.connection.nodes[self.side], self.connection.nodes[1 - self.side]

    def chunk(self, data):
        return Chunk(*self.direction, data, self.connection)

    def data_received(self, data):
        self.first_byte = self.first_byte or data[:1]
        if not self.connection.silent:
            self.waiting.append(chunk := self.chunk(data))
            for tap in self.connection.network.taps:
                if tap.sees(self.direction):
                    tap.action(chunk)
            self.pass_on()
            self.relay_if_idle()

    def relay_if_idle(self):
        network, transports = self.connection.network, [self.transport, self.other.transport]
        if self.waiting or self.connection.silent or any(transport.is_closing() for transport in transports):
            return
        if not self.other.transport.get_write_buffer_size():
            source, sink = (transport.get_extra_info("socket").fileno() for transport in transports)
            network.relays.start(self, source, sink, lambda: not network.meddles_with(self.direction), self.pass_on)
            self.pass_on()

    def connection_lost(self, _):
        """A close is held by a partition like any bytes."""
        self.waiting.append(last := self.chunk(b""))
        last.afterwards = self.connection.close
        self.pass_on()

    def pause_writing(self):
        self.full = True

    def resume_writing(self):
        self.full = False
        self.other.pass_on()

    def pass_on(self):
        network, sink = self.connection.network, self.other.transport
        while self.waiting and sink and not network.holds(self.direction):
            chunk = self.waiting[0]
            if (delay := chunk.due - time.monotonic()) > 0:
                network.loop.call_later(delay, self.pass_on)
                break
            self.waiting.popleft()
            if not sink.is_closing():
                sink.write(chunk.data)
            if chunk.afterwards:
                chunk.afterwards()
        if self.transport:
            is_paused = self.waiting or self.other.full or self in network.relays
            self.transport.pause_reading() if is_paused else self.transport.resume_reading()


class Connection:
    """Its methods are for the network's own thread, where taps run."""

    def __init__(self, network, back, client, server):
        self.network, self.back, self.nodes = network, back, (client, server)
        self.ends = End(self, 0), End(self, 1)
        self.silent = False  # Passes nothing more, and does not close.
        self.dialling = None

    def end_opened(self, end):
        if end.side == 0:
            client, server = self.nodes
            self.nodes = client or self.network.callers.name(end.transport.get_extra_info("socket")), server
            self.network.connections.add(self)
            self.dialling = self.network.loop.create_task(self.dial())
        elif self in self.network.connections:
            end.other.pass_on()
        else:
            end.transport.abort()

    async def dial(self):
        try:
            await self.network.loop.create_connection(lambda: self.ends[1], *self.network.detours.get(self.back, self.back))
        except OSError:
            self.reset()

    def transports(self):
        return [end.transport for end in self.ends if end.transport]

    def leave(self):
        self.network.connections.discard(self)
        self.network.relays.recall(lambda end: end in self.ends)

    def close(self):
        self.leave()
        for transport in self.transports():
            transport.close()

    def reset(self):
        self.leave()
        for transport in self.transports():
            with contextlib.suppress(OSError):
                transport.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            if not transport.is_closing():
                transport.abort()


class Network:
    """Nodes have names: lenderN, etcdN, `operator` at etcd, and `job` for all else."""

    def __init__(self, named_pids, program_folder):
        self.callers = Callers(named_pids, program_folder)
        self.relays = Relays(program_folder)
        self.blocks, self.taps = [], []
        self.detours = {}  # New connections that are meant for one address go to another.
        self.connections = set()
        self.listeners = {}
        self.loop = asyncio.new_event_loop()
        self.thread = priority.start_thread(self.loop.run_forever)

    def forward(self, front, back, server, client=None):
        """Passes connections on from front to back. Without a client's name, it finds out who is calling."""
        listening = self.loop.create_server(lambda: Connection(self, back, client, server).ends[0], *front, backlog=512)
        self.listeners[front] = asyncio.run_coroutine_threadsafe(listening, self.loop).result()

    def refuse(self, front, back, server):
        """Refuses connections, as does a host without that process, or a firewall that rejects. Returns the cure."""
        self.loop.call_soon_threadsafe(self.listeners.pop(front).close)
        self.reset(lambda *ends: server in ends and not any(end.startswith("etcd") for end in ends))
        return lambda: self.forward(front, back, server)

    def close(self):
        for listener in self.listeners.values():
            self.loop.call_soon_threadsafe(listener.close)
        self.reset(lambda *_: True)
        asyncio.run_coroutine_threadsafe(self.relays.ended(), self.loop).result()
        asyncio.run_coroutine_threadsafe(asyncio.sleep(0.1), self.loop).result()  # Sockets close a turn later.
        self.loop.call_soon_threadsafe(self.loop.stop)
        self.thread.join()
        self.loop.close()

    def for_each_connection(self, action):
        self.loop.call_soon_threadsafe(lambda: [action(connection) for connection in list(self.connections)])

    def holds(self, direction):
        return any(matches(*direction) for matches in self.blocks)

    def meddles_with(self, direction):
        return self.holds(direction) or any(tap.sees(direction) for tap in self.taps)

    def block(self, matches):
        """Holds the bytes for which matches(sender, receiver), from now on. Returns the cure."""

        def unblock():
            self.loop.call_soon_threadsafe(self.blocks.remove, matches)
            self.for_each_connection(lambda connection: [end.pass_on() for end in connection.ends])

        self.blocks.append(matches)
        self.relays.recall(lambda end: matches(*end.direction))
        return unblock

    def tap(self, action, node=None):
        """Shows each chunk, or each from or to one node, to an action before it is passed on. Returns what ends that."""
        self.taps.append(tap := Tap(action, node))
        self.relays.recall(lambda end: tap.sees(end.direction))
        return lambda: self.loop.call_soon_threadsafe(self.taps.remove, tap)

    def reset(self, matches):
        self.for_each_connection(lambda c: (matches(*c.nodes) or matches(*reversed(c.nodes))) and c.reset())
