"""Has threads without Python frames sweep a table for one that runs, beside an older one that waits on a lock."""

import ctypes
import queue
import threading

libc = ctypes.CDLL(None)
table = b"x" * (192 << 20)


def sweep():
    thread = ctypes.c_ulong()
    while True:
        libc.pthread_create(ctypes.byref(thread), None, libc.strlen, table)
        all(iter(lambda: libc.pthread_tryjoin_np(thread, None), 0))  # the line to blame


threading.Thread(target=sweep).start()
queue.SimpleQueue().get()
