"""Stops a job again and again, so that replies pile up. Prints the highest sum of its peak size, page tables and socket buffers, in MiB."""

import ctypes
import os
import re
import signal
import socket
import struct
import subprocess
import sys
import time
from pathlib import Path

PIDFD_GETFD, SO_MEMINFO = 438, 55


def socket_bytes(pid):
    process, total = os.pidfd_open(pid), 0
    for number in os.listdir(f"/proc/{pid}/fd"):
        if (copy := ctypes.CDLL(None).syscall(PIDFD_GETFD, process, int(number), 0)) < 0:
            continue
        try:
            with socket.socket(fileno=copy) as one:
                received, *_, unsent = struct.unpack("6I", one.getsockopt(socket.SOL_SOCKET, SO_MEMINFO, 24))
                total += received + unsent
        except OSError:
            os.close(copy)
    os.close(process)
    return total


def measure(job):
    for which in [signal.SIGCONT, signal.SIGSTOP]:
        job.send_signal(which)
        time.sleep(0.03)
    kib = re.findall(r"^Vm(?:HWM|PTE):\s*(\d+)", Path(f"/proc/{job.pid}/status").read_text(), re.M)
    return (sum(map(int, kib)) << 10) + socket_bytes(job.pid)


job = subprocess.Popen(sys.argv[1:], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
try:
    assert job.stdout.readline()
    print(max(measure(job) for _ in range(100)) >> 20)
finally:
    job.kill()
