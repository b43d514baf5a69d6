"""A script is cancelled during a step. That step has a `farside run` of its own, as from the days before the script had one."""

import subprocess
import sys
import time

from cluster import Cluster, text, wait_for

cluster = Cluster([(host, "96MiB") for host in "abc"])


def survives(prefix, command):
    job = cluster.job("bash", "-c", f"{prefix} sh -c 'echo begun; sleep 6; echo published'; true", options=["--name", "nightly"])
    wait_for(job, "begun")
    subprocess.run(["farside", *command.split()], env=cluster.env, check=True)
    time.sleep(8)
    print(f"prefix {prefix!r}, {command!r}:", text(job).splitlines(), flush=True)
    return "published" in text(job)


COMMANDS = "cancel nightly", "run --local-memory 64MiB --replaces nightly true"
assert not survives("", COMMANDS[0])
sys.exit(3 if sum(survives("farside run --local-memory 64MiB --", it) for it in COMMANDS) else 0)
