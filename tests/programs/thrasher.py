"""Draws from a table that does not fit, on a second thread, until it is ended."""

import random
import threading

table = bytearray(b"x") * (192 << 20)


def draw():
    while True:
        random.choices(table, k=100_000)  # the line to blame


worker = threading.Thread(target=draw)
worker.start()
worker.join()
