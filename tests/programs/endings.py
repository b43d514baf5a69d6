"""usage: endings.py alone|print|fork|spawn|captured|orphan. Fills 150 MiB, waits for the file `go`, and reads it all."""

import multiprocessing
import os
import signal
import subprocess
import sys
import time


def work(_):
    data = bytearray(os.urandom(1 << 20)) * 150
    try:
        return count_later(data)
    finally:
        # Without lenders an allocation may be refused first. This reads the data all the same, and allocates nothing.
        assert b"not in the data" not in data


def count_later(data):
    open("ready", "w").close()
    while not os.path.exists("go"):
        time.sleep(0.02)
    parent = os.getpid()
    if sys.argv[1] == "orphan":
        if os.fork():
            os.wait()
        os.kill(parent, signal.SIGKILL)
        while os.getppid() == parent:
            time.sleep(0.02)
    if sys.argv[1] == "print":
        os.write(1, data)
    return data.count(data[:64])


if __name__ == "__main__":
    if sys.argv[1] in ("alone", "print", "orphan"):
        print(work(0))
    elif sys.argv[1] == "captured":
        print("total", subprocess.run([sys.executable, __file__, "alone"], capture_output=True, check=False).stdout)
    else:
        with multiprocessing.get_context(sys.argv[1]).Pool(2) as pool:
            print("total", *pool.map(work, [0]))
