//! The socket options that both ends of a connection use.

use std::io;
use std::sync::OnceLock;

use socket2::SockRef;

/// Enough for a few whole lines to wait in the socket, so that neither end has to attend to the other.
const BUFFER_BYTES: usize = 4 << 20;

/// Prepares a socket, best before it connects or listens. Accepted sockets inherit their listener's options.
pub fn tune(socket: SockRef<'_>) -> io::Result<()> {
    static MAY_GROW: OnceLock<[bool; 2]> = OnceLock::new();

    socket.set_tcp_nodelay(true)?;
    // BBR paces with timers, which costs a burst more than it saves. Where reno is not allowed the default serves.
    let _ = socket.set_tcp_congestion(b"reno");
    // Asking for a size turns the kernel's own tuning off, so ask only if the whole size will be granted.
    let [receive, send] = *MAY_GROW.get_or_init(|| ["rmem_max", "wmem_max"].map(allows_large_buffers));
    if receive {
        socket.set_recv_buffer_size(BUFFER_BYTES)?;
    }
    if send {
        socket.set_send_buffer_size(BUFFER_BYTES)?;
    }
    Ok(())
}

fn allows_large_buffers(limit: &str) -> bool {
    let text = std::fs::read_to_string(format!("/proc/sys/net/core/{limit}")).unwrap_or_default();
    text.trim().parse().is_ok_and(|bytes: usize| bytes >= BUFFER_BYTES)
}
