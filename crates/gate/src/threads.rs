//! What `/proc` says of another process's thread.

use std::ops::Range;

use farside_shelter::proc::{self, Mapping};

/// The path of one of a thread's files. `None` under another namespace's `/proc`, which would speak of other threads.
pub fn file_of(thread: i32, name: &str) -> Option<String> {
    proc::is_of_this_namespace().then(|| format!("/proc/{thread}/task/{thread}/{name}"))
}

pub(crate) fn read(thread: i32, name: &str) -> Option<String> {
    Some(String::from_utf8_lossy(&std::fs::read(file_of(thread, name)?).ok()?).into_owned())
}

/// The size of all its mappings together.
pub(crate) fn address_bytes(thread: i32) -> Option<usize> {
    let pages: usize = read(thread, "statm")?.split(' ').next()?.parse().ok()?;
    Some(pages * farside_abi::PAGE_BYTES)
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

    /// Whether they are those of a step whose runtime has yet to start. It has only reserved the addresses below far memory.
    pub fn are_dormant(&self) -> bool {
        proc::mappings(self.0.as_bytes()).any(|it| it.addresses.end == farside_abi::FAR_BASE && it.rights == "---p")
    }

    pub fn all(&self) -> impl Iterator<Item = Range<usize>> {
        proc::mappings(self.0.as_bytes()).map(|mapping| mapping.addresses)
    }

    pub fn private_and_anonymous(&self) -> impl Iterator<Item = Range<usize>> {
        // The kernel lists a page of its own too.
        let is_so = |it: &Mapping| it.is_private() && it.file.is_none() && it.addresses.start.cast_signed() >= 0;
        proc::mappings(self.0.as_bytes()).filter(is_so).map(|mapping| mapping.addresses)
    }
}
