//! What `/proc` says of another process's thread.

use std::ops::Range;

/// The path of one of a thread's files. `None` under another namespace's `/proc`, which would speak of other threads.
pub fn file_of(thread: i32, name: &str) -> Option<String> {
    let is_ours = std::fs::read_link("/proc/self").is_ok_and(|id| id.as_os_str() == &*std::process::id().to_string());
    is_ours.then(|| format!("/proc/{thread}/task/{thread}/{name}"))
}

pub(crate) fn read(thread: i32, name: &str) -> Option<String> {
    Some(String::from_utf8_lossy(&std::fs::read(file_of(thread, name)?).ok()?).into_owned())
}

pub(crate) struct Status(String);

impl Status {
    pub fn of(thread: i32) -> Option<Self> {
        read(thread, "status").map(Self)
    }

    fn field(&self, key: &str) -> Option<&str> {
        self.0.lines().find_map(|line| line.strip_prefix(key)?.split_whitespace().next())
    }

    pub fn number<T: std::str::FromStr>(&self, key: &str) -> Option<T> {
        self.field(key)?.parse().ok()
    }

    pub fn process(&self) -> Option<i32> {
        self.number("Tgid:")
    }

    pub fn handles(&self, signal: i32) -> bool {
        self.handled_signals() >> (signal - 1) & 1 == 1
    }

    /// A bit for each, as in the kernel's sets.
    pub fn handled_signals(&self) -> u64 {
        self.field("SigCgt:").and_then(|set| u64::from_str_radix(set, 16).ok()).unwrap_or(0)
    }
}

pub(crate) struct Mappings(String);

impl Mappings {
    pub fn of(thread: i32) -> Option<Self> {
        read(thread, "maps").map(Self)
    }

    /// Whether a job's runtime has started in this memory, or in that of which it is a copy.
    pub fn have_runtime(&self) -> bool {
        self.all().any(|range| range.start == crate::bypass::PAGE)
    }

    pub fn all(&self) -> impl Iterator<Item = Range<usize>> {
        self.0.lines().filter_map(addresses_of)
    }

    pub fn private_and_anonymous(&self) -> impl Iterator<Item = Range<usize>> {
        let is_so = |line: &&str| matches!(line.split(' ').collect::<Vec<_>>()[..], [_, rights, _, _, "0", ..] if rights.ends_with('p'));
        // The kernel lists a page of its own too.
        self.0.lines().filter(is_so).filter_map(addresses_of).filter(|range| range.start.cast_signed() >= 0)
    }
}

/// Those of one line of a process's `maps`.
pub fn addresses_of(line: &str) -> Option<Range<usize>> {
    let (start, end) = line.split_once(' ')?.0.split_once('-')?;
    Some(usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?)
}
