"""A worker replaces the table that it has inherited. Except in the control, its parent then rewrites its own, so nobody needs the old bytes."""

import subprocess
import sys

from cluster import Cluster, text, wait_for

TABLE_MIB = 256
PROGRAM = f"""
import os, sys
def fill(table):
    for start in range(0, len(table), 1 << 20):
        table[start : start + (1 << 20)] = os.urandom(1 << 20)
table = bytearray({TABLE_MIB} << 20)
fill(table)
reader, writer = os.pipe()
if os.fork() == 0:
    del table
    table = bytearray({TABLE_MIB} << 20)
    fill(table)
    os.write(writer, b".")
else:
    os.read(reader, 1)
    if sys.argv[1] == "rewritten":
        fill(table)
    print("filled", flush=True)
sys.stdin.read()
"""
cluster = Cluster([(host, "768MiB") for host in "abcd"])
job = cluster.job("python3", "-c", PROGRAM, sys.argv[1], budget="128MiB", stdin=subprocess.PIPE)
wait_for(job, "filled", 300)
assert "filled" in text(job), text(job)
# There are two tables, each with two copies.
is_small = cluster.until(lambda _: sum(cluster.used()) < 4 * TABLE_MIB * 1.2, 15)
print(sys.argv[1], sum(cluster.used()) // 2, "MiB for two tables of", TABLE_MIB)
job.communicate()
sys.exit(0 if is_small else 3)
