import os
import re
import sys
import time

from cluster import *


def play(how, event, wanted, reserve):
    c = Cluster([(h, "256MiB") for h in "abcd"], "--keep-free", "0")
    go = c.dir + "/go"
    p = os.environ["B"] + "/p"
    script = f'"$0" {wanted} > /dev/null; echo ready; until [ -e "$1" ]; do sleep 0.1; done; "$0" {wanted}; exit $?'
    j = c.job(
        *(["sh", "-c", script, p, go] if how == "second step" else [p, wanted, go]),
        budget="96MiB",
        options=["--reserve", f"{reserve}MiB"] * bool(reserve),
    )
    wait_for(j, "ready", 30)
    time.sleep(1)
    if "ready" not in text(j):
        print(text(j))
        sys.exit(2)
    if event == "drained" and subprocess.run(["farside", "drain", c.address(0)], env=c.env, capture_output=True, check=False).returncode:
        event = "not drained"
    if event == "killed":
        c.l[0].kill()
        c.l[0].wait()
    time.sleep(4)
    open(go, "w").close()
    j.wait(60)
    c.stop()
    got = int(re.search(r"got=(\d+)", text(j))[1])
    print(f"{how:13} | a lender is {event:10} | got {got} of {wanted} MiB, with {reserve} reserved", flush=True)
    return got == wanted


CASES = ("killed", 296, 304), ("drained", 328, 0)
if not (play("second step", "left alone", 328, 0) and all(play("first process", *case) for case in CASES)):
    sys.exit(2)
sys.exit(0 if all(play("second step", *case) for case in CASES) else 10)
