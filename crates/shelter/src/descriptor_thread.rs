//! The descriptor thread: a thread with a descriptor table of its own, which opens files for the rest of the runtime.
//!
//! The kernel gives a new descriptor the lowest free number. The program may be counting on that number, as in
//! `close(1); dup(file)`, or be about to `dup2` onto it. So once the program runs, the runtime makes no descriptor in the
//! program's table, not even for a moment. A file that is needed only briefly is used [`privately`]. One that lasts is
//! [made](make) by the descriptor thread, and a [`Courier`] puts it at a sheltered number.

use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd, RawFd};
use std::sync::mpsc::{self, SyncSender};
use std::sync::{Mutex, PoisonError, RwLock};

use crate::PerProcess;
use rustix::thread::Pid;

use crate::{sheltered_copy, try_shelter};

/// Carries a file from the descriptor thread's table to a chosen number in the program's. A process cannot do that by itself.
pub trait Courier: Sync {
    /// The socket that it uses, in both tables.
    fn socket(&self) -> BorrowedFd<'_>;
    /// Takes a copy of `file`. The descriptor thread calls it.
    fn collect(&self, file: BorrowedFd) -> io::Result<()>;
    /// Replaces `place`, in the calling thread's table, by the file that it collected last.
    fn deliver(&self, place: BorrowedFd) -> io::Result<()>;
}

type Task = Box<dyn FnOnce() + Send>;

struct DescriptorThread {
    /// A forked child has no descriptor thread.
    process: u32,
    thread: Pid,
    tasks: SyncSender<Task>,
    /// It carries one file at a time.
    courier: Mutex<&'static dyn Courier>,
}

static DESCRIPTOR_THREAD: PerProcess<DescriptorThread> = PerProcess::empty();
/// The descriptors that the descriptor thread is to have too. Until there is a descriptor thread, whoever does its work holds this for reading.
static SHARED: PerProcess<RwLock<Vec<RawFd>>> = PerProcess::empty();

/// Lets tasks use `file`, under the same number. Call it before [`appoint_descriptor_thread`]. The descriptor thread never closes its copy.
pub fn share_with_descriptor_thread(file: impl AsFd) {
    SHARED.write().unwrap_or_else(PoisonError::into_inner).push(file.as_fd().as_raw_fd());
}

/// Starts the descriptor thread. Call it once, just before the program's own code runs.
pub fn appoint_descriptor_thread(courier: &'static dyn Courier) -> io::Result<()> {
    let mut shared = SHARED.write().unwrap_or_else(PoisonError::into_inner);
    shared.push(courier.socket().as_raw_fd());
    let (kept, (tasks, to_do), (started, has_started)) =
        (shared.clone(), mpsc::sync_channel::<Task>(1), mpsc::sync_channel(1));
    std::thread::Builder::new().name("farside-files".into()).spawn(move || {
        // SAFETY: tasks use only those descriptors, and the ones that they open.
        let _ = started.send(unsafe { use_private_descriptors(&kept) }.map(|()| rustix::thread::gettid()));
        to_do.into_iter().for_each(|task| task());
    })?;
    let thread = has_started.recv().map_err(io::Error::other)??;
    DESCRIPTOR_THREAD.get_or_init(|| DescriptorThread {
        process: crate::process_mark(),
        thread,
        tasks,
        courier: Mutex::new(courier),
    });
    Ok(())
}

/// Gives the calling thread a descriptor table of its own, with only those that are `kept`. The files that it then opens
/// take no number that the program might expect, and the program cannot close them.
///
/// # Safety
///
/// The thread must never again use another descriptor that it has not opened itself.
pub unsafe fn use_private_descriptors(kept: &[RawFd]) -> io::Result<()> {
    let close = |first: u32, last: u32| {
        // SAFETY: other threads keep their descriptors.
        let returned = unsafe { libc::syscall(libc::SYS_close_range, first, last, libc::CLOSE_RANGE_UNSHARE) };
        if returned == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
    };
    let (mut kept, mut first) = (kept.iter().map(|kept| kept.cast_unsigned()).collect::<Vec<_>>(), 0);
    kept.sort_unstable();
    for kept in kept {
        if first < kept {
            close(first, kept - 1)?;
        }
        first = kept + 1;
    }
    close(first, u32::MAX)
}

/// Calls `work` with the descriptor thread, if this process has one and the caller is another thread.
fn with_descriptor_thread<T>(work: impl FnOnce(Option<&DescriptorThread>) -> T) -> T {
    let _not_appointed_meanwhile = DESCRIPTOR_THREAD.get().is_none().then(|| SHARED.read());
    work(DESCRIPTOR_THREAD.get().filter(|descriptor_thread| {
        descriptor_thread.process == crate::process_mark() && descriptor_thread.thread != rustix::thread::gettid()
    }))
}

/// Runs `work`, which opens files and closes them again, without touching the program's descriptors.
///
/// Faults may be waiting for the descriptor thread. So `work` must not touch far memory, nor wait for the program.
pub fn privately<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    with_descriptor_thread(|descriptor_thread| match descriptor_thread {
        Some(descriptor_thread) => descriptor_thread.run(work),
        None => work(),
    })
}

/// Makes a sheltered descriptor. `open` runs [`privately`], and not at all if the shelter is full.
pub fn make(open: impl FnOnce() -> io::Result<OwnedFd> + Send) -> io::Result<OwnedFd> {
    make_or_replace(open, || None)
}

/// The file takes the number of one that is `spare`, if there is one. That number is never free meanwhile.
fn make_or_replace(
    open: impl FnOnce() -> io::Result<OwnedFd> + Send,
    spare: fn() -> Option<OwnedFd>,
) -> io::Result<OwnedFd> {
    with_descriptor_thread(|descriptor_thread| {
        let Some(descriptor_thread) = descriptor_thread else { return try_shelter(open()?) };
        let turn = descriptor_thread.courier.lock().unwrap_or_else(PoisonError::into_inner);
        let (courier, place) = (*turn, spare().map_or_else(|| reserve(*turn), Ok)?);
        descriptor_thread.run(|| courier.collect(open()?.as_fd()))?;
        let _raised = crate::Raised::default();
        courier.deliver(place.as_fd()).map(|()| place)
    })
}

/// Like [`make`], for two descriptors that come into being together. They replace two that are `spare`, if there are any.
pub fn make_pair(
    open: impl FnOnce() -> io::Result<(OwnedFd, OwnedFd)> + Send,
    spare: fn() -> Option<OwnedFd>,
) -> io::Result<(OwnedFd, OwnedFd)> {
    // The second waits in the descriptor thread's table, and only the descriptor thread may close it.
    let mut waiting = None;
    let first = make_or_replace(|| open().map(|(first, second)| (first, waiting = Some(second)).0), spare);
    let pair = first.and_then(|first| {
        Ok((first, make_or_replace(|| waiting.take().ok_or(io::ErrorKind::NotFound.into()), spare)?))
    });
    if let Some(second) = waiting {
        privately(|| drop(second));
    }
    pair
}

/// Takes a number in the shelter, by putting some file there.
fn reserve(courier: &dyn Courier) -> io::Result<OwnedFd> {
    sheltered_copy(&courier.socket())?.ok_or(rustix::io::Errno::MFILE.into())
}

impl DescriptorThread {
    fn run<T: Send>(&self, work: impl FnOnce() -> T + Send) -> T {
        let (done, result) = mpsc::sync_channel(1);
        let task: Box<dyn FnOnce() + Send + '_> = Box::new(move || drop(done.send(work())));
        // SAFETY: what `work` borrows outlives it, since this function waits for its result.
        let task = unsafe { std::mem::transmute::<Box<dyn FnOnce() + Send + '_>, Task>(task) };
        self.tasks.send(task).expect("the descriptor thread never ends");
        result.recv().expect("the descriptor thread never ends")
    }
}
