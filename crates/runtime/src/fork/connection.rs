//! A forked process's connections to the job's guardian: one for each ancestor whose heap it has inherited.

use std::os::fd::{BorrowedFd, FromRawFd, IntoRawFd, OwnedFd};
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicU32, AtomicU64, Ordering::Relaxed};

use super::spares;
use crate::job::{JOB, Job, MAX_GENERATIONS};

/// By the ancestor's generation.
static CONNECTIONS: [Connection; MAX_GENERATIONS] = [const { Connection::none() }; _];

pub(super) struct Connection {
    socket: AtomicI32,
    /// By which to tell that the socket has not been replaced.
    inode: AtomicU64,
    /// The id of the process that has it.
    owner: AtomicU32,
    /// During a fork: the child's end of its own.
    childs: AtomicI32,
    /// The next message on the socket has a copy of this process's userfaultfd.
    pub has_parked_userfault: AtomicBool,
}

/// The processes whose heaps this one has, the youngest first.
pub(super) fn lineage() -> impl Iterator<Item = &'static Job> {
    std::iter::successors(JOB.get(), |job| job.older)
}

/// The ancestors whose heaps are served to this process, each with the connection for it.
pub(super) fn servers() -> impl Iterator<Item = (&'static Job, &'static Connection)> {
    lineage().map(|job| (job, Connection::to(job))).filter(|(_, connection)| connection.socket.load(Relaxed) >= 0)
}

impl Connection {
    const fn none() -> Self {
        Self {
            socket: AtomicI32::new(-1),
            inode: AtomicU64::new(0),
            owner: AtomicU32::new(0),
            childs: AtomicI32::new(-1),
            has_parked_userfault: AtomicBool::new(false),
        }
    }

    pub fn to(job: &Job) -> &'static Self {
        &CONNECTIONS[job.generation()]
    }

    pub fn set(&self, socket: OwnedFd, inode: u64) {
        self.owner.store(std::process::id(), Relaxed);
        self.inode.store(inode, Relaxed);
        self.socket.store(socket.into_raw_fd(), Relaxed);
    }

    /// The child of a `vfork` has none, nor has a process that has closed it.
    pub fn socket(&self) -> Option<BorrowedFd<'static>> {
        let socket = self.socket.load(Relaxed);
        let is_open =
            self.owner.load(Relaxed) == std::process::id() && spares::is_socket(socket, self.inode.load(Relaxed));
        // SAFETY: it is open, and the runtime closes it only in a new child.
        is_open.then(|| unsafe { BorrowedFd::borrow_raw(socket) })
    }

    pub fn close_parents(&self) {
        spares::close_if(self.socket.load(Relaxed), self.inode.load(Relaxed));
    }

    pub fn keep_childs(&self, socket: OwnedFd) {
        self.childs.store(socket.into_raw_fd(), Relaxed);
    }

    pub fn take_childs(&self) -> Option<OwnedFd> {
        // SAFETY: `keep_childs` has given it up.
        Some(self.childs.swap(-1, Relaxed))
            .filter(|&socket| socket >= 0)
            .map(|socket| unsafe { OwnedFd::from_raw_fd(socket) })
    }

    /// The numbers of all that are kept for the child.
    pub fn all_childs() -> [i32; MAX_GENERATIONS] {
        CONNECTIONS.each_ref().map(|connection| connection.childs.load(Relaxed))
    }
}
