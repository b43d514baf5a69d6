//! What becomes of the forked descendants when the job exits, or becomes another program, and so ends their snapshots.
//!
//! A child on its way to `exec`, or still at work on far memory, is waited for. But a child may itself be waiting for the
//! job's end. So its *grace* is over once it has slept for a quarter of a second since its last fault, or has taken no fault
//! for ten seconds. It is then given the rest of its snapshot as local memory, and needs the job no more; and so is one that
//! is still at work after ten seconds.
//!
//! If the machine has no room for that, a job that exits [feigns its end](crate::fork::feint), for which the child may be waiting. Then it
//! waits until the child has taken no fault for ten seconds, and gives up. It never leaves a child that depends on it, as its
//! status could not show the child's fate.

use std::ffi::c_int;
use std::path::Path;
use std::sync::mpsc::{self, Sender};
use std::time::{Duration, Instant};

use farside_abi::LINE_BYTES;
use farside_launch::memory::{MEMINFO, spare_bytes};
use rustix::fs::{Dir, Mode, OFlags};

use super::memory::MOST_READ_BYTES;
use super::{Descendant, Errand, Server};

pub(super) const TICK: Duration = Duration::from_millis(10);
const SLEEPING_TICKS: u32 = 25;
const LONGEST_GRACE: Duration = Duration::from_secs(10);
/// Descendants are given at most this fraction of the memory that is to spare.
const SPARE_DIVISOR: u64 = 2;

#[derive(Default)]
pub(super) struct Grace {
    since: Option<Instant>,
    sleeping_ticks: u32,
}

impl Grace {
    fn is_over_after_tick(&mut self, process_id: Option<i32>) -> bool {
        self.since.get_or_insert_with(Instant::now);
        let is_over = self.sleeping_ticks >= SLEEPING_TICKS || self.has_lasted_longest();
        if let Some(process_id) = process_id.filter(|_| !is_over) {
            self.sleeping_ticks += u32::from(farside_shelter::privately(|| is_asleep(process_id)) != Some(false));
        }
        is_over
    }

    fn has_lasted_longest(&self) -> bool {
        self.since.is_some_and(|since| since.elapsed() >= LONGEST_GRACE)
    }
}

/// How the job's wish to leave has ended.
pub(in crate::fork) enum Parting {
    /// No descendant needs it. The server admits no other until this is dropped.
    Done(#[expect(dead_code, reason = "it is only dropped")] Sender<()>),
    /// There is no room for the snapshot of one that is idle. These processes have asked for these signals at their parent's end.
    NoRoom(Vec<(i32, c_int)>),
}

/// A thread that waits for the parting.
pub(super) struct Leaver {
    /// It is sent `None` in each tick until then.
    pub answer: Sender<Option<Parting>>,
    /// It wants to hear that there is no room only when there is no hope left.
    pub is_patient: bool,
}

impl Server {
    /// Call it once in each [`TICK`] while the job wants to leave.
    pub(super) fn part(&mut self) {
        for (_, one) in self.descendants.extract_if(|_, one| one.is_endowed && one.reads == 0) {
            if let Some(userfault) = &one.userfault {
                one.memory.unwatch(userfault);
            }
            one.stop_polling(&self.poller);
        }
        if self.descendants.is_empty() {
            let (pause, resumed) = mpsc::channel();
            self.leaving.drain(..).for_each(|leaver| _ = leaver.answer.send(Some(Parting::Done(pause.clone()))));
            self.parting_since = None;
            drop(pause);
            // Only an `exec` that fails comes back. Otherwise another thread's `fork` never returns in its child.
            let _ = resumed.recv();
            return;
        }
        self.leaving.iter().for_each(|leaver| _ = leaver.answer.send(None));
        let is_awaited = |one: &mut Descendant| one.reads > 0 || !one.grace.is_over_after_tick(one.process_id);
        let is_any_awaited = self.descendants.values_mut().map(is_awaited).fold(false, |any, one| any | one);
        let is_overdue = self.parting_since.get_or_insert_with(Instant::now).elapsed() >= LONGEST_GRACE;
        if is_any_awaited && !is_overdue {
            return;
        }
        self.parting_since = None;
        if self.endow() || is_any_awaited {
            return;
        }
        let is_hopeless = self.descendants.values().all(|one| one.grace.has_lasted_longest());
        for leaver in self.leaving.extract_if(.., |leaver| is_hopeless || !leaver.is_patient) {
            let signals = self.descendants.values().filter_map(|one| one.process_id.zip(one.death_signal));
            let _ = leaver.answer.send(Some(Parting::NoRoom(signals.collect())));
            self.descendants.values_mut().for_each(|one| one.grace = Grace::default());
        }
    }

    /// Starts to deliver all of their snapshots to those descendants for which there is room. Says whether there are any.
    fn endow(&mut self) -> bool {
        let mut room_bytes =
            farside_shelter::privately(|| spare_bytes(Path::new(MEMINFO))).unwrap_or_else(free_bytes) / SPARE_DIVISOR;
        for (&number, one) in
            self.descendants.iter_mut().filter(|(_, one)| one.is_served && !one.is_endowed && one.memory.can_be_left())
        {
            let mut snapshot = one.snapshot.borrow_mut();
            let Some(time) = snapshot.time() else { continue };
            let lines = self.job.cache.forks.lines_to_read(time);
            let Some(left_bytes) = room_bytes.checked_sub((lines.len() * LINE_BYTES) as u64) else { continue };
            if !snapshot.close_window() {
                continue;
            }
            (room_bytes, one.is_endowed) = (left_bytes, true);
            for start in lines.into_iter().flat_map(|line| (line..line + LINE_BYTES).step_by(MOST_READ_BYTES)) {
                one.reads += 1;
                let _ = self.errands.send(Errand::Read { number, time, range: start..start + MOST_READ_BYTES });
            }
        }
        self.descendants.values().any(|one| one.is_endowed)
    }
}

/// Whether none of a process's threads is running, or waiting for a core, a disk or a page.
fn is_asleep(process_id: i32) -> Option<bool> {
    // The standard library would list them by `opendir`, which calls the program's `malloc`. A halted thread may hold its lock.
    let folder = format!("/proc/{process_id}/task");
    let threads = rustix::fs::open(&folder, OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty()).and_then(Dir::new);
    for thread in threads.ok()? {
        let Ok(id) = thread.ok()?.file_name().to_string_lossy().parse::<u32>() else { continue };
        let stat = std::fs::read_to_string(format!("{folder}/{id}/stat")).ok()?;
        if stat.rsplit_once(") ")?.1.starts_with(['R', 'D']) {
            return Some(false);
        }
    }
    Some(true)
}

/// The machine's free memory, for a job that has lost `/proc` by `chroot`.
fn free_bytes() -> u64 {
    // SAFETY: zeros are a valid `sysinfo`, and the call only fills it in.
    unsafe {
        let mut machine: libc::sysinfo = std::mem::zeroed();
        libc::sysinfo(&raw mut machine);
        machine.freeram * u64::from(machine.mem_unit)
    }
}
