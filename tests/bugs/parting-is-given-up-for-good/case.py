"""case.py TRIGGER: a job starts while another fills the small rack, and is then left alone. Prints the MiB that stay in one rack."""

import os
import signal
import subprocess
import sys
import time

from cluster import Cluster, text, wait_for


class Racks(Cluster):
    def lender(s, i):
        s.extra = ["--tls", "--keep-free", "0", "--rack", "bbaaaaaaaaa"[i]]
        return super().lender(i)


def start(arrays, *options):
    options = ["--unreachable-timeout", "5s", *options]
    job = c.job(os.environ["B"] + "/fill", 8, arrays, budget="48MiB", options=options, stdin=subprocess.PIPE)
    wait_for(job, "round 0")
    assert text(job) == "round 0 sync 0\n", text(job)
    return job


trigger = sys.argv[1]
c = Racks([(f"h{i}", "96MiB") for i in range(11)])
if trigger == "drained":
    subprocess.run(["farside", "drain", c.address(10)], env=c.env, stdout=sys.stderr, check=True)
first = start(11) if trigger == "suspended" else start(20, "--reserve", "170MiB")
if trigger == "suspended":
    first.send_signal(signal.SIGSTOP)
    time.sleep(4)
second = start(17)
assert c.status()["same_rack_bytes"] > 0
time.sleep(60 if trigger in ("reserved", "suspended") else 1)
first.send_signal(signal.SIGCONT)
first.stdin.close()
first.wait(30)
c.until(lambda st: st["same_rack_bytes"] == 0, 60)
joined = c.status()["same_rack_bytes"] >> 20
print(f"{trigger}: {joined} MiB lie in one rack. The small rack's two lenders of 96 MiB hold {c.used()[:2]}", file=sys.stderr)
if joined:
    for lender in c.l[2:]:
        lender.kill()
    second.stdin.write(b"\n")
    second.stdin.flush()
    wait_for(second, "round 1", 20)
    print(f"After the large rack's loss its status is {second.poll()}: {text(second).splitlines()[-1]}", file=sys.stderr)
print(joined)
