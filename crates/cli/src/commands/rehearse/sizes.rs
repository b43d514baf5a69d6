//! The memory of a running job's processes, as the kernel shows it.

use farside_launch::memory::{mapped_bytes, process_bytes, process_sizes};

/// The most of each that has been seen.
#[derive(Clone, Copy, Default)]
pub struct Sizes {
    /// The data of all the processes together. A page that several share counts once.
    pub data_bytes: u64,
    /// The children's part of that.
    pub childrens_bytes: u64,
    /// Any one process's code, and other resident pages of files.
    pub code_bytes: u64,
    /// Data and code at one time.
    pub total_bytes: u64,
    /// What they have mapped. Lenders reserve all of that, although the job may never touch it.
    pub mapped_bytes: u64,
}

impl Sizes {
    fn now(first: u32, all: &[u32]) -> Self {
        // Proportional sizes take a walk through the page tables.
        let (file, keys) = match all {
            [_] => ("status", ["RssAnon:", "RssShmem:"]),
            _ => ("smaps_rollup", ["Pss_Anon:", "Pss_Shmem:"]),
        };
        let mut now = Self::default();
        for &pid in all {
            let data_bytes: u64 = process_sizes(pid, file, keys).iter().flatten().sum();
            now.data_bytes += data_bytes;
            now.childrens_bytes += if pid == first { 0 } else { data_bytes };
            now.code_bytes = now.code_bytes.max(process_bytes(pid, "status", "RssFile:").unwrap_or(0));
            now.mapped_bytes += mapped_bytes(pid).unwrap_or(0);
        }
        Self { total_bytes: now.data_bytes + now.code_bytes, ..now }
    }

    pub fn look_at(&mut self, first: u32, all: &[u32]) {
        let now = Self::now(first, all);
        self.data_bytes = self.data_bytes.max(now.data_bytes);
        self.childrens_bytes = self.childrens_bytes.max(now.childrens_bytes);
        self.code_bytes = self.code_bytes.max(now.code_bytes);
        self.mapped_bytes = self.mapped_bytes.max(now.mapped_bytes);
        if now.total_bytes > self.total_bytes {
            // Memory that has passed from one process to another during a look is counted for both.
            self.total_bytes = Self::now(first, all).total_bytes.clamp(self.total_bytes, now.total_bytes);
        }
    }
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
}
