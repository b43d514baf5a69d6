//! The shared library that every Farside program links.

/// See `farside.h`.
#[unsafe(no_mangle)]
pub extern "C" fn farside_sync() -> libc::c_int {
    0
}
