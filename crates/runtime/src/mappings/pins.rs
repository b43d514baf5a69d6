//! Finds out by a fork whether the kernel has pinned a page, where `mbind` is forbidden.
//!
//! Anonymous memory shows a pin by refusing to move, but the private pages of a file's mapping, such as a child's window, never move.
//! A fork asks the same question of each page: it copies a pinned one at once, and shares all others. `pagemap` shows which it has done.

use std::fs::File;
use std::ops::Range;
use std::os::fd::AsRawFd;

use farside_abi::{LINE_BYTES, PAGE_BYTES};
use farside_gate::{Call, bypass};
use farside_shelter::PerProcess;
use rustix_futex_sync::Mutex;

/// How many [`Pause`]s there are. It is locked for as long as a probe lives.
static PAUSES: PerProcess<Mutex<usize>> = PerProcess::empty();

/// This process has no probe while it lives. An exit or an `exec` would leave one to a process that does not expect it.
pub(crate) struct Pause(());

impl Pause {
    pub(crate) fn begin() -> Self {
        *PAUSES.lock() += 1;
        Self(())
    }
}

impl Drop for Pause {
    fn drop(&mut self) {
        let _section = farside_critical::Critical::begin();
        *PAUSES.lock() -= 1;
    }
}

/// False if that cannot be found out. The line is write-protected, so that it gets no new pin for writing, and nobody else may fork meanwhile.
pub(super) fn is_unpinned(line: &Range<usize>) -> bool {
    // SAFETY: the advice changes no byte.
    let advise = |advice: i32| unsafe {
        bypass(&Call::new(libc::SYS_madvise, &[line.start, line.len(), advice.cast_unsigned() as usize])).is_ok()
    };
    let pauses = PAUSES.lock();
    // A filter of the program's own might kill at a fork. The descriptor thread's child holds none of the program's files.
    *pauses == 0 && !crate::job::are_workers_forbidden() && advise(libc::MADV_DOFORK) && {
        farside_shelter::privately(|| is_shared_with_a_probe(line.start)) & advise(libc::MADV_DONTFORK)
    }
}

fn is_shared_with_a_probe(line: usize) -> bool {
    const EXCLUSIVE: u64 = 1 << 56;
    const FILE: u64 = 1 << 61;
    let Ok(page_map) = File::open("/proc/self/pagemap") else { return false };
    let (mut entries, mut status) = ([EXCLUSIVE; LINE_BYTES / PAGE_BYTES], 0);
    // SAFETY: the calls below write only to those two. With no flags, `clone` is a fork whose child sends no signal, and which `wait` ignores.
    let call = |number, arguments: &[usize]| unsafe { bypass(&Call::new(number, arguments)) };
    let Ok(probe) = call(libc::SYS_clone, &[]) else { return false };
    if probe == 0 {
        let (file, offset) = (page_map.as_raw_fd().cast_unsigned() as usize, line / PAGE_BYTES * size_of::<u64>());
        let _ = call(libc::SYS_pread64, &[file, (&raw mut entries).expose_provenance(), size_of_val(&entries), offset]);
        let has_pins = entries.iter().any(|entry| entry & (EXCLUSIVE | FILE) == EXCLUSIVE);
        loop {
            let _ = call(libc::SYS_exit_group, &[has_pins.into()]);
        }
    }
    let options = (libc::__WALL | libc::WUNTRACED).cast_unsigned() as usize;
    loop {
        match call(libc::SYS_wait4, &[probe, (&raw mut status).expose_provenance(), options]) {
            // Whoever has stopped the whole group may continue only the processes that it knows.
            Ok(_) if libc::WIFSTOPPED(status) => _ = call(libc::SYS_tgkill, &[probe, probe, libc::SIGCONT as usize]),
            Err(libc::EINTR) => {}
            result => return result.is_ok() && status == 0,
        }
    }
}
