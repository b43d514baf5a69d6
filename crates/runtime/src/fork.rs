//! `fork` in a job: the child reads its parent's far memory as it was at the fork, or ends with a message.
//!
//! The kernel cannot copy what is not local, so the child inherits none of the far range. It gets an empty one instead,
//! with a userfaultfd and one thread that asks the parent for each page that is touched, by the kernel too.
//!
//! The parent's forking thread serves those pages *before it returns from `fork`*. Whatever that thread could have read
//! without a data race cannot change while it stands still, so the child sees a true snapshot. The thread goes on when
//! the child has called `exec` or exited, or has wanted no page for a while; it might be waiting for its parent. From
//! then on the snapshot is gone, and a child that touches a page which it has not fetched is ended.

use std::cell::Cell;
use std::io::{self, Read, Write};
use std::net::Shutdown;
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::net::UnixStream;
use std::ptr;
use std::sync::mpsc;
use std::time::Duration;

use farside_abi::{FAR_BASE, FAR_RANGE};
use farside_cache::{SignalMask, Userfault};
use farside_heap::PAGE_BYTES;
use farside_shelter::shelter;
use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::mm::{Advice, MapFlags, ProtFlags};
use rustix::net::SendFlags;
use rustix::process::{PidfdFlags, PidfdGetfdFlags, Signal};

use crate::backing::is_far;
use crate::descriptors;
use crate::glibc::say_to;
use crate::job::JOB;
use crate::mode::Mode;
use crate::thread::{HEIRLOOM_STACK_BYTES, Thread};

/// The child lets its parent go after this many ticks without a fault, not counting those in which it waited for a core
/// or a disk. A busy machine therefore does not end a child on its way to `exec`.
const IDLE_TICKS: u32 = 25;
const TICK: Duration = Duration::from_millis(10);
/// How long the parent waits for a child that says nothing at all, as when it has been stopped.
const PARENT_PATIENCE: Duration = Duration::from_secs(10);

thread_local! {
    /// The parent's and the child's end of the socket for the fork that this thread is making.
    static SOCKETS: Cell<Option<(UnixStream, UnixStream)>> = const { Cell::new(None) };
}

/// Registers the handlers. Ours come first, so the parent stands still before any library has released its locks.
pub(crate) fn watch() -> io::Result<()> {
    // SAFETY: the handlers live as long as the process.
    match unsafe { libc::pthread_atfork(Some(prepare), Some(in_parent), Some(in_child)) } {
        0 => Ok(()),
        error => Err(io::Error::from_raw_os_error(error)),
    }
}

extern "C" fn prepare() {
    Thread::current().inside(|| {
        // In the shelter, the children of other threads' forks close them.
        let sockets = UnixStream::pair().ok().map(|(parent, child)| (shelter(parent), shelter(child)));
        let _ = SOCKETS.try_with(|cell| cell.set(sockets));
    });
}

fn take_sockets() -> Option<(UnixStream, UnixStream)> {
    SOCKETS.try_with(Cell::take).ok()?
}

extern "C" fn in_parent() {
    // A signal handler would be this thread going on.
    let _signals = SignalMask::block();
    Thread::current().inside(|| {
        if let Some((socket, childs_end)) = take_sockets() {
            drop(childs_end);
            // However that ends, the child has had all that it will get.
            let _ = serve_pages(&socket);
            let _ = socket.shutdown(Shutdown::Both);
        }
    });
}

fn serve_pages(mut socket: &UnixStream) -> io::Result<()> {
    socket.set_read_timeout(Some(PARENT_PATIENCE))?;
    let mut request = [0; size_of::<usize>()];
    loop {
        socket.read_exact(&mut request)?;
        let page = usize::from_ne_bytes(request);
        if !is_far(page) || !page.is_multiple_of(PAGE_BYTES) {
            return Ok(());
        }
        // SAFETY: only the kernel reads the page, and it reports an address that is not readable.
        let sent = unsafe {
            libc::send(
                socket.as_raw_fd(),
                ptr::with_exposed_provenance(page),
                PAGE_BYTES,
                SendFlags::NOSIGNAL.bits().cast_signed(),
            )
        };
        if usize::try_from(sent) != Ok(PAGE_BYTES) {
            return Ok(());
        }
    }
}

extern "C" fn in_child() {
    Mode::Forked.set();
    Thread::current().leave_heap(false);
    Thread::current().inside(|| {
        let socket = take_sockets().map(|(_, childs_end)| childs_end);
        descriptors::close_sheltered(socket.as_ref().map(AsRawFd::as_raw_fd));
        let Some(socket) = socket else { return };
        let (ready, is_ready) = mpsc::sync_channel::<()>(0);
        let descriptor = socket.as_raw_fd();
        // If the thread cannot start, the far range stays unmapped, and touching it is a segmentation fault.
        let _ =
            std::thread::Builder::new().name("farside-fork".into()).stack_size(HEIRLOOM_STACK_BYTES).spawn(move || {
                let pager = Pager::new(descriptor);
                drop(ready);
                pager.map(Pager::run)
            });
        let _ = is_ready.recv();
    });
}

/// The child's thread that fetches pages. It has a descriptor table of its own, so that the child may close or replace
/// any descriptor. `exec` and `exit` end the thread and so close its socket, which is how the parent learns of them.
struct Pager {
    parent: UnixStream,
    userfault: Userfault,
    /// The child has no cache to evict pages, so it may fetch only so much.
    allowance_bytes: usize,
}

impl Pager {
    fn new(socket: i32) -> io::Result<Self> {
        let parent = descriptors::unshare_all_but(socket)?.into();
        let userfault = Userfault::open()?;
        let (start, flags) = (ptr::without_provenance_mut(FAR_BASE), MapFlags::PRIVATE | MapFlags::NORESERVE);
        // SAFETY: the mapping replaces nothing, and is taken away again unless its faults are ours. It is left out of
        // forks, where it would read as zeros.
        unsafe {
            rustix::mm::mmap_anonymous(
                start,
                FAR_RANGE.len(),
                ProtFlags::READ | ProtFlags::WRITE,
                flags | MapFlags::FIXED_NOREPLACE,
            )?;
            let withheld = rustix::mm::madvise(start, FAR_RANGE.len(), Advice::LinuxDontFork).map_err(io::Error::from);
            if let Err(error) = withheld.and_then(|()| userfault.watch(&FAR_RANGE)) {
                rustix::mm::munmap(start, FAR_RANGE.len())?;
                return Err(error);
            }
        }
        Ok(Self { parent, userfault, allowance_bytes: JOB.get().map_or(0, |job| job.budget_bytes / 2) })
    }

    fn run(mut self) {
        let (mut idle_ticks, mut last_cpu_time) = (0, 0);
        loop {
            if let Some(fault) = self.userfault.take_fault() {
                self.fetch(fault.address / PAGE_BYTES * PAGE_BYTES).unwrap_or_else(|why| end_child(why));
                idle_ticks = 0;
            } else if idle_ticks >= IDLE_TICKS {
                let _ = self.parent.shutdown(Shutdown::Both);
                self.sleep(None);
            } else if !self.sleep(Some(TICK)) {
                let (is_asleep, cpu_time) = main_thread_state().unwrap_or((true, 0));
                idle_ticks += u32::from(is_asleep || cpu_time > std::mem::replace(&mut last_cpu_time, cpu_time));
            }
        }
    }

    /// Returns whether a fault came.
    fn sleep(&self, limit: Option<Duration>) -> bool {
        let (userfault, limit) = (self.userfault.as_fd(), limit.and_then(|limit| Timespec::try_from(limit).ok()));
        rustix::event::poll(&mut [PollFd::new(&userfault, PollFlags::IN)], limit.as_ref()) == Ok(1)
    }

    fn fetch(&mut self, page: usize) -> Result<(), &'static str> {
        self.allowance_bytes =
            self.allowance_bytes.checked_sub(PAGE_BYTES).ok_or("read more far memory than half of --local-memory")?;
        let mut bytes = [0; PAGE_BYTES];
        // This thread's signals are blocked, so a closed socket is only an error.
        let asked = self.parent.write_all(&page.to_ne_bytes());
        asked
            .and_then(|()| self.parent.read_exact(&mut bytes))
            .map_err(|_| "touched far memory after its parent had gone on")?;
        // SAFETY: the far range is this thread's to fill, and `bytes` is a page long.
        unsafe { self.userfault.copy(bytes.as_ptr().expose_provenance(), &(page..page + PAGE_BYTES), true) };
        self.userfault.wake(&(page..page + PAGE_BYTES));
        Ok(())
    }
}

/// Whether the child's own thread is asleep, and how many clock ticks it has run for.
fn main_thread_state() -> Option<(bool, u64)> {
    let stat = std::fs::read_to_string(format!("/proc/self/task/{}/stat", std::process::id())).ok()?;
    let fields: Vec<_> = stat.rsplit_once(") ")?.1.split(' ').collect();
    let ticks = |index: usize| fields.get(index)?.parse::<u64>().ok();
    Some((!matches!(fields[0], "R" | "D"), ticks(11)? + ticks(12)?))
}

fn end_child(what_it_did: &str) -> ! {
    let process = rustix::process::getpid();
    // This thread's table has no standard error. It borrows the child's.
    let borrowed = rustix::process::pidfd_open(process, PidfdFlags::empty())
        .and_then(|child| rustix::process::pidfd_getfd(child, libc::STDERR_FILENO, PidfdGetfdFlags::empty()));
    if let Ok(stderr) = borrowed {
        say_to(
            stderr,
            format_args!(
                "a forked child {what_it_did}, and ends here rather than read wrong data. Far memory belongs to one \
             process: use threads, or call `exec` soon after `fork`"
            ),
        );
    }
    loop {
        let _ = rustix::process::kill_process(process, Signal::KILL);
    }
}
