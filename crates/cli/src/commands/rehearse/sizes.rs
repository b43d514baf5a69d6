//! The memory of a running job's processes, as the kernel shows it.

use std::collections::{BTreeMap, BTreeSet};

use farside_launch::memory::{mapped_bytes, process_bytes, process_sizes};
use farside_shelter::proc::{self, Mapping};

/// A process with less data never has far memory.
const SMALL_PROCESS_BYTES: u64 = 8 << 20;
/// A process's files are told apart again once so much more of them is resident.
const FILES_STEP_BYTES: u64 = 1 << 20;

/// The most of each that has been seen.
#[derive(Default)]
pub struct Sizes {
    /// The data of all the processes together. A page that several share counts once.
    pub data_bytes: u64,
    /// The children's part of that.
    pub childrens_bytes: u64,
    /// Their code, and other resident pages of files.
    pub file_bytes: u64,
    /// The part of that which may be of no program or library.
    pub input_bytes: u64,
    /// How many processes were large enough for far memory at one time.
    pub large_processes: u64,
    /// Data and code at one time.
    pub total_bytes: u64,
    /// What they have mapped. Lenders reserve all of that, although the job may never touch it.
    pub mapped_bytes: u64,
    files: BTreeMap<u32, Files>,
}

/// One process's resident pages of files, when those were last told apart.
#[derive(Clone, Copy, Default)]
struct Files {
    bytes: u64,
    /// The part of that which may be of no program or library.
    input_bytes: u64,
}

impl Sizes {
    fn now(first: u32, all: &[u32]) -> Self {
        // Proportional sizes take a walk through the page tables.
        let (file, keys) = match all {
            [_] => ("status", ["RssAnon:", "RssShmem:", "RssFile:"]),
            _ => ("smaps_rollup", ["Pss_Anon:", "Pss_Shmem:", "Pss_File:"]),
        };
        let (mut now, mut file_parts_bytes) = (Self::default(), 0);
        for &pid in all {
            let [anonymous_bytes, shared_bytes, file_part_bytes] = process_sizes(pid, file, keys).unwrap_or_default();
            let data_bytes = anonymous_bytes + shared_bytes;
            file_parts_bytes += file_part_bytes;
            now.data_bytes += data_bytes;
            now.childrens_bytes += if pid == first { 0 } else { data_bytes };
            now.large_processes += u64::from(data_bytes >= SMALL_PROCESS_BYTES);
            let file_bytes = process_bytes(pid, "status", "RssFile:").unwrap_or(0);
            now.file_bytes = now.file_bytes.max(file_bytes);
            now.files.insert(pid, Files { bytes: file_bytes, input_bytes: 0 });
            now.mapped_bytes += mapped_bytes(pid).unwrap_or(0);
        }
        // Workers may each read another part of an input. The sum alone would lack what processes outside the job map too.
        now.file_bytes = now.file_bytes.max(file_parts_bytes);
        Self { total_bytes: now.data_bytes + now.file_bytes, ..now }
    }

    pub fn look_at(&mut self, first: u32, all: &[u32]) {
        let now = Self::now(first, all);
        self.data_bytes = self.data_bytes.max(now.data_bytes);
        self.childrens_bytes = self.childrens_bytes.max(now.childrens_bytes);
        self.file_bytes = self.file_bytes.max(now.file_bytes);
        self.large_processes = self.large_processes.max(now.large_processes);
        self.mapped_bytes = self.mapped_bytes.max(now.mapped_bytes);
        if now.total_bytes > self.total_bytes {
            // Memory that has passed from one process to another during a look is counted for both.
            self.total_bytes = Self::now(first, all).total_bytes.clamp(self.total_bytes, now.total_bytes);
        }
        let (mut largest, mut all_inputs_bytes) = (Files::default(), 0);
        for (pid, Files { bytes, .. }) in now.files {
            let known = self.files.entry(pid).or_default();
            if bytes >= known.bytes + FILES_STEP_BYTES {
                let maps = std::fs::read(format!("/proc/{pid}/maps")).unwrap_or_default();
                *known = Files { bytes, input_bytes: input_bytes(&maps).min(bytes) };
            }
            largest.bytes = largest.bytes.max(bytes);
            largest.input_bytes = largest.input_bytes.max(known.input_bytes);
            all_inputs_bytes += known.input_bytes;
        }
        // What they have beyond the largest of them is input too, as far as they map any.
        let input_bytes = all_inputs_bytes.min(largest.input_bytes + now.file_bytes - largest.bytes);
        self.input_bytes = self.input_bytes.max(input_bytes.min(now.file_bytes));
    }
}

/// The mapped size of the files of which nothing is mapped as code. To ask how much of each is resident would make looks rare.
fn input_bytes(maps: &[u8]) -> u64 {
    let mappings = proc::mappings(maps);
    let code = BTreeSet::from_iter(mappings.clone().filter_map(|mapping| mapping.code_path().and(mapping.file)));
    let is_input = |mapping: &Mapping| mapping.file.is_some_and(|file| !code.contains(&file));
    mappings.filter(is_input).map(|mapping| mapping.addresses.len() as u64).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shared_memory_is_data() {
        const BYTES: usize = 128 << 20;
        let (flags, us) = (libc::MAP_SHARED | libc::MAP_ANONYMOUS | libc::MAP_POPULATE, std::process::id());
        // SAFETY: the kernel picks the address, so nothing is replaced.
        unsafe { libc::mmap(std::ptr::null_mut(), BYTES, libc::PROT_READ | libc::PROT_WRITE, flags, -1, 0) };
        // No process has the id 0.
        for all in [&[us][..], &[0, us]] {
            assert!(Sizes::now(0, all).childrens_bytes > BYTES as u64 / 2);
        }
    }

    #[test]
    fn a_librarys_constants_are_code_and_a_mapped_file_is_input() {
        let maps = "1000-2000 r--p 00000000 08:01 7 /lib/a.so\n\
                     2000-3000 r-xp 00001000 08:01 7 /lib/a.so\n\
                     3000-9000 r--s 00000000 08:01 8 /sales.npy\n\
                     9000-a000 rw-p 00000000 00:00 0\n";
        assert_eq!(input_bytes(maps.as_bytes()), 24 << 10);
    }
}
