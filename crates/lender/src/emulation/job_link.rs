//! Stands in for each job's own link to the network, which all lenders on one machine share through a mapped file.
//!
//! In a real cluster a job's network card is the narrowest place: all its lenders' replies arrive through it, and all its
//! writes leave through it. What lenders send to each other, relays and repairs, does not cross it.

use std::fs::File;
use std::io;
use std::path::PathBuf;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use farside_wire::JobId;
use rustix::mm::{MapFlags, ProtFlags, mmap};
use rustix::time::{ClockId, clock_gettime};

/// Jobs beyond this many in one file's life share links.
const MAX_JOBS: usize = 1 << 14;

/// A limit on each job's traffic with all the lenders that are given the same file.
#[derive(Clone, Debug)]
pub struct JobBandwidth {
    /// The most bytes a second, each way.
    pub bytes_per_s: u64,
    /// Where the lenders keep the state of the links. The first of them creates it.
    pub file: PathBuf,
}

/// One job's entry in the file. All zeros is a free one.
#[repr(C, align(64))]
struct Entry {
    job: AtomicU64,
    /// By [`Direction`], when the link will have carried all that it was given, in nanoseconds of the monotonic clock.
    free_at_ns: [AtomicU64; 2],
}

#[derive(Clone, Copy)]
pub(crate) enum Direction {
    FromJob,
    ToJob,
}

pub(crate) struct JobLinks {
    entries: &'static [Entry],
    bytes_per_s: u64,
    /// When the monotonic clock, which all processes share, was at zero.
    origin: Instant,
}

impl JobLinks {
    /// Maps the file, for the rest of the process's life.
    pub fn open(limit: &JobBandwidth) -> io::Result<Self> {
        let bytes = MAX_JOBS * size_of::<Entry>();
        let file = File::options().read(true).write(true).create(true).truncate(false).open(&limit.file)?;
        file.set_len(bytes as u64)?;
        // SAFETY: the kernel picks the address, and the mapping is never removed. Any bytes are valid entries, and
        // other processes change them only atomically.
        let entries = unsafe {
            let start =
                mmap(std::ptr::null_mut(), bytes, ProtFlags::READ | ProtFlags::WRITE, MapFlags::SHARED, file, 0)?;
            std::slice::from_raw_parts(start.cast(), MAX_JOBS)
        };
        let uptime = Duration::try_from(clock_gettime(ClockId::Monotonic)).map_err(io::Error::other)?;
        Ok(Self { entries, bytes_per_s: limit.bytes_per_s, origin: Instant::now() - uptime })
    }

    pub fn link_of(&self, job: JobId) -> JobLink {
        let home = usize::try_from(job.0 % MAX_JOBS as u64).expect("below a usize");
        let claim = |entry: &&Entry| {
            entry.job.compare_exchange(0, job.0, Relaxed, Relaxed).err().is_none_or(|owner| owner == job.0)
        };
        let entry = self.entries[home..].iter().chain(&self.entries[..home]).find(claim);
        JobLink { entry: entry.unwrap_or(&self.entries[home]), bytes_per_s: self.bytes_per_s, origin: self.origin }
    }
}

#[derive(Clone, Copy)]
pub(crate) struct JobLink {
    entry: &'static Entry,
    bytes_per_s: u64,
    origin: Instant,
}

impl JobLink {
    /// Puts bytes on the link, and returns when they will have crossed it.
    pub fn carry(&self, direction: Direction, bytes: usize, now: Instant) -> Instant {
        let ns = |time: Duration| u64::try_from(time.as_nanos()).unwrap_or(u64::MAX);
        let crossing_ns = ns(Duration::from_secs_f64(bytes as f64 / self.bytes_per_s as f64));
        let after = |free_at_ns: u64| free_at_ns.max(ns(now - self.origin)).saturating_add(crossing_ns);
        let before_ns = self.entry.free_at_ns[direction as usize].update(Relaxed, Relaxed, after);
        self.origin + Duration::from_nanos(after(before_ns))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lenders_share_a_jobs_link_but_jobs_and_directions_do_not() {
        let file = std::env::temp_dir().join(format!("farside-job-links-{}", std::process::id()));
        let limit = JobBandwidth { bytes_per_s: 1000, file };
        let lenders = [(); 2].map(|()| JobLinks::open(&limit).unwrap());
        std::fs::remove_file(&limit.file).unwrap();
        let now = Instant::now();
        let minutes = |lender: usize, job, direction| {
            let crossed_at = lenders[lender].link_of(JobId(job)).carry(direction, 60_000, now);
            ((crossed_at - now).as_secs_f64() / 60.0).round()
        };
        assert_eq!(minutes(0, 1, Direction::ToJob), 1.0);
        assert_eq!(minutes(1, 1, Direction::ToJob), 2.0);
        assert_eq!(minutes(1, 1, Direction::FromJob), 1.0);
        assert_eq!(minutes(1, 1 + MAX_JOBS as u64, Direction::ToJob), 1.0);
    }
}
