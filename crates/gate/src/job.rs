//! A job's end of the gate.

use std::io;
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd, RawFd};
use std::sync::atomic::{AtomicI32, Ordering::Relaxed};

use farside_shelter::{Courier, shelter};
use rustix::net::RecvFlags;
use rustix::process::{PTracer, Pid, set_ptracer};
use zerocopy::{FromZeros, IntoBytes};

use crate::listener::Stopped;
use crate::messages::{List, Message, Request};
use crate::{Call, Verdict, bypass, handing_back, same_memory};

/// Its process id, or 0 if that is in another namespace.
static GATEKEEPER: AtomicI32 = AtomicI32::new(0);

/// Where a job receives its stopped calls.
pub struct Gate {
    socket: OwnedFd,
}

impl Gate {
    /// Makes [`bypass`](crate::bypass()) work, and makes this process known to the gatekeeper.
    pub fn join() -> io::Result<Self> {
        let number = RawFd::try_from(ask(Request::Join)?).map_err(io::Error::other)?;
        // SAFETY: the gatekeeper has made the descriptor for us.
        let socket = shelter(unsafe { OwnedFd::from_raw_fd(number) });
        if let Ok(gatekeeper) = rustix::net::sockopt::socket_peercred(&socket) {
            GATEKEEPER.store(gatekeeper.pid.as_raw_pid(), Relaxed);
        }
        bypass::map(handing_back::entry)?;
        same_memory::mark()?;
        Ok(Self { socket })
    }

    /// Asks for this process's calls, for as long as the calling thread lives. That must not be the main thread. From then
    /// on a stopped call waits until somebody [serves](Self::serve) it.
    pub fn witness(&self) -> io::Result<()> {
        ask(Request::Witness).map(drop)
    }

    /// Keeps `file` open for as long as the job runs, even if the job closes every descriptor that it has.
    pub fn keep_open(&self, file: BorrowedFd) -> io::Result<()> {
        Message::Keep(file).send(&self.socket)
    }

    /// Decides the next call. False if the gatekeeper has gone. `decide` is also told the address that the call returns to.
    /// Several threads may serve one gate.
    pub fn serve_one(&self, decide: impl Fn(&Call, usize) -> Verdict) -> bool {
        let mut stopped = Stopped::new_zeroed();
        rustix::io::retry_on_intr(|| rustix::net::recv(&self.socket, stopped.as_mut_bytes(), RecvFlags::empty()))
            .is_ok_and(|(bytes, _)| bytes == size_of::<Stopped>())
            && Message::Verdict(stopped.id, decide(&stopped.call(), stopped.return_address)).send(&self.socket).is_ok()
    }
}

/// The listener can put a file at any number in the table of a thread that is stopped.
impl Courier for Gate {
    fn socket(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }

    fn collect(&self, file: BorrowedFd) -> io::Result<()> {
        Message::Parcel(file).send(&self.socket)
    }

    fn deliver(&self, place: BorrowedFd) -> io::Result<()> {
        ask(Request::Deliver(place.as_raw_fd())).map(drop)
    }
}

/// Puts the calling process, a job's forked child, in the gatekeeper's care. It allocates nothing.
pub fn entrust_child(userfault: BorrowedFd, lifeline: BorrowedFd) -> io::Result<()> {
    let number = RawFd::try_from(ask(Request::Entrust)?).map_err(|_| io::ErrorKind::InvalidData)?;
    // SAFETY: the gatekeeper has made the descriptor for us.
    let socket = unsafe { OwnedFd::from_raw_fd(number) };
    Message::Keep(userfault).send(&socket)?;
    Message::Parcel(lifeline).send(&socket)?;
    match rustix::io::retry_on_intr(|| rustix::io::read(&socket, &mut [0]))? {
        0 => Err(rustix::io::Errno::MFILE.into()),
        _ => Ok(()),
    }
}

/// The gatekeeper's process id, once this process has joined the gate. 0 if that is unknown.
pub fn gatekeeper_id() -> i32 {
    GATEKEEPER.load(Relaxed)
}

/// Makes [`bypass`](crate::bypass()) work in a process that has no thread to serve a [`Gate`]. Its calls are then
/// [handed back](crate::handing_back), by the process with the id `gatekeeper`.
pub fn prepare_without_threads(gatekeeper: i32) -> io::Result<()> {
    GATEKEEPER.store(gatekeeper, Relaxed);
    bypass::map(handing_back::entry)
}

/// Undoes [`prepare_without_threads`]. The gatekeeper then takes this process for a local program.
pub fn abandon_preparation() {
    bypass::unmap();
}

/// Lets the gatekeeper [hand calls back](crate::handing_back) to this forked child where Yama lets only ancestors trace a process.
pub fn allow_tracing() {
    if let Some(gatekeeper) = Pid::from_raw(GATEKEEPER.load(Relaxed)) {
        // Without Yama it fails, and is not needed.
        let _ = set_ptracer(PTracer::ProcessID(gatekeeper));
    }
}

/// Whether this process is a job, or descends from one.
pub fn is_behind_gate() -> bool {
    matches!(ask(Request::Greet), Ok(1))
}

/// Has the job put on record that this process does not join it. False if the gatekeeper is dead.
pub fn announce_local_program() -> bool {
    matches!(ask(Request::StayLocal), Ok(1))
}

/// Opens the list of this process's mappings, if it cannot reach `/proc` itself.
pub fn own_mappings() -> io::Result<OwnedFd> {
    let number = RawFd::try_from(ask(Request::Mappings)?).map_err(|_| io::ErrorKind::InvalidData)?;
    // SAFETY: the gatekeeper has made the descriptor for us.
    Ok(unsafe { OwnedFd::from_raw_fd(number) })
}

/// Has the gatekeeper save these addresses, or else all private, anonymous memory. It makes no other system call.
pub fn sync_from_outside(heap: Option<&[Range<usize>]>) -> io::Result<()> {
    let edges = Vec::from_iter(heap.into_iter().flatten().map(|range| [range.start, range.end]));
    ask(Request::Sync(heap.map(|_| List { address: edges.as_ptr().expose_provenance(), count: edges.len() }))).map(drop)
}

/// Visits what this small forked child may have mapped by calls that were not handed back. False if nobody can tell.
/// Only one thread may ask at a time.
pub fn unseen_mappings(mut visit: impl FnMut(Range<usize>)) -> bool {
    for index in (0..).step_by(2) {
        match ask(Request::Unseen(index)) {
            Ok(0) => break,
            Ok(start) => ask(Request::Unseen(index + 1)).into_iter().for_each(|end| visit(start..end)),
            Err(error) => return error.raw_os_error() != Some(libc::ENODATA),
        }
    }
    true
}

pub(crate) fn ask(request: Request) -> io::Result<usize> {
    loop {
        // SAFETY: the call concerns no memory. A signal interrupts it only before the gatekeeper has seen it.
        match unsafe { bypass::by_the_gate(&request.call()) } {
            Err(libc::EINTR) => {}
            result => return result.map_err(io::Error::from_raw_os_error),
        }
    }
}
