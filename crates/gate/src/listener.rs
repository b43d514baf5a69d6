//! The kernel's end of the gate: taking stopped calls from the filter, and answering them.

use std::ffi::c_long;
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd, RawFd};

use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes};

use crate::filter::AUDIT_ARCH_X86_64;
use crate::foreign::X32_BIT;
use crate::{Call, Verdict};

/// `struct seccomp_notif`: a call whose thread is waiting for an answer.
#[derive(Clone, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(crate) struct Stopped {
    pub id: u64,
    pub thread: i32,
    flags: u32,
    number: i32,
    architecture: u32,
    pub return_address: usize,
    arguments: [usize; 6],
}

impl Stopped {
    /// Whether both are the same instruction of the same thread, with the same registers.
    pub fn is_like(&self, other: &Self) -> bool {
        let traits = |it: &Self| (it.thread, it.number, it.return_address, it.arguments);
        traits(self) == traits(other)
    }

    pub fn call(&self) -> Call {
        let mark = if self.architecture == AUDIT_ARCH_X86_64 { 0 } else { X32_BIT };
        Call { number: c_long::from(self.number) | mark, arguments: self.arguments, thread: Some(self.thread) }
    }
}

pub(crate) struct Listener(pub OwnedFd);

impl Listener {
    /// Fails if a signal has interrupted the call since it was stopped. It then comes again.
    pub fn take(&self) -> io::Result<Stopped> {
        let mut stopped = Stopped::new_zeroed();
        // SAFETY: the request and its argument match.
        unsafe { self.request(libc::SECCOMP_IOCTL_NOTIF_RECV, &mut stopped) }.map(|_| stopped)
    }

    /// A caller that is not killed gets exactly this result. It may be interrupted instead of being let proceed, which has done nothing yet.
    pub fn answer(&self, id: u64, verdict: Verdict) {
        const PROCEED: u32 = 1;
        if verdict != Verdict::Proceed {
            self.make_uninterruptible(id);
        }
        let (value, error, flags) = match verdict {
            Verdict::Proceed => (0, 0, PROCEED),
            Verdict::Return(Ok(value)) => (value as u64, 0, 0),
            Verdict::Return(Err(error)) => (0, -error, 0),
        };
        let mut answer = libc::seccomp_notif_resp { id, val: value.cast_signed(), error, flags };
        // SAFETY: the request and its argument match. It fails only if the caller has been killed.
        let _ = unsafe { self.request(libc::SECCOMP_IOCTL_NOTIF_SEND, &mut answer) };
    }

    /// Returns once no signal but a fatal one can end a call's wait.
    ///
    /// A caller goes into that kind of sleep only when it next wakes. Before Linux 6.12.53 and 6.17.3 (commit cce436aafc2a), one that a
    /// signal wakes first throws away an answer that has come meanwhile, and makes its call again: a second `munmap`, say. So it is woken
    /// here, to take a descriptor. It refuses that, as no limit on open files allows the number.
    fn make_uninterruptible(&self, id: u64) {
        let is_interrupted = |error: io::Error| error.kind() == io::ErrorKind::Interrupted;
        while self.add_descriptor(id, self.0.as_fd(), Some(RawFd::MAX)).is_err_and(is_interrupted) {}
    }

    /// Gives the caller's process a copy of `file`, at `number` or else at the lowest. Returns its number there.
    pub fn give(&self, stopped: &Stopped, file: BorrowedFd, number: Option<RawFd>) -> io::Result<usize> {
        self.add_descriptor(stopped.id, file, number)
    }

    fn add_descriptor(&self, id: u64, file: BorrowedFd, number: Option<RawFd>) -> io::Result<usize> {
        let (srcfd, newfd_flags) = (file.as_raw_fd().cast_unsigned(), libc::O_CLOEXEC.cast_unsigned());
        const AT_NUMBER: u32 = 1;
        let (flags, newfd) = number.map_or((0, 0), |number| (AT_NUMBER, number.cast_unsigned()));
        let mut gift = libc::seccomp_notif_addfd { id, flags, srcfd, newfd, newfd_flags };
        // SAFETY: the request and its argument match.
        unsafe { self.request(libc::SECCOMP_IOCTL_NOTIF_ADDFD, &mut gift) }
    }

    /// # Safety
    /// `T` is the request's argument.
    unsafe fn request<T>(&self, request: libc::Ioctl, argument: &mut T) -> io::Result<usize> {
        // SAFETY: passed on to the caller.
        let returned = unsafe { libc::ioctl(self.0.as_raw_fd(), request, std::ptr::from_mut(argument)) };
        usize::try_from(returned).map_err(|_| io::Error::last_os_error())
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::thread::JoinHandleExt;
    use std::sync::mpsc;
    use std::thread::JoinHandle;

    use super::*;

    /// Starts a thread behind a gate of its own, which makes so many stopped calls, and returns their results.
    fn start_caller(calls: usize) -> (Listener, JoinHandle<Vec<c_long>>) {
        let (sender, receiver) = mpsc::channel();
        let caller = std::thread::spawn(move || {
            sender.send(crate::install().unwrap().unwrap()).unwrap();
            // SAFETY: no kernel knows that advice.
            let call = |_| unsafe { libc::syscall(libc::SYS_madvise, 0_usize, 0_usize, crate::REQUEST_ADVICE) };
            (0..calls).map(call).collect()
        });
        (Listener(receiver.recv().unwrap()), caller)
    }

    #[test]
    fn a_caller_can_be_made_to_sleep_through_signals() {
        let (listener, caller) = start_caller(1);
        let stopped = listener.take().unwrap();
        let state = || {
            let stat = std::fs::read_to_string(format!("/proc/self/task/{}/stat", stopped.thread)).unwrap();
            stat.rsplit(") ").next().unwrap().chars().next().unwrap()
        };
        // It is also uninterruptible while it waits for the filter's lock, which nobody holds here.
        let sleeping_state = || std::iter::repeat_with(state).find(|&state| state != 'R').unwrap();
        listener.make_uninterruptible(stopped.id);
        assert_eq!(sleeping_state(), 'D');
        listener.answer(stopped.id, Verdict::Return(Ok(7)));
        assert_eq!(caller.join().unwrap(), [7]);
    }

    /// Without `make_uninterruptible` it fails only on a kernel that lacks commit cce436aafc2a.
    #[test]
    fn no_signal_makes_a_caller_lose_its_answer() {
        const CALLS: usize = 2000;
        extern "C" fn ignore(_: i32) {}
        // SAFETY: the handler does nothing. `signal` has interrupted calls start again.
        unsafe { libc::signal(libc::SIGUSR1, ignore as *const () as usize) };
        let (listener, caller) = start_caller(CALLS);
        for served in 0..CALLS {
            let stopped = std::iter::repeat_with(|| listener.take()).find_map(Result::ok).unwrap();
            // SAFETY: the thread has not been joined.
            unsafe { libc::pthread_kill(caller.as_pthread_t(), libc::SIGUSR1) };
            listener.answer(stopped.id, Verdict::Return(Ok(served)));
        }
        // A call that is still to be made now fails.
        drop(listener);
        let results = caller.join().unwrap();
        assert_eq!(results.iter().zip(0..).find(|&(&result, served)| result != served), None);
    }
}
