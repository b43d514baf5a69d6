"""Idle jobs fill two thirds of 30 lenders. One lender after another is killed, and replaced once its copies have been made again."""

import subprocess
import sys
import time

from cluster import Cluster, text, wait_for

LENDERS, RATE, PARTNERS, KILLS = 30, 16, 8, int(sys.argv[2])
c = Cluster([(f"h{i}", "256MiB") for i in range(LENDERS)], "--bandwidth", f"{RATE}MiB/s")
jobs = [c.job(sys.argv[1], 256, budget="48MiB", stdin=subprocess.PIPE) for _ in range(10)]
for job in jobs:
    wait_for(job, "filled", 120)
if not all("filled" in text(job) for job in jobs):
    sys.exit(2)


def figures():
    return {l["address"]: l for l in c.status()["lenders"] if l["up"]}


def settle():
    last = None
    while last != (last := sum(l["written_bytes"] for l in figures().values())):
        time.sleep(1)


ratios = []
for victim in range(LENDERS):
    settle()
    before = figures()
    lost = before[c.address(victim)]["used_bytes"] >> 20
    if lost < 130:
        continue
    marks = [len(text(job)) for job in jobs]
    c.l[victim].kill()
    began = time.time()
    time.sleep(0.5)
    news = lambda marks=marks: [text(job)[mark:] for job, mark in zip(jobs, marks)]
    while any("lost lender" in new and "repaired" not in new for new in news()):
        if time.time() > began + 60:
            sys.exit(2)
        time.sleep(0.05)
    took, after = time.time() - began, figures()
    moved = lambda key, before=before, after=after: sorted(
        (m for a in after if (m := (after[a][key] - before[a][key]) >> 20)), reverse=True
    )
    sources, targets = moved("served_bytes"), moved("written_bytes")
    even = sum(sources) / PARTNERS / RATE
    print(
        f"{lost} MiB lost; repaired in {took:.1f} s. Sources {sources}, targets {targets}\n"
        f"  the busiest source needs {sources[0] / RATE:.1f} s, the busiest target {targets[0] / RATE:.1f}; eight even partners would need {even:.1f}",
        flush=True,
    )
    ratios.append(took / even)
    if len(ratios) == KILLS:
        break
    c.l[victim] = c.lender(victim)
    c.until(lambda st: sum(l["up"] for l in st["lenders"]) == LENDERS)
print("against eight even partners:", ", ".join(f"{ratio:.1f}x" for ratio in ratios))
sys.exit(7 if sorted(ratios)[len(ratios) // 2] > 2 else 0)
