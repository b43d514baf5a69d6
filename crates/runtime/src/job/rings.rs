//! What a forked child has opened before it has a cache, and through which the kernel may use any of its memory later: the rings of
//! io_uring, and vhost's devices. The child may have inherited them, or made them by a bare instruction, so the kernel is asked.

use std::ffi::c_int;

use farside_cache::Cache;
use farside_gate::{Call, bypass};
use rustix::fs::{Dir, Mode, OFlags};

// From <linux/io_uring.h>.
/// A ring that the runtime has restricted does not allow this, and is known by that.
pub(crate) const REGISTER_RESTRICTIONS: u8 = 11;
const USE_REGISTERED_RING: usize = 1 << 31;
/// A thread can have this many rings without a descriptor.
const REGISTERED_RINGS: usize = 16;

/// # Safety
/// The argument is what that request expects.
pub(crate) unsafe fn register(ring: usize, what: usize, argument: usize, count: usize) -> Result<(), c_int> {
    // SAFETY: passed on to the caller.
    unsafe { bypass(&Call::new(libc::SYS_io_uring_register, &[ring, what, argument, count])) }.map(drop)
}

/// Whether a ring would run `IORING_OP_MADVISE`. `None` if this thread can submit nothing to it, or it is no ring.
fn can_discard(ring: usize, flags: usize) -> Option<bool> {
    const BAD_ADDRESS: usize = 1;
    // SAFETY: the request fails, at the latest when it reads the list.
    match unsafe { register(ring, usize::from(REGISTER_RESTRICTIONS) | flags, BAD_ADDRESS, 1) } {
        // The second of each is for a ring that is not enabled yet.
        Err(libc::EACCES | libc::EBUSY) => Some(false),
        Err(libc::EBADFD | libc::EFAULT) => Some(true),
        _ => None,
    }
}

/// Tells a new worker's cache of them. `Ok(false)` if a ring could drop that cache's pages behind its back.
///
/// It takes one of the program's descriptors meanwhile. `may_guess` says that no filter kills at a call on a ring.
pub(super) fn tell(cache: &Cache, may_guess: bool) -> rustix::io::Result<bool> {
    let registered = (0..REGISTERED_RINGS).filter(|_| may_guess);
    let mut rings: Vec<_> = registered.filter_map(|ring| can_discard(ring, USE_REGISTERED_RING)).collect();
    // The standard library would list them by `opendir`, which calls the program's `malloc`.
    let mut folder = Dir::new(rustix::fs::open(c"/proc/self/fd", OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?)?;
    while let Some(entry) = folder.read().transpose()? {
        let Ok(number) = entry.file_name().to_string_lossy().parse() else { continue };
        match rustix::fs::readlinkat(folder.fd()?, entry.file_name(), Vec::new()).unwrap_or_default().as_bytes() {
            b"anon_inode:[io_uring]" => rings.extend(can_discard(number, 0)),
            name if name.starts_with(b"/dev/vhost") => cache.lines.expect_devices(),
            _ => {}
        }
    }
    if !rings.is_empty() {
        cache.lines.expect_references();
    }
    Ok(!rings.contains(&true))
}
