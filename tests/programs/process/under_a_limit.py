"""Has a large heap in its first process, a forked child, a worker and a step, and checks that each is far and right."""

import ctypes
import os
import subprocess
import sys


def fill(name):
    block, words = bytearray(b"x") * (150 << 20), [str(number) for number in range(500_000)]
    assert ctypes.addressof(ctypes.c_char.from_buffer(block)) >> 44 == 4, f"the {name} is local"
    assert block.count(b"x") == len(block) and sum(map(int, words)) == 499_999 * 250_000
    print(name, flush=True)
    return block


if sys.argv[1:]:
    fill("step")
    sys.exit()
inherited = fill("first")
if not os.fork():
    assert inherited.count(b"x") == len(inherited)
    print("child", flush=True)
    fill("worker")
    os._exit(0)
assert os.wait()[1] == 0
subprocess.run([sys.executable, __file__, "step"], check=True)
