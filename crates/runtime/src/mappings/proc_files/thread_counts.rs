//! The files in `/proc` in which a process counts its own threads. The runtime's are left out of them.
//!
//! Programs decide by that count whether they may read the environment, fork, or enter a sandbox.

use std::collections::BTreeMap;
use std::ffi::c_int;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use farside_cache::Intent;
use farside_shelter::PerProcess;
use farside_shelter::proc::Stat;
use rustix_futex_sync::Mutex;

use super::{Transfer, memory, own_file_name};
use crate::c_library::own_threads;
use crate::job::{JOB, Job, dormancy};
use crate::state::mode::Mode;
use crate::state::thread::Thread;

/// The files in which the count is text.
const NAMES: [&str; 3] = ["stat", "status", "sched"];
pub(crate) const PROC_BLOCK_BYTES: i64 = 1024;

/// A bit for each descriptor that may be open on a file of such a name. Those whose numbers differ by a multiple of its length share one.
static SUSPECTS: [AtomicU64; 1024] = [const { AtomicU64::new(0) }; _];
/// By descriptor, the text that is being read. The kernel too keeps that until the file is read from its start again.
static TEXTS: PerProcess<Mutex<BTreeMap<c_int, Vec<u8>>>> = PerProcess::empty();

#[inline]
fn flag(descriptor: c_int) -> (&'static AtomicU64, u64) {
    let index = descriptor.cast_unsigned() as usize;
    (&SUSPECTS[index / 64 % SUSPECTS.len()], 1 << (index % 64))
}

/// Notes a descriptor that has been opened by this `path`. It makes no system call.
#[inline]
pub(crate) fn note_opened(descriptor: c_int, path: &[u8]) {
    let name = path.rsplit(|&byte| byte == b'/').next();
    if NAMES.iter().any(|it| Some(it.as_bytes()) == name) {
        let (word, bit) = flag(descriptor);
        word.fetch_or(bit, Relaxed);
    }
}

/// Notes that a descriptor has been found to be open on none of these files.
pub(super) fn clear(descriptor: c_int) {
    let (word, bit) = flag(descriptor);
    word.fetch_and(!bit, Relaxed);
}

/// Whether a read of this descriptor needs a look.
#[inline]
pub(crate) fn is_suspect(descriptor: c_int) -> bool {
    let (word, bit) = flag(descriptor);
    if word.load(Relaxed) & bit == 0 {
        return false;
    }
    dormancy::await_start();
    Mode::get() == Mode::Far
}

fn has_own_threads() -> bool {
    Mode::get() == Mode::Far && JOB.get().is_some_and(Job::is_this_process)
}

/// One of those files, of this process or of one of its threads.
pub(super) struct CountingFile {
    name: &'static str,
}

impl CountingFile {
    /// Call it inside the runtime.
    pub fn of(descriptor: c_int) -> Option<Self> {
        if !is_suspect(descriptor) || !has_own_threads() {
            return None;
        }
        let name = own_file_name(descriptor, &NAMES);
        if name.is_none() {
            clear(descriptor);
            TEXTS.lock().remove(&descriptor);
        }
        name.map(|name| Self { name })
    }

    pub fn serve(&self, transfer: Transfer) -> Result<usize, c_int> {
        if transfer.intent == Intent::Write {
            return transfer.by_kernel();
        }
        let kept = TEXTS.lock().remove(&transfer.descriptor).filter(|_| transfer.offset > 0);
        let text = kept.map_or_else(|| self.read(transfer), Ok)?;
        let rest = text.get(transfer.offset..).unwrap_or_default();
        let piece = &rest[..rest.len().min(transfer.bytes)];
        let given = memory::give(piece, transfer.buffer).map(|()| piece.len());
        TEXTS.lock().insert(transfer.descriptor, text);
        given
    }

    /// The whole text, with the program's count.
    fn read(&self, transfer: Transfer) -> Result<Vec<u8>, c_int> {
        let (text, own) = own_threads::while_unchanged(|| read_whole(transfer));
        let mut text = text?;
        if let Some(digits) = self.count_in(&text) {
            let all = str::from_utf8(&text[digits.clone()]).ok().and_then(|all| all.parse::<usize>().ok());
            text.splice(digits, all.unwrap_or(0).saturating_sub(own.len()).to_string().into_bytes());
        }
        Ok(text)
    }

    /// Where the count's digits are.
    fn count_in(&self, text: &[u8]) -> Option<Range<usize>> {
        let after = |mark: &[u8]| text.windows(mark.len()).rposition(|it| it == mark).map(|at| at + mark.len());
        let start = match self.name {
            "stat" => {
                let state = after(b") ")?;
                let mut spaces = (state..text.len()).filter(|&at| text[at] == b' ');
                spaces.nth(Stat::Threads as usize - Stat::State as usize - 1)? + 1
            }
            "status" => after(b"\nThreads:\t")?,
            _ => after(b"#threads: ")?,
        };
        Some(start..start + text[start..].iter().take_while(|byte| byte.is_ascii_digit()).count())
    }
}

fn read_whole(transfer: Transfer) -> Result<Vec<u8>, c_int> {
    let (mut text, mut piece) = (Vec::new(), vec![0; 8 << 10]);
    loop {
        let (buffer, bytes) = (piece.as_mut_ptr().expose_provenance(), piece.len());
        match (Transfer { buffer, bytes, offset: text.len(), ..transfer }).by_kernel()? {
            0 => return Ok(text),
            bytes => text.extend(&piece[..bytes]),
        }
    }
}

/// What `stat` or one of its kin says of a file.
pub(crate) struct Description {
    pub mode: u32,
    pub block_bytes: i64,
    pub links: u64,
    pub device: u64,
    pub inode: u64,
}

/// If a file is this process's folder of threads, its count of links without the runtime's threads.
#[inline]
pub(crate) fn links_of_task_folder(file: &Description) -> Option<u64> {
    let may_be = file.block_bytes == PROC_BLOCK_BYTES && file.mode & libc::S_IFMT == libc::S_IFDIR && file.links > 3;
    (may_be && has_own_threads()).then(|| count_links(file.device, file.inode))?
}

#[cold]
fn count_links(device: u64, inode: u64) -> Option<u64> {
    Thread::current().inside(|| {
        let (folder, own) = own_threads::while_unchanged(|| task_folder(device, inode));
        Some(folder?.st_nlink.saturating_sub(own.len() as u64))
    })
}

/// The status of this process's folder of threads, if that is the file with these numbers.
fn task_folder(device: u64, inode: u64) -> Option<rustix::fs::Stat> {
    rustix::fs::stat(c"/proc/self/task").ok().filter(|it| (it.st_dev, it.st_ino) == (device, inode))
}

/// Whether `folder` lists this process's threads, and some of those are the runtime's.
pub(crate) fn lists_own_threads(folder: &rustix::fs::Stat) -> bool {
    Mode::get() == Mode::Far
        && task_folder(folder.st_dev, folder.st_ino).is_some()
        && has_own_threads()
        && farside_shelter::proc::is_of_this_namespace()
}
