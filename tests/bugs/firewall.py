"""A cluster that a firewall can divide. The importing script's network namespace is the outside, and this makes one for the inside."""

import subprocess
from typing import Any

from cluster import Cluster

OUTSIDE, INSIDE = "10.9.0.1", "10.9.0.2"
RULES = f"""
table ip wall {{
    chain arriving {{ type filter hook input priority 0; tcp flags rst accept; ip saddr {INSIDE} reject with tcp reset; }}
    chain leaving {{ type filter hook output priority 0; tcp flags rst accept; ip daddr {INSIDE} reject with tcp reset; }}
}}
"""
# The lenders lose a job's connections within three minutes.
PATIENCE_S = 240


class DividedCluster(Cluster):
    """Four lenders, of which the last ones are inside. So is a job whose program is `cat`."""

    def __init__(s, lenders_inside: int) -> None:
        s.keeper = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert s.keeper.stdout and s.keeper.stdout.readline()
        s.enter, s.lenders_outside = ["nsenter", f"--net=/proc/{s.keeper.pid}/ns/net"], 4 - lenders_inside
        subprocess.run(["ip", "link", "add", "wire", "type", "veth", "peer", "name", "wire", "netns", str(s.keeper.pid)], check=True)
        for prefix, address in ([], OUTSIDE), (s.enter, INSIDE):
            commands = f"link set lo up\naddress add {address}/24 dev wire\nlink set wire up\n"
            subprocess.run([*prefix, "ip", "-batch", "-"], input=commands, text=True, check=True)
        super().__init__([(host, "64MiB") for host in "abcd"], ip=OUTSIDE)

    def address(s, i: int) -> str:
        return f"{OUTSIDE if i < s.lenders_outside else INSIDE}:{7400 + i}"

    def spawn(s, cmd: list[str], log: str, **k: Any) -> Any:
        is_inside = any(word.startswith(INSIDE) or word == "cat" for word in cmd)
        return super().spawn([*s.enter, *cmd] if is_inside else cmd, log, **k)

    def divide(s) -> None:
        """The firewall answers with resets."""
        subprocess.run(["nft", "--file", "-"], input=RULES, text=True, check=True)

    def rerun_elsewhere(s, name: str) -> Any:
        """It prints "published". As on another machine, it cannot kill the old job's processes."""
        container = ["unshare", "--pid", "--fork", "--kill-child", "--mount-proc"]
        return s.spawn([*container, "farside", "run", "--local-memory=64MiB", f"--replaces={name}", "echo", "published"], "rerun.log")
