//! What the kernel's lists in `/proc` say of a local mapping.

use std::ffi::c_int;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::ops::Range;

use farside_shelter::proc::Mapping;
use libc::{PROT_EXEC, PROT_READ, PROT_WRITE};

/// This list is slow, as the kernel counts pages for it.
const SMAPS: &str = "/proc/thread-self/smaps";
/// The flags in `smaps` that far memory can honour, or that change no result.
const PLAIN_FLAGS: [&str; 12] = ["rd", "wr", "ex", "mr", "mw", "me", "ac", "nr", "sd", "hg", "nh", "mg"];

/// One mapping's part of a list.
struct Entry {
    heading: String,
    details: Vec<String>,
}

impl Entry {
    fn around(list: &str, address: usize) -> Option<Self> {
        farside_shelter::privately(|| {
            let lines = BufReader::new(File::open(list).ok()?).split(b'\n').map_while(Result::ok);
            let mut lines = lines.map(|line| String::from_utf8_lossy(&line).into_owned());
            let heading =
                lines.find(|line| Mapping::parse(line.as_bytes()).is_some_and(|it| it.addresses.contains(&address)))?;
            Some(Self {
                heading,
                details: lines.take_while(|line| Mapping::parse(line.as_bytes()).is_none()).collect(),
            })
        })
    }

    fn detail(&self, name: &str) -> impl Iterator<Item = &str> {
        let value = self.details.iter().find_map(|line| line.strip_prefix(name)?.strip_prefix(':'));
        value.unwrap_or_default().split_whitespace()
    }
}

/// The protection of a local range, if far memory could stand in for it.
pub(super) fn protection_if_plain(range: &Range<usize>) -> Option<c_int> {
    // The first list spares a growing file the slow one.
    plain_protection("/proc/thread-self/maps", range).and_then(|_| plain_protection(SMAPS, range))
}

/// The protection of `range`, if the kernel's list shows it within one private anonymous mapping with nothing unusual.
fn plain_protection(list: &str, range: &Range<usize>) -> Option<c_int> {
    let entry = Entry::around(list, range.start)?;
    let mapping = Mapping::parse(entry.heading.as_bytes())?;
    let is_plain = mapping.addresses.end >= range.end
        && mapping.is_private()
        && mapping.file.is_none()
        && (mapping.name.is_empty() || mapping.name.starts_with(b"[anon:"))
        && entry.detail("VmFlags").all(|flag| PLAIN_FLAGS.contains(&flag))
        && entry.detail("ProtectionKey").all(|key| key == "0");
    is_plain.then(|| protection_of(mapping.rights))
}

/// Which of `MADV_DONTFORK` and `MADV_DONTDUMP` the mapping at `address` has. The error is the `errno` of an `mremap` that finds none.
pub(super) fn withholding_advice(address: usize) -> Result<Vec<c_int>, c_int> {
    let advice_of = |flag| match flag {
        "dc" => Some(libc::MADV_DONTFORK),
        "dd" => Some(libc::MADV_DONTDUMP),
        _ => None,
    };
    Ok(Entry::around(SMAPS, address).ok_or(libc::EFAULT)?.detail("VmFlags").filter_map(advice_of).collect())
}

/// Of rights as the kernel lists them, such as `rw-p`.
pub(super) fn protection_of(rights: &str) -> c_int {
    let all = [('r', PROT_READ), ('w', PROT_WRITE), ('x', PROT_EXEC)];
    all.into_iter().filter(|(letter, _)| rights.contains(*letter)).map(|(_, bit)| bit).sum()
}
