//! The memory of a running job and its descendants, as the kernel shows it.

use farside_launch::memory::{mapped_bytes, process_bytes};

/// The most of each that has been seen.
#[derive(Clone, Copy, Default)]
pub struct Sizes {
    /// The data of all the processes together. A page that several share counts once.
    pub data_bytes: u64,
    /// The children's part of that.
    pub childrens_bytes: u64,
    /// Any one process's code, and other resident pages of files.
    pub code_bytes: u64,
    /// What any one has mapped. Lenders reserve all of that, although the job may never touch it.
    pub mapped_bytes: u64,
}

impl Sizes {
    pub fn look_at(&mut self, job: u32) {
        let family = family_of(job);
        // Proportional sizes take a walk through the page tables.
        let (file, key) = if family.len() > 1 { ("smaps_rollup", "Pss_Anon:") } else { ("status", "RssAnon:") };
        let data: Vec<_> = family.iter().map(|&pid| process_bytes(pid, file, key).unwrap_or(0)).collect();
        self.data_bytes = self.data_bytes.max(data.iter().sum());
        self.childrens_bytes = self.childrens_bytes.max(data[1..].iter().sum());
        for pid in family {
            self.code_bytes = self.code_bytes.max(process_bytes(pid, "status", "RssFile:").unwrap_or(0));
            self.mapped_bytes = self.mapped_bytes.max(mapped_bytes(pid).unwrap_or(0));
        }
    }
}

/// A process, and then its descendants.
pub fn family_of(pid: u32) -> Vec<u32> {
    let with_parent = |entry: std::fs::DirEntry| -> Option<(u32, u32)> {
        let (pid, status) = (entry.file_name().to_str()?.parse().ok()?, std::fs::read(entry.path().join("stat")).ok()?);
        Some((pid, String::from_utf8_lossy(&status).rsplit_once(')')?.1.split_whitespace().nth(1)?.parse().ok()?))
    };
    let mut others: Vec<_> =
        std::fs::read_dir("/proc").into_iter().flatten().flatten().filter_map(with_parent).collect();
    let mut family = vec![pid];
    while let Some(at) = others.iter().position(|(_, parent)| family.contains(parent)) {
        family.push(others.swap_remove(at).0);
    }
    family
}
