//! A proxy that stands in for the C library's `connect`, as one that is preloaded does.

use std::net::TcpListener;
use std::sync::atomic::{AtomicUsize, Ordering};

use farside_transport::tcp;

static CALLS_SEEN: AtomicUsize = AtomicUsize::new(0);

#[unsafe(no_mangle)]
unsafe extern "C" fn connect(
    socket: libc::c_int,
    address: *const libc::sockaddr,
    bytes: libc::socklen_t,
) -> libc::c_int {
    CALLS_SEEN.fetch_add(1, Ordering::Relaxed);
    // SAFETY: the caller passes an address of so many bytes.
    let result = unsafe { libc::syscall(libc::SYS_connect, socket, address, bytes) };
    libc::c_int::try_from(result).unwrap()
}

#[test]
fn a_call_passes_through_the_c_library() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let socket = tcp::open(address).unwrap();

    tcp::connect(&socket, address).unwrap();

    assert_eq!(CALLS_SEEN.load(Ordering::Relaxed), 1);
    listener.accept().unwrap();
}
