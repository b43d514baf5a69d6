"""Has threads without Python frames sweep a table, beside older and newer threads that only wait, until it is ended."""

import concurrent.futures
import ctypes
import threading
import time

libc = ctypes.CDLL(None)
table = b"x" * (192 << 20)


def sweep():
    thread = ctypes.c_ulong()
    while True:
        libc.pthread_create(ctypes.byref(thread), None, libc.strlen, table)
        libc.pthread_join(thread, None)  # the line to blame


threading.Thread(target=sweep).start()
idle_pool = concurrent.futures.ThreadPoolExecutor(1)
idle_pool.submit(int)
threading.Thread(target=time.sleep, args=[3600]).start()
threading.Thread(target=lambda: time.sleep(3600)).start()
time.sleep(3600)
