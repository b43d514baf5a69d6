//! The memory of a running job and its descendants, as the kernel shows it.

use farside_launch::memory::{mapped_bytes, process_bytes};

use crate::family::family_of;

/// The most of each that has been seen.
#[derive(Clone, Copy, Default)]
pub struct Sizes {
    /// The data of all the processes together. A page that several share counts once.
    pub data_bytes: u64,
    /// The children's part of that.
    pub childrens_bytes: u64,
    /// Any one process's code, and other resident pages of files.
    pub code_bytes: u64,
    /// What they have mapped. Lenders reserve all of that, although the job may never touch it.
    pub mapped_bytes: u64,
}

impl Sizes {
    pub fn look_at(&mut self, job: u32) {
        let family = family_of(vec![job], |_| true);
        // Proportional sizes take a walk through the page tables.
        let (file, key) = if family.len() > 1 { ("smaps_rollup", "Pss_Anon:") } else { ("status", "RssAnon:") };
        let data: Vec<_> = family.iter().map(|&pid| process_bytes(pid, file, key).unwrap_or(0)).collect();
        self.data_bytes = self.data_bytes.max(data.iter().sum());
        self.childrens_bytes = self.childrens_bytes.max(data[1..].iter().sum());
        self.mapped_bytes = self.mapped_bytes.max(family.iter().filter_map(|&pid| mapped_bytes(pid)).sum());
        for pid in family {
            self.code_bytes = self.code_bytes.max(process_bytes(pid, "status", "RssFile:").unwrap_or(0));
        }
    }
}
