"""The record: everything asked, answered and done to the cluster, one JSON object a line, in one order.

A request is written before it is sent and an answer after it has come; a condition's start is written once it holds
and its end before it is lifted. So whatever lies inside a condition in the record lay inside it in fact.
"""

import contextlib
import json
import threading
import time


class Broken(Exception):
    """A promise that was seen to break while the run went on, such as by a job that hangs."""

    def __init__(self, promise, message):
        super().__init__(message)
        self.promise = promise


class Record:
    def __init__(self, path):
        self.file = open(path, "w", buffering=1)
        self.lock = threading.Lock()

    def write(self, event, **details):
        with self.lock:
            self.file.write(json.dumps({"time": round(time.time(), 3), "event": event, **details}) + "\n")

    @contextlib.contextmanager
    def condition(self, name):
        self.write("begin", condition=name)
        try:
            yield
        finally:
            self.write("end", condition=name)


def read(path):
    with open(path) as file:
        yield from map(json.loads, file)
