//! A fork of the guardian, made when nothing has changed for a while. It takes over if the guardian dies before the next change.

use std::io::{self, PipeWriter, Read};
use std::os::fd::AsFd;
use std::time::{Duration, Instant};

use farside_abi::FAR_RANGE;
use rustix::event::epoll::{self, EventData, EventFlags};
use rustix::process::{Pid, Signal, WaitOptions};

use super::readers::Readers;
use super::{Guardian, Source, userfault};

const QUIET_TIME: Duration = Duration::from_millis(50);

pub(crate) struct Standby {
    id: Pid,
    _lifeline: PipeWriter,
}

/// The pages that hold keys are wiped in a fork, and the standby needs them.
fn keep_keys_on_fork() {
    let (mappings, mut range) = (std::fs::read_to_string("/proc/self/smaps").unwrap_or_default(), (0, 0));
    for line in mappings.lines() {
        let edge = |text| usize::from_str_radix(text, 16).ok();
        let edges = line.split(' ').next().and_then(|it| it.split_once('-'));
        range = edges.and_then(|(start, end)| edge(start).zip(edge(end))).unwrap_or(range);
        if line.starts_with("VmFlags:") && line.contains(" wf") {
            // SAFETY: the advice changes no byte.
            unsafe { libc::madvise(range.0 as *mut _, range.1 - range.0, libc::MADV_KEEPONFORK) };
        }
    }
}

impl Guardian {
    /// Call it before anything changes that the standby would have to know.
    pub(crate) fn dismiss_standby(&mut self) {
        self.changed_at = Instant::now();
        if let Some(standby) = self.standby.take() {
            let _ = rustix::process::kill_process(standby.id, Signal::KILL);
            let _ = rustix::process::waitpid(Some(standby.id), WaitOptions::empty());
        }
    }

    /// It returns in the standby too, if that takes over.
    pub(crate) fn appoint_standby(&mut self) -> io::Result<()> {
        let is_quiet = self.changed_at.elapsed() >= QUIET_TIME
            && self.readers.are_idle()
            && self.syncs.is_empty()
            && self.heaps.values().all(|(heap, _)| !heap.borrow().is_being_trimmed && heap.borrow_mut().flush());
        if self.standby.is_some() || self.descendants.is_empty() || !is_quiet {
            return Ok(());
        }
        let (mut reader, writer) = io::pipe()?;
        userfault::forget_last_event();
        keep_keys_on_fork();
        // SAFETY: the other threads are idle, and the child uses nothing of theirs.
        match unsafe { libc::fork() } {
            -1 => Err(io::Error::last_os_error()),
            0 => {
                drop(writer);
                let _ = reader.read(&mut [0]);
                if userfault::was_last_event_a_change() || self.take_over().is_err() {
                    std::process::abort();
                }
                Ok(())
            }
            id => {
                self.standby = Pid::from_raw(id).map(|id| Standby { id, _lifeline: writer });
                Ok(())
            }
        }
    }

    fn take_over(&mut self) -> io::Result<()> {
        epoll::delete(&self.poller, self.readers.bell.as_fd())?;
        std::mem::forget(std::mem::replace(&mut self.readers, Readers::new()?));
        let key = EventData::new_u64(Source::Readers.key());
        epoll::add(&self.poller, self.readers.bell.as_fd(), key, EventFlags::IN)?;
        for (heap, _) in self.heaps.values() {
            let heap = &mut *heap.borrow_mut();
            std::mem::forget(heap.owner.take());
            heap.copies.forget_owner();
            heap.is_untrimmed = true;
        }
        for one in self.descendants.values() {
            one.snapshot.borrow_mut().empty_window();
            one.userfault.iter().for_each(|userfault| userfault.wake(&FAR_RANGE));
        }
        self.generation += 1;
        Ok(())
    }
}
