"""Runs a command on a terminal of its own, and types Ctrl-C once when it is ready."""

import os
import pty
import select
import sys
import time

pid, terminal = pty.fork()
if not pid:
    os.execvp(sys.argv[1], sys.argv[1:])
output, end, typed = b"", time.time() + 50, False
while time.time() < end:
    if select.select([terminal], [], [], 0.2)[0]:
        try:
            output += os.read(terminal, 4096)
        except OSError:
            break
    if b"ready" in output and not typed:
        time.sleep(0.3)
        typed = os.write(terminal, b"\x03")
else:
    os.killpg(pid, 9)
print(output[output.find(b"ready") :].decode().replace("\r", ""), "status", os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]))
