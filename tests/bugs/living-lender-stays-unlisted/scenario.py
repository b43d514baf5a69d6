"""One slip of an operator's, taken back at once. 25 s later both healthy lenders must be in service."""

import subprocess
import sys
import time

from cluster import Cluster

case = sys.argv[1]
c = Cluster([("h0", "128MiB"), ("h1", "128MiB")])
print("==", case)


def farside(*words, **env):
    r = subprocess.run(["farside", *words], env=dict(c.env, **env), capture_output=True, text=True, timeout=40, check=False)
    print("$ farside", *words, "->", r.returncode, "\n" + r.stdout + r.stderr, end="")
    return r.returncode


if case == "secret":  # the shell has another cluster's secret, or last year's
    with open(c.dir + "/other", "w") as f:
        f.write("ab" * 32)
    subprocess.run(["chmod", "600", f.name], check=False)
    farside("drain", "--forget", c.address(0), FARSIDE_SECRET_FILE=f.name)
else:  # a new machine starts with a copy of h0's lender.env
    new = c.spawn(
        [
            "farside",
            "lend",
            "--capacity",
            "128MiB",
            "--host",
            "new",
            "--threads",
            "1",
            "--listen",
            c.address(9),
            "--advertise",
            c.address(0 if case == "advertise" else 9),
        ],
        "new.log",
    )
    time.sleep(3)
    new.terminate()
    new.wait(30)
    if case == "control" and farside("drain", "--forget", c.address(0)) == 0:
        sys.exit(2)
listed = c.until(lambda s: {l["host"] for l in s["lenders"] if l["up"]} == {"h0", "h1"}, 25)
if c.l[0].poll() is not None:
    sys.exit(2)
farside("status")
started = farside("run", "--local-memory", "64MiB", "--", "true") == 0
sys.exit(0 if listed and started else 10)
