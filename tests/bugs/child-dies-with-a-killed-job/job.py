"""Is killed, and its forked child reads the heap afterwards."""

import os
import signal
import time

table = [bytearray(b"x") * (1 << 20) for _ in range(100)]
job = os.getpid()
if os.fork() == 0:
    while os.getppid() == job:
        time.sleep(0.01)
    print(sum(block[5000] for block in table), flush=True)
    os._exit(0)
os.kill(job, signal.SIGKILL)
