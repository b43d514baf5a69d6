//! The forked children of jobs, which the gatekeeper looks after because it outlives both.
//!
//! A job's guardian serves such a child's page faults. If the child's userfaultfd were closed with that process, the child would read
//! zeros. So each child entrusts the gatekeeper with a copy, and with a *lifeline* whose other end only the guardian has. The children
//! with one lifeline are a *family*. Some time after it has closed, they are killed together if any of them needs a page.
//!
//! A process can do this only to itself and to a family that it was born into, so it gains no power over strangers.

use std::collections::btree_map::{BTreeMap, Entry};
use std::ffi::c_int;
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};

use farside_abi::{FAR_BASE, FAR_RANGE, PAGE_BYTES};
use farside_shelter::proc::Stat;
use farside_shelter::userfault::request;
use farside_shelter::{Kept, Poller};
use linux_raw_sys::ioctl::UFFDIO_WRITEPROTECT;
use rustix::event::epoll::EventFlags;
use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::io::Errno;
use rustix::net::SendFlags;
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, Signal};
use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, timerfd_create, timerfd_settime};

use crate::Call;
use crate::handing_back::maps_c_library;
use crate::messages::Message;
use crate::rules::MADV_GUARD_INSTALL;
use crate::sources::Source;

/// This advice empties pages without an event on the userfaultfd, so a child's job would fill them again. Or it undoes such advice.
pub const UNSEEN_ADVICE: [c_int; 3] = [MADV_GUARD_INSTALL, MADV_GUARD_INSTALL + 1, libc::MADV_WIPEONFORK];

const CANNOT_REMAP: &str = "farside: refused a forked child's `mremap` of far memory by a bare instruction. That takes `ptrace`, \
    and the child has another tracer or may not be traced. Call the C library's `mremap` or `syscall`\n";
const CANNOT_SET_USER: &str = "farside: refused a forked child's change of user by a bare instruction. That takes `ptrace`, \
    and the child has another tracer or may not be traced. Call the C library's `setuid` or `syscall`\n";
const CANNOT_LOAD: &str = "farside: refused a second copy of the C library in a forked child, as the child of its `fork` could not \
    read far memory. That takes `ptrace`, and the child has another tracer or may not be traced. Load it before the fork\n";
const ENDING_TIME: Timespec = Timespec { tv_sec: 30, tv_nsec: 0 };
/// A `uffd_msg` has this size, and begins with the kind of its event.
const EVENT_BYTES: usize = 32;
const EVENT_PAGEFAULT: u8 = 0x12;

#[derive(Default)]
pub(crate) struct Children {
    /// By a number that rises, so parents come before their children.
    all: BTreeMap<u64, Child>,
    next_number: u64,
    /// By the cookie of the lifeline, which the kernel gives to no other socket.
    families: BTreeMap<u64, Family>,
}

struct Child {
    process: i32,
    handle: Kept,
    /// On which its two files come.
    socket: Option<Kept>,
    userfault: Option<Kept>,
    family: Option<u64>,
}

enum Family {
    /// The guardian lives, and this is the lifeline.
    Served(Kept),
    /// It has just gone, and this timer gives the job's agent time to end the whole job. Nobody must see a child die before that.
    Bereaved(Kept),
    Orphaned,
    Condemned,
}

/// Whether the memory for which a userfaultfd was made still exists. Nothing of it may be write-protected.
///
/// It can outlast its process's end or `exec`, so this says nothing of what that process runs now: see [`has_called_exec`].
pub fn has_memory(userfault: &Kept) -> bool {
    let ask = |userfault: BorrowedFd| {
        let mut unprotect = [FAR_BASE, PAGE_BYTES, 0];
        // SAFETY: that is a `uffdio_writeprotect`.
        let result = unsafe { request(userfault, UFFDIO_WRITEPROTECT, &mut unprotect) };
        result.err().is_none_or(|error| matches!(error.raw_os_error(), Some(libc::ENOENT | libc::EAGAIN)))
    };
    userfault.with(ask).unwrap_or(true)
}

/// Whether the forked child with this `handle` has become another program. False if `/proc` does not say.
pub fn has_called_exec(handle: BorrowedFd) -> bool {
    let flags = || {
        // This id is in the namespace of `/proc`, whichever that is.
        let description = std::fs::read_to_string(format!("/proc/thread-self/fdinfo/{}", handle.as_raw_fd())).ok()?;
        let process = description.lines().find_map(|line| line.strip_prefix("Pid:"))?.trim();
        Stat::Flags.in_text::<u32>(&std::fs::read(format!("/proc/{process}/task/{process}/stat")).ok()?)
    };
    flags().is_some_and(|flags| flags & libc::PF_FORKNOEXEC.cast_unsigned() == 0)
}

/// Whether a stopped call may be a fork. The runtime's own are not stopped, so the new process would have no far memory.
/// Callers of `clone3` fall back on `clone`, whose flags can be seen.
pub(crate) fn is_fork(call: &Call) -> bool {
    matches!(call.number, libc::SYS_fork | libc::SYS_clone3)
        || call.number == libc::SYS_clone && call.int(0) & libc::CLONE_VM == 0
}

impl Children {
    /// Takes on a process that has the other end of `socket`.
    pub fn admit(&mut self, poller: &Poller, process: i32, socket: OwnedFd) -> io::Result<()> {
        // A process has an entry for each ancestor that serves it.
        let is_stale = |child: &Child| child.process == process && !child.has_memory();
        let stale: Vec<_> = self.all.iter().filter(|(_, child)| is_stale(child)).map(|(&number, _)| number).collect();
        stale.into_iter().for_each(|number| self.remove(poller, number));
        let handle = rustix::process::pidfd_open(Pid::from_raw(process).ok_or(Errno::SRCH)?, PidfdFlags::empty())?;
        let (handle, socket, number) = (Kept::new(handle)?, Kept::new(socket)?, self.next_number);
        poller.add(&handle, Source::ChildsEnd(number).key(), EventFlags::IN)?;
        poller.add(&socket, Source::ChildsSocket(number).key(), EventFlags::IN)?;
        self.all.insert(number, Child { process, handle, socket: Some(socket), userfault: None, family: None });
        self.next_number += 1;
        Ok(())
    }

    /// Why a stopped call must fail, if it is a served child's and its job could not follow it.
    pub fn objection(&self, call: &Call, is_callers: impl Fn(i32) -> bool) -> Option<Errno> {
        let [address, bytes, new_bytes, ..] = call.arguments;
        let must_move = call.int(3) & (libc::MREMAP_FIXED | libc::MREMAP_DONTUNMAP) != 0;
        let (error, message) = match call.number {
            libc::SYS_mremap if FAR_RANGE.contains(&address) && (new_bytes > bytes || must_move) => {
                (Errno::NOMEM, Some(CANNOT_REMAP))
            }
            number if crate::sets_user(number) => (Errno::PERM, Some(CANNOT_SET_USER)),
            _ if maps_c_library(call) => (Errno::PERM, Some(CANNOT_LOAD)),
            libc::SYS_madvise if FAR_RANGE.contains(&address) && UNSEEN_ADVICE.contains(&call.int(2)) => {
                (Errno::INVAL, None)
            }
            libc::SYS_process_madvise if UNSEEN_ADVICE.contains(&call.int(3)) => (Errno::INVAL, None),
            _ if is_fork(call) => (Errno::NOSYS, None),
            _ => return None,
        };
        let child = self.all.values().find(|child| is_callers(child.process) && child.is_forked())?;
        if let Some(message) = message {
            let _ = child.handle.with(|handle| tell_process(handle, message));
        }
        Some(error)
    }

    pub fn hear_socket(&mut self, poller: &Poller, number: u64) {
        let Some(child) = self.all.get_mut(&number) else { return };
        let is_understood = match child.socket.as_ref().map_or(Ok(None), Message::receive) {
            Ok(None) => true,
            Ok(Some(Message::Keep(file))) => (child.userfault = file, true).1,
            Ok(Some(Message::Parcel(Some(lifeline)))) if child.userfault.is_some() => {
                self.join_family(poller, number, lifeline).is_ok()
            }
            _ => false,
        };
        if !is_understood {
            self.remove(poller, number);
        }
    }

    fn join_family(&mut self, poller: &Poller, number: u64, lifeline: Kept) -> io::Result<()> {
        let cookie = lifeline.with(|lifeline| rustix::net::sockopt::socket_cookie(lifeline))??;
        if let Entry::Vacant(family) = self.families.entry(cookie) {
            poller.add(&lifeline, Source::Lifeline(cookie).key(), EventFlags::RDHUP)?;
            family.insert(Family::Served(lifeline));
        }
        let child = self.all.get_mut(&number).ok_or(Errno::SRCH)?;
        child.family = Some(cookie);
        child.follow(poller, number, &self.families[&cookie]);
        let socket = child.socket.take().ok_or(Errno::SRCH)?;
        // The child waits for this byte. If anything has failed, its socket is closed instead.
        let _ = socket.with(|socket| rustix::net::send(socket, &[0], SendFlags::NOSIGNAL | SendFlags::DONTWAIT));
        Ok(())
    }

    /// A family's guardian has gone, or its timer has run out.
    pub fn hear_lifeline(&mut self, poller: &Poller, cookie: u64) {
        let Some(family @ (Family::Served(file) | Family::Bereaved(file))) = self.families.get(&cookie) else { return };
        poller.remove(file);
        let start_timer = || {
            let timer = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
            let once = Itimerspec { it_interval: Timespec::default(), it_value: ENDING_TIME };
            timerfd_settime(&timer, TimerfdTimerFlags::empty(), &once)?;
            let timer = Kept::new(timer)?;
            poller.add(&timer, Source::Lifeline(cookie).key(), EventFlags::IN).map(|()| timer)
        };
        let timer = matches!(family, Family::Served(_)).then(start_timer).and_then(io::Result::ok);
        self.set_fate(poller, cookie, timer.map_or(Family::Orphaned, Family::Bereaved));
    }

    pub fn hear_userfault(&mut self, poller: &Poller, number: u64) {
        let Some(child @ Child { userfault: Some(userfault), family: Some(cookie), .. }) = self.all.get(&number) else {
            return;
        };
        if !child.has_memory() {
            return self.remove(poller, number);
        }
        let is_fault = |userfault: BorrowedFd| {
            let mut event = [0; EVENT_BYTES];
            // The child could have made the descriptor wait.
            let _ = rustix::io::ioctl_fionbio(userfault, true);
            rustix::io::read(userfault, &mut event).is_ok() && event[0] == EVENT_PAGEFAULT
        };
        if userfault.with(is_fault).unwrap_or(false) && matches!(self.families[cookie], Family::Orphaned) {
            child.explain();
            self.set_fate(poller, *cookie, Family::Condemned);
        }
    }

    fn set_fate(&mut self, poller: &Poller, cookie: u64, fate: Family) {
        let members = self.all.iter().filter(|(_, child)| child.family == Some(cookie));
        members.for_each(|(&number, child)| child.follow(poller, number, &fate));
        self.families.insert(cookie, fate);
    }

    /// Forgets a child. Call it only when that has ended, or does not depend on a job.
    pub fn remove(&mut self, poller: &Poller, number: u64) {
        let Some(child) = self.all.remove(&number) else { return };
        child.userfault.iter().for_each(|userfault| poller.remove(userfault));
        if let Some(cookie) = child.family
            && self.all.values().all(|other| other.family != child.family)
            && let Some(Family::Served(lifeline) | Family::Bereaved(lifeline)) = self.families.remove(&cookie)
        {
            poller.remove(&lifeline);
        }
    }
}

impl Child {
    /// While this holds, somebody may still use the memory with which it came, so its userfaultfd must stay open.
    fn has_memory(&self) -> bool {
        self.userfault.as_ref().is_some_and(has_memory)
    }

    /// Whether it is still the process that came, and not another program.
    fn is_forked(&self) -> bool {
        self.has_memory() && !self.handle.with(has_called_exec).unwrap_or(false)
    }

    /// Does to it what has become of its family.
    fn follow(&self, poller: &Poller, number: u64, family: &Family) {
        let watch = |userfault: &Kept| {
            poller
                .add(userfault, Source::ChildsFault(number).key(), EventFlags::IN)
                .and_then(|()| userfault.with(wake))
                .is_ok()
        };
        let may_live = match family {
            Family::Served(_) | Family::Bereaved(_) => true,
            Family::Orphaned => self.userfault.as_ref().is_some_and(watch),
            Family::Condemned => false,
        };
        if !may_live && self.is_forked() {
            // Its userfaultfd stays open until it has gone. Without the right to kill it, it waits for ever instead.
            let _ = self.handle.with(|handle| rustix::process::pidfd_send_signal(handle, Signal::KILL));
        }
    }

    fn explain(&self) {
        const WHY: &str = "farside: the child of a `fork` has touched far memory after its job's guardian had been \
            killed. It is killed too, with the job's other forked children, rather than read wrong data\n";
        let _ = self.handle.with(|handle| tell_process(handle, WHY));
    }
}

/// Writes to the standard error of the process with this `handle`, if it may and can do so at once. Says whether it has.
pub fn tell_process(handle: BorrowedFd, text: &str) -> bool {
    let stderr = rustix::process::pidfd_getfd(handle, libc::STDERR_FILENO, PidfdGetfdFlags::empty());
    stderr.is_ok_and(|stderr| is_writable(stderr.as_fd()) && rustix::io::write(stderr, text.as_bytes()).is_ok())
}

/// The guardian may have read of a fault and not answered it. A thread that is woken faults anew.
fn wake(userfault: BorrowedFd) {
    let _ = farside_shelter::userfault::wake(userfault, &FAR_RANGE);
}

fn is_writable(file: BorrowedFd) -> bool {
    rustix::event::poll(&mut [PollFd::new(&file, PollFlags::OUT)], Some(&Timespec::default())) == Ok(1)
}
