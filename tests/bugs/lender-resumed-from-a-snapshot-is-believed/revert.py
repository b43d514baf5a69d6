"""revert.py LENDERS old|fresh: one lender runs in a virtual machine, which crashes and is resumed from a live snapshot.

An old snapshot is from before the job's last writes. With more than two lenders the job is suspended while the machine is away."""

import re
import signal
import socket
import sys

from net import *

n, count, is_old, B = Net(), int(sys.argv[1]), sys.argv[2] == "old", os.environ["B"]
sh(
    f"cp {n.dir}/secret {B}/root/secret; cd {B}/root; find . | cpio --quiet -o -H newc > ../initrd; ip tuntap add vm mode tap; ip link set vm master sw up"
)


def boot(*more):
    return n.spawn(
        None,
        [
            "nice",
            "-n",
            "-15",
            "qemu-system-x86_64",
            "-accel",
            "tcg",
            "-cpu",
            "Westmere",
            "-m",
            512,
            "-nodefaults",
            "-display",
            "none",
            "-serial",
            "stdio",
            "-kernel",
            B + "/vmlinuz",
            "-initrd",
            B + "/initrd",
            "-append",
            "console=ttyS0 quiet panic=-1",
            "-no-reboot",
            "-monitor",
            "tcp:127.0.0.1:4444,server,nowait",
            "-netdev",
            "tap,id=n,ifname=vm,script=no,downscript=no",
            "-device",
            "virtio-net-pci,netdev=n,romfile=",
            "-device",
            "virtio-rng-pci",
            *more,
        ],
        "vm.log",
        stdin=subprocess.DEVNULL,
    )


def monitor(command):
    with socket.create_connection(("127.0.0.1", 4444)) as s:
        s.sendall(command.encode() + b"\n")
        out = b""
        while out.count(b"(qemu) ") < 2:
            out += s.recv(4096)
        return out.decode()


def snapshot():
    monitor("migrate_set_parameter downtime-limit 20")
    monitor(f'migrate -d "exec:cat > {B}/snapshot"')
    while "status: completed" not in monitor("info migrate"):
        time.sleep(0.01)
    monitor("cont")
    time.sleep(2)


def tell(line, answer):
    job.stdin.write(line.encode() + b"\n")
    job.stdin.flush()
    assert wait_for(job, answer, 150), text(job)


is_whole = lambda st: sum(l["up"] for l in st["lenders"]) == count and st["under_replicated_bytes"] == 0
vm = boot()
others = [n.lender(f"l{i}", "160MiB", "--threads", "1") for i in range(count - 1)]
assert n.until(lambda st: is_whole(st) or vm.poll() is not None, 150) and vm.poll() is None, text(vm)
job = n.job("j", B + "/heap", budget="56MiB", stdin=subprocess.PIPE)
tell("w 1", "sync 1 returned 0")
if is_old:
    snapshot()
tell("w 2", "sync 2 returned 0")
if not is_old:
    snapshot()
if count > 2:
    job.send_signal(signal.SIGSTOP)
vm.kill()
vm.wait()
time.sleep(5)
vm = boot("-incoming", f"exec:cat {B}/snapshot")
assert n.until(is_whole, 90), text(vm)
time.sleep(5)
job.send_signal(signal.SIGCONT)
time.sleep(3)
# Reads go to the quicker copy, which is seldom the emulated machine's. After a sync, any one lender may crash.
tell("s", "last sync returned 0")
others[0].kill()
tell("r", "read: ")
job.stdin.close()
print(text(job) + f"status {job.wait(30)}", file=sys.stderr)
print(re.search("read: (.*)", text(job))[1])
