"""Has the command in its arguments run a job on a terminal of its own, and types Ctrl-C once."""

import os
import pty
import sys

JOB = """
import signal, sys
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGINT])
print("ready", flush=True)
signal.sigwait([signal.SIGINT])
count = 1
while signal.sigtimedwait([signal.SIGINT], 4):
    count += 1
print("interrupted", count, "times")
sys.exit(7)
"""

pid, terminal = pty.fork()
if not pid:
    os.execvp(sys.argv[1], [*sys.argv[1:], sys.executable, "-c", JOB])
lines = os.fdopen(terminal)
try:
    for line in lines:
        print(line, end="")
        if "ready" in line:
            os.write(terminal, b"\x03")
except OSError:
    pass
print("status", os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]))
