"""A launcher starts a step of 300 MiB in the background, and waits for it or not."""

import os
import re
import subprocess
import sys

os.environ["STEP"] = "import time; a = b'x' * (60 << 20); open('begun', 'w'); time.sleep(4); b = b'x' * (240 << 20); print(len(b))"


def reservation(last):
    script = f'rm -f begun; python3 -c "$STEP" & until [ -e begun ]; do sleep .1; done; sleep 2; {last}'
    command = ["farside", "rehearse", "--local-memory", "96MiB", "--", "bash", "-c", script]
    said = subprocess.run(command, cwd=os.environ["B"], capture_output=True, text=True, check=True).stdout
    print(last + ":", *[line for line in said.splitlines() if re.search("All local|--reserve|never used", line)], flush=True)
    return int((re.search(r"--reserve (\d+)MiB", said) or [0, 0])[1])


assert reservation("wait") >= 300
sys.exit(3 if reservation("exit") < 300 else 0)
