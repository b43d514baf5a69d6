# A dead machine's connection outlasted keepalive

**Status:** mended.

- **Found by:** reading tcp(7) beside the code, and a trial from outside.
- **How it showed:** a job's machine vanished. Seventeen of its connections ended within 182 s, and one was still there at 465 s. A job counts as connected for that long, so its grace does not begin.
- **Cause:** keepalive probes only an idle connection. One with unacknowledged data, or with data behind a closed window, waits for `tcp_retries2`.
- **Fix:** a worker asks the kernel how long ago each peer last sent data or an acknowledgement (`TCP_INFO`), and closes a connection after 150 s, as keepalive would.
  A stopped job's kernel answers keepalive every 60 s, and the probes of its closed window at least every 135 s.
- **Test:** `a_vanished_machines_connections_end…` in the lender's `by_hand` tests, which takes seven minutes and so is in the soak. A socket filter stands for the vanished machine. Seen to fail without the fix.
- **Cost:** one system call for each connection every 16 s. If a single probe of a long-closed window is lost, that connection is closed. Its job's idle ones stay, and it connects again when it wakes.
- **Not chosen:** `TCP_USER_TIMEOUT`, which by tcp(7) also ends a connection whose window stays closed, however well its peer answers. And a deadline for each connection, which saves most of those calls for one more field.
- **A wrong guess:** the first test let its client vanish once a reply had begun. On loopback the window had closed by then, so it showed only that case. The lender's added latency now leaves time for the other.
