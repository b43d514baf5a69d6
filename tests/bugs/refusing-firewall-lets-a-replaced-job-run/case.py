"""A job and two of its four witnesses are behind a firewall that answers with resets. Its rerun is outside.

This script's network namespace is the outside, and it makes one for the inside.
"""

import os
import subprocess
import sys
import time
from typing import Any

from cluster import Cluster, text, wait_for

OUTSIDE, INSIDE = "10.9.0.1", "10.9.0.2"
FIREWALL = f"""
table ip wall {{
    chain arriving {{ type filter hook input priority 0; tcp flags rst accept; ip saddr {INSIDE} reject with tcp reset; }}
    chain leaving {{ type filter hook output priority 0; tcp flags rst accept; ip daddr {INSIDE} reject with tcp reset; }}
}}
"""
# The lenders lose a job's connections within three minutes.
PATIENCE_S = 240

keeper = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
assert keeper.stdout and keeper.stdout.readline()
ENTER = ["nsenter", f"--net=/proc/{keeper.pid}/ns/net"]
subprocess.run(["ip", "link", "add", "wire", "type", "veth", "peer", "name", "wire", "netns", str(keeper.pid)], check=True)
for prefix, address in ([], OUTSIDE), (ENTER, INSIDE):
    commands = f"link set lo up\naddress add {address}/24 dev wire\nlink set wire up\n"
    subprocess.run([*prefix, "ip", "-batch", "-"], input=commands, text=True, check=True)


class DividedCluster(Cluster):
    def address(s, i: int) -> str:
        return f"{OUTSIDE if i < 2 else INSIDE}:{7400 + i}"

    def spawn(s, cmd: list[str], log: str, **k: Any) -> Any:
        is_inside = any(word.startswith(INSIDE) or word == "cat" for word in cmd)
        return super().spawn([*ENTER, *cmd] if is_inside else cmd, log, **k)


cluster = DividedCluster([(host, "64MiB") for host in "abcd"], ip=OUTSIDE)
old = cluster.job("cat", options=["--name=nightly"], stdin=subprocess.PIPE)
os.write(old.stdin.fileno(), b"ready\n")
wait_for(old, "ready")
assert "ready" in text(old), text(old)

subprocess.run(["nft", "--file", "-"], input=FIREWALL, text=True, check=True)
# As on another machine, it cannot kill the old job's processes.
container = ["unshare", "--pid", "--fork", "--kill-child", "--mount-proc"]
rerun = cluster.spawn([*container, "farside", "run", "--local-memory=64MiB", "--replaces=nightly", "echo", "published"], "rerun.log")
wait_for(rerun, "published", PATIENCE_S)
if "published" not in text(rerun):
    assert rerun.poll() is None, text(rerun)
    sys.exit(0)
time.sleep(15)
if old.poll() is None:
    os.write(old.stdin.fileno(), b"published\n")
    wait_for(old, "published", 15)
sys.exit(3 if "published" in text(old) else 0)
