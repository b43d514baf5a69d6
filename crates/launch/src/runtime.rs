//! Keeps a job to the runtime library that it began with, whatever is installed meanwhile. Another version would refuse the job.
//!
//! Each program holds the file open. The next one is told to preload it by its path while that leads to the same bytes, as debuggers
//! then find it, and otherwise by the descriptor.

use std::ffi::OsString;
use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, FromRawFd, RawFd};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rustix::fs::Stat;
use rustix::io::FdFlags;

/// The runtime library of a job.
#[derive(Debug)]
pub struct Runtime {
    /// `None` once the file has been found replaced.
    path: Option<OsString>,
    /// `None` if it could not be opened.
    file: Option<File>,
}

impl Runtime {
    /// `path` must hold neither a space nor a colon, at which the dynamic linker would split it.
    pub fn open(path: OsString) -> Self {
        Self { file: File::open(&path).ok(), path: Some(path) }
    }

    /// Takes over what the previous program has [offered](Self::offer) under this name.
    ///
    /// # Safety
    /// Call it at most once, before the program's own code runs.
    pub(crate) unsafe fn inherit(name: OsString) -> Self {
        match descriptor_in(name.as_ref()) {
            // SAFETY: the dynamic linker has just loaded the runtime from it, and it was left for this process.
            Some(descriptor) => Self { path: None, file: Some(unsafe { File::from_raw_fd(descriptor) }) },
            None => Self::open(name),
        }
    }

    /// For `farside run`, which has no shelter: gives the descriptor a number that the program's shelter will cover.
    pub fn out_of_the_way(self) -> Self {
        let (_raised, [soft, hard]) = farside_shelter::Raised::with_limits();
        let above = i32::try_from(soft).ok().filter(|_| farside_shelter::has_room_above(soft, hard));
        let floor = farside_shelter::floor_under(hard).max(above.unwrap_or(0));
        let file = self.file.map(|file| rustix::io::fcntl_dupfd_cloexec(&file, floor).map_or(file, File::from));
        Self { file, ..self }
    }

    /// The dynamic linker and debuggers go on using the name that it was loaded by, so an inherited descriptor must not move.
    pub(crate) fn sheltered(self) -> Self {
        Self { file: self.file.map(farside_shelter::shelter_in_place), ..self }
    }

    /// The name by which the next program is to preload it.
    pub(crate) fn offer(&self) -> OsString {
        let by_descriptor = || {
            let file = self.file.as_ref().filter(|file| !self.is_at_its_path(file))?;
            // A debugger would take `/proc/self` for its own.
            let name = Path::new("/proc").join(std::fs::read_link("/proc/self").ok()?).join("fd");
            rustix::io::fcntl_setfd(file, FdFlags::empty()).ok()?;
            Some(name.join(file.as_raw_fd().to_string()))
        };
        by_descriptor().map(PathBuf::into_os_string).or_else(|| self.path.clone()).unwrap_or_default()
    }

    /// Undoes [`offer`](Self::offer).
    pub(crate) fn withdraw(&self) {
        self.file.iter().for_each(|file| _ = rustix::io::fcntl_setfd(file, FdFlags::CLOEXEC));
    }

    fn is_at_its_path(&self, file: &File) -> bool {
        let identity = |status: Stat| (status.st_dev, status.st_ino);
        self.path.as_ref().is_some_and(|path| {
            rustix::fs::stat(path).map(identity) == rustix::fs::fstat(file).map(identity)
                || File::open(path).is_ok_and(|installed| are_alike(file, &installed).unwrap_or(false))
        })
    }
}

/// As after the same version was installed again.
fn are_alike(one: &File, other: &File) -> io::Result<bool> {
    const PIECE_BYTES: usize = 64 << 10;
    let bytes = one.metadata()?.len();
    let piece = |file: &File, offset: u64| {
        let mut piece = vec![0; PIECE_BYTES.min(usize::try_from(bytes - offset).ok()?)];
        file.read_exact_at(&mut piece, offset).ok().map(|()| piece)
    };
    let mut offsets = (0..bytes).step_by(PIECE_BYTES);
    Ok(other.metadata()?.len() == bytes
        && offsets.all(|at| piece(one, at).is_some_and(|it| Some(it) == piece(other, at))))
}

/// The last number of a name such as `/proc/12/fd/3`.
fn descriptor_in(name: &Path) -> Option<RawFd> {
    name.to_str()?.strip_prefix("/proc/")?.split_once("/fd/")?.1.parse().ok()
}
