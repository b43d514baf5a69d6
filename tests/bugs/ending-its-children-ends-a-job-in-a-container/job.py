"""A job that cleans up as psutil's manual suggests: it asks its descendants to end, and kills those that stay."""

import subprocess
import time

import psutil

table = b"x" * (300 << 20)
subprocess.Popen(["sleep", "60"])
children = psutil.Process().children(recursive=True)
print(len(children), "descendants", flush=True)
for child in children:
    child.terminate()
for child in psutil.wait_procs(children, timeout=2)[1]:
    child.kill()
time.sleep(1)
print("total", table.count(b"x"))
