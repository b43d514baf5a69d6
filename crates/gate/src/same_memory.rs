//! Finds out whether another process runs in a job's memory, as the child of a `vfork` does.
//!
//! `kcmp` says so, but containers often forbid it. So each job also has a *mark*: a shared mapping, at a fixed address, that no
//! fork inherits. `/proc` shows its inode, which no other memory can have. Both ways need the right to inspect the processes.
//! Without that, all that is public is the peak of their sizes, which anybody could imitate.

use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::ptr;

use farside_abi::{FAR_RANGE, LINE_BYTES, PAGE_BYTES};
use farside_shelter::proc::Mapping;
use rustix::mm::{Advice, MapFlags, ProtFlags};

const MARK: usize = FAR_RANGE.end + LINE_BYTES + PAGE_BYTES;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Sameness {
    Same,
    Likely,
    Different,
}

/// Gives the calling job its mark.
pub(crate) fn mark() -> io::Result<()> {
    let (address, flags) = (ptr::without_provenance_mut(MARK), MapFlags::SHARED | MapFlags::FIXED);
    // SAFETY: the job has found its addresses free, so the page replaces at most an earlier mark. It is never used.
    unsafe {
        let page = rustix::mm::mmap_anonymous(address, PAGE_BYTES, ProtFlags::empty(), flags)?;
        Ok(rustix::mm::madvise(page, PAGE_BYTES, Advice::LinuxDontFork)?)
    }
}

/// Compares the memory of a job's thread with that of another thread.
pub(crate) fn compare(job: i32, other: i32) -> Sameness {
    let by_marks = || mark_of(other)?.map_or(Ok(false), |mark| Ok::<_, io::Error>(mark_of(job)? == Some(mark)));
    match by_kernel(job, other).map_or_else(by_marks, Ok) {
        Ok(true) => Sameness::Same,
        Err(_) if have_one_peak(job, other) => Sameness::Likely,
        _ => Sameness::Different,
    }
}

/// Whether two threads have one memory, if `kcmp` says.
pub(crate) fn by_kernel(one: i32, other: i32) -> Option<bool> {
    const KCMP_VM: usize = 1;
    // SAFETY: the call only compares.
    let order = unsafe { libc::syscall(libc::SYS_kcmp, one, other, KCMP_VM, 0_usize, 0_usize) };
    (order >= 0).then_some(order == 0)
}

/// The device and inode of a thread's mark, if it has one.
fn mark_of(thread: i32) -> io::Result<Option<(String, u64)>> {
    let range = format!("{MARK:x}-{:x}", MARK + PAGE_BYTES);
    // Most have none, and their maps may be long.
    if let Err(error) = std::fs::read_link(format!("/proc/{thread}/map_files/{range}")) {
        let has_none = error.kind() == io::ErrorKind::NotFound && std::fs::exists(format!("/proc/{thread}"))?;
        return if has_none { Ok(None) } else { Err(error) };
    }
    for line in BufReader::new(File::open(format!("/proc/{thread}/maps"))?).split(b'\n') {
        if let Some(mark) = Mapping::parse(&line?).filter(|it| it.addresses == (MARK..MARK + PAGE_BYTES)) {
            return Ok(mark.file.map(|(device, inode)| (device.into(), inode)));
        }
    }
    Ok(None)
}

/// A peak never falls, so this holds for one memory however it changes meanwhile. It also holds if `/proc` hides both.
fn have_one_peak(job: i32, other: i32) -> bool {
    let peak_kib = |thread: i32| {
        let status = std::fs::read(format!("/proc/{thread}/status")).ok()?;
        let status = String::from_utf8_lossy(&status);
        let peak = status.lines().find_map(|line| line.strip_prefix("VmPeak:"))?;
        peak.trim_end_matches("kB").trim().parse::<u64>().ok()
    };
    [job, other, job].map(peak_kib).is_sorted()
}
