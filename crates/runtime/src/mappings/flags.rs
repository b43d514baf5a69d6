//! What the flags of `mmap` mean for a large mapping. `docs/reference/limits/memory.md` has the table.

use std::ffi::c_int;
use std::os::fd::BorrowedFd;

use farside_gate::Call;
use libc::{MAP_32BIT, MAP_ANONYMOUS, MAP_FIXED, MAP_FIXED_NOREPLACE, MAP_GROWSDOWN, MAP_HUGETLB, MAP_STACK};
use libc::{PROT_EXEC, PROT_READ, PROT_WRITE};
use rustix::fs::{FileType, makedev};

use super::far::refuse;
use crate::job::{JOB, local_ranges};

/// `mmap` ignores any other bit.
pub(super) const RIGHTS: c_int = PROT_READ | PROT_WRITE | PROT_EXEC;

/// Whether an `mmap` asks for private memory that starts as zeros.
pub(crate) fn is_anonymous(call: &Call) -> bool {
    let is_dev_zero = || {
        // SAFETY: the kernel checks its number.
        rustix::fs::fstat(unsafe { BorrowedFd::borrow_raw(call.int(4)) })
            .is_ok_and(|it| FileType::from_raw_mode(it.st_mode).is_char_device() && it.st_rdev == makedev(1, 5))
    };
    call.int(3) & libc::MAP_TYPE == libc::MAP_PRIVATE
        && (call.int(3) & MAP_ANONYMOUS != 0 || call.int(4) >= 0 && is_dev_zero())
}

/// Whether far memory can stand in for it. The flags that are not named in this file concern only speed, or nothing.
pub(super) fn is_ordinary(call: &Call) -> bool {
    call.int(3) & (MAP_GROWSDOWN | MAP_HUGETLB) == 0 && is_anonymous(call)
}

/// Whether it may also lie anywhere, and is no stack.
pub(crate) fn may_be_far(call: &Call) -> bool {
    call.int(3) & (MAP_FIXED | MAP_FIXED_NOREPLACE | MAP_32BIT | MAP_STACK) == 0 && is_ordinary(call)
}

pub(super) fn is_locked(call: &Call) -> bool {
    call.int(3) & libc::MAP_LOCKED != 0 && call.int(2) & RIGHTS != 0
}

/// Whether it asks for low addresses that the program means to write.
pub(crate) fn is_low_and_counted(call: &Call) -> bool {
    call.int(3) & (MAP_32BIT | MAP_FIXED | libc::MAP_NORESERVE) == MAP_32BIT && call.int(2) & PROT_WRITE != 0
}

/// Refuses low addresses that could only take the job over its budget, unless the program says that it may not use them.
pub(crate) fn admit_local(call: &Call) -> Result<(), c_int> {
    let low = 1 << 30..2 << 30;
    if !is_low_and_counted(call) {
        return Ok(());
    }
    let taken_bytes: usize = local_ranges::all().iter().filter(|it| low.contains(&it.start)).map(|it| it.len()).sum();
    if JOB.get().is_some_and(|job| taken_bytes.saturating_add(call.arguments[1]) > job.highest_budget_bytes()) {
        let why = "such memory is local, and this much does not fit in --local-memory";
        return Err(refuse("an mmap with MAP_32BIT", why, libc::ENOMEM));
    }
    Ok(())
}
