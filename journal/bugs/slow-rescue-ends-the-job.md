# A job ended if its children's snapshot took over two minutes to become local

**Found by** a test from outside: a parent rewrote 256 MiB beside a forked child, in a full cluster, over a link of 12 Mbit/s.

**How it showed.** The job ended with status 78 when most of the snapshot had come.

**Cause.** The parent waited a fixed 120 s for the guardian, and took the end of that for a refusal. An exit in a container had the same limit.

**Fix.** The limit is gone. The guardian sees the bytes, and already gave up when they stood still. The parent stops waiting if the guardian hangs up.

**Test.** `a_snapshot_may_take_minutes_to_become_local`. It cannot be shorter than the old limit, so only the soak runs it.

**Cost.** A guardian that is stopped in the middle of a rescue holds the parent's write until it is continued, as it holds the children's faults. It still reads one line at a time.
