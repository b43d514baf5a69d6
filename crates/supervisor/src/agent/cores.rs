//! Mends the core files that a job could not prepare.
//!
//! If the kernel kills a job without running a handler, as after a stack overflow, far memory becomes a segment without
//! contents, which debuggers read as zeros. The agent outlives the job, and strikes such segments from the file.

use std::collections::BTreeSet;
use std::fs::{File, OpenOptions};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::Result;
use farside_abi::FAR_RANGE;
use object::elf::{ET_CORE, FileHeader64, PT_LOAD, PT_NULL};
use object::read::elf::{FileHeader, ProgramHeader};
use object::{LittleEndian, ReadCache};

/// A file server's clock may be behind ours.
const CLOCK_MARGIN: Duration = Duration::from_secs(60);

/// Where one job's cores may be.
pub struct Cores {
    pid: u32,
    since: SystemTime,
    /// The working directories in which the job was first and last seen.
    directories: [Option<PathBuf>; 2],
}

impl Cores {
    pub fn new(pid: u32) -> Self {
        Self { pid, since: SystemTime::now() - CLOCK_MARGIN, directories: [working_directory(pid), None] }
    }

    /// Call it now and then while the job runs.
    pub fn follow_job(&mut self) {
        self.directories[1] = working_directory(self.pid).or(self.directories[1].take());
    }

    /// Call it once the job has ended. A core that cannot be found or mended is left to the gdb script.
    pub fn mend(&self) {
        let pattern = std::fs::read_to_string("/proc/sys/kernel/core_pattern").unwrap_or_default();
        let pattern = Path::new(pattern.trim_end_matches('\n'));
        let is_sent_on = pattern.to_string_lossy().starts_with(['|', '@']);
        let (false, Some(folder), Some(name)) = (is_sent_on, pattern.parent(), pattern.file_name()) else { return };
        let folders: BTreeSet<_> = self.directories.iter().flatten().map(|directory| directory.join(folder)).collect();
        for entry in folders.iter().flat_map(std::fs::read_dir).flatten().flatten() {
            if may_expand_to(&name.to_string_lossy(), &entry.file_name().to_string_lossy())
                && let Ok(found) = entry.metadata()
                && found.is_file()
                && found.uid() == rustix::process::geteuid().as_raw()
                && found.modified().is_ok_and(|time| time >= self.since)
            {
                let _ = strike_empty_far_segments(&entry.path());
            }
        }
    }
}

fn working_directory(pid: u32) -> Option<PathBuf> {
    std::fs::read_link(format!("/proc/{pid}/cwd")).ok()
}

/// Whether a name has all the text that lies between a pattern's `%` specifiers. The kernel may append the process's id.
fn may_expand_to(pattern: &str, name: &str) -> bool {
    let mut pieces = pattern.split('%');
    name.starts_with(pieces.next().unwrap_or_default())
        && pieces.all(|piece| name.contains(piece.get(1..).unwrap_or_default()))
}

/// Any other file is only read.
fn strike_empty_far_segments(path: &Path) -> Result<()> {
    let file = ReadCache::new(File::open(path)?);
    let header = FileHeader64::<LittleEndian>::parse(&file)?;
    if header.e_type(LittleEndian) != ET_CORE {
        return Ok(());
    }
    for (index, segment) in header.program_headers(LittleEndian, &file)?.iter().enumerate() {
        let is_far = FAR_RANGE.contains(&usize::try_from(segment.p_vaddr(LittleEndian))?);
        if is_far && segment.p_type(LittleEndian) == PT_LOAD && segment.p_filesz(LittleEndian) == 0 {
            let core = OpenOptions::new().write(true).custom_flags(libc::O_NOFOLLOW).open(path)?;
            // The type is a program header's first field.
            let offset = header.e_phoff(LittleEndian) + (index * size_of_val(segment)) as u64;
            core.write_all_at(&PT_NULL.to_le_bytes(), offset)?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::may_expand_to;

    #[test]
    fn names_are_matched_by_the_text_between_specifiers() {
        assert!(may_expand_to("core", "core.1234") && may_expand_to("%e-%p.core", "job-1234.core"));
        assert!(!may_expand_to("core", "scores.csv") && !may_expand_to("%e-%p.core", "job-1234.log"));
    }
}
