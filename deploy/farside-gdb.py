"""Keeps gdb from reading far memory as zeros in a core that holds none of it.

A job normally unmaps the far pages that it lacks before it dumps core. If the kernel kills it without running a handler,
the core has one empty segment for all of far memory, and gdb would show zeros there. The Debian package has gdb load this
file by itself; elsewhere, use `gdb -x farside-gdb.py PROGRAM CORE`.
"""

import gdb

FAR_START, FAR_END = 1 << 44, 2 << 44


def hide_far_memory_if_empty(_event=None):
    inferior = gdb.selected_inferior()
    if inferior.connection is None or inferior.connection.type != "core":
        return
    try:
        # No heap reaches the end of the range, so only the empty segment can cover it.
        inferior.read_memory(FAR_END - 1, 1)
    except gdb.MemoryError:
        return
    gdb.execute("set mem inaccessible-by-default off")
    gdb.execute(f"mem {FAR_START:#x} {FAR_END:#x} wo")
    print("farside: this core holds no far memory, so the heap cannot be read.")


hide_far_memory_if_empty()
