//! Where `--stats` goes.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::{BorrowedFd, OwnedFd, RawFd};
use std::path::{Path, PathBuf};

use anyhow::Context;
use farside_launch::{LoopStats, Stats};
use rustix::fs::OFlags;

/// As many as the kernel follows.
const MAX_LINKS: usize = 40;
/// Thirty years. No loop has run for so long, and none can count 2^64 iterations in less.
const MAX_LOOP_SECONDS: f64 = 1e9;
/// A loop's recorded time by the clock is believed up to this, however short its run was. It stakes only the least price.
const BELIEVED_WALL_SECONDS: f64 = 3.0;

/// Finds out now, not after hours, that the file cannot be written; and leaves no older run's figures in it.
///
/// A stream, such as `/dev/stdout` or a pipe, comes back open. It is never emptied or opened again, as it may hold the job's output.
pub fn prepare(path: &Path, first: &Stats) -> io::Result<(PathBuf, Option<OwnedFd>)> {
    let path = std::path::absolute(path)?;
    let links = std::iter::successors(Some(path.clone()), |it| Some(it.parent()?.join(it.read_link().ok()?)));
    let descriptor = links.take(MAX_LINKS).find(|it| it.starts_with("/proc") || it.starts_with("/dev/fd"));
    let number = descriptor.as_ref().and_then(|it| it.file_name()?.to_str()?.parse::<u16>().ok()).map(RawFd::from);
    let mut own = number.into_iter().chain([libc::STDOUT_FILENO, libc::STDERR_FILENO]);
    if let Some(stream) = own.find_map(|number| copy_if_it_writes_to(number, &path)) {
        return Ok((path, Some(stream)));
    } else if number.is_some() || path.metadata().is_ok_and(|it| !it.is_file()) {
        let stream = File::options().append(true).open(&path)?;
        return Ok((path, Some(stream.into())));
    }
    File::options().append(true).create(true).open(&path)?;
    // A link is followed now, so that the file is replaced and not the link.
    let path = path.canonicalize()?;
    // The folder may be read-only. If the disk is full, it may have room by the job's exit, which says so if it has none.
    let _ = first.write(&path).or_else(|_| first.write_in_place(&path));
    Ok((path, None))
}

/// The copy shares its position, so neither overwrites what the other has written.
fn copy_if_it_writes_to(number: RawFd, path: &Path) -> Option<OwnedFd> {
    // SAFETY: the kernel checks the number, and no file is closed meanwhile.
    let copy = unsafe { BorrowedFd::borrow_raw(number) }.try_clone_to_owned().ok()?;
    let (own, named) = (rustix::fs::fstat(&copy).ok()?, rustix::fs::stat(path).ok()?);
    let writes = rustix::fs::fcntl_getfl(&copy).ok()?.intersects(OFlags::WRONLY | OFlags::RDWR);
    (writes && (own.st_dev, own.st_ino) == (named.st_dev, named.st_ino)).then_some(copy)
}

/// What the loops have cost in the run that wrote this file. A job's first run has none to learn from, and neither has one whose
/// file is empty or cut short, as a full disk or a crash may leave it.
pub fn read_loops(path: &Path) -> anyhow::Result<Vec<LoopStats>> {
    /// Every other key may be missing from an older release's file.
    #[derive(serde::Deserialize)]
    struct Record {
        #[serde(rename = "fetched_bytes")]
        _fetched_bytes: u64,
        #[serde(default)]
        elapsed_seconds: f64,
        #[serde(default)]
        loops: Vec<LoopStats>,
    }

    let text = match std::fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        text => text.with_context(|| format!("cannot read the --learn-from file {}", path.display()))?,
    };
    let text = String::from_utf8_lossy(&text);
    // An editor may have added a byte order mark, and a crash may leave zeros for the blocks that were not written.
    match serde_json::from_str::<Record>(text.trim_start_matches('\u{feff}').trim_end_matches('\0')) {
        Ok(record) => Ok(believable(record.loops, record.elapsed_seconds)),
        Err(error) if error.is_eof() => {
            let warning =
                format!("--learn-from {} is empty or cut short, so this run learns nothing from it", path.display());
            let _ = writeln!(io::stderr(), "farside: {warning}");
            Ok(Vec::new())
        }
        Err(error) => Err(error)
            .with_context(|| format!("--learn-from {} is not a file that --stats has written", path.display())),
    }
}

/// A file may have costs that were counted many times over. The cost of an iteration is still right then, unless a figure has
/// overflowed. But a loop stakes a share of its time by the clock on any way that it begins in, so that is cut down to the run's.
fn believable(mut loops: Vec<LoopStats>, elapsed_seconds: f64) -> Vec<LoopStats> {
    loops.retain(|one| (0.0..MAX_LOOP_SECONDS).contains(&one.seconds) && one.iterations > 0);
    for one in &mut loops {
        one.wall_seconds = one.wall_seconds.clamp(0.0, elapsed_seconds.max(BELIEVED_WALL_SECONDS));
    }
    loops
}
