//! The sampler's thread.

use std::io;
use std::sync::atomic::Ordering::{Relaxed, Release};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use farside_launch::{Cost, Sample, Samples, ThreadTime};
use farside_shelter::PerProcess;

use crate::slot::{SAMPLER, Slot, bit, slots};
use crate::stack;

const TICK: Duration = Duration::from_millis(10);
/// A longer gap between ticks means that the whole job was stopped.
const LONGEST_TICK: Duration = Duration::from_millis(200);
/// One thread's next events are sampled once in this many ticks.
const TICKS_AN_ARMING: usize = 3;
/// The slots of threads that have ended are freed once in this many ticks.
const TICKS_A_REAPING: usize = 10;
/// Bounds on what waits for an agent that has stopped asking: about 1 MiB in all.
const MAX_WAITING_WORDS: usize = 1 << 16;
const MAX_WAITING_THREADS: usize = 4096;
const STACK_BYTES: usize = 128 << 10;

static WAITING: PerProcess<Mutex<Samples>> = PerProcess::empty();

fn waiting() -> MutexGuard<'static, Samples> {
    WAITING.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Starts the sampler's thread.
pub fn start() -> io::Result<()> {
    crate::slot::forget_totals();
    let thread = std::thread::Builder::new().name("farside-sampler".into()).stack_size(STACK_BYTES).spawn(run)?;
    SAMPLER.get_or_init(|| thread.thread().clone());
    Ok(())
}

/// All that has been sampled since the last call.
pub fn take_samples() -> Samples {
    keep(stack::collect());
    std::mem::take(&mut waiting())
}

fn keep(samples: impl Iterator<Item = Sample>) {
    for sample in samples {
        let stacks = &mut waiting().stacks;
        if stacks.iter().map(|sample| 8 + sample.words.len()).sum::<usize>() < MAX_WAITING_WORDS {
            stacks.push(sample);
        }
    }
}

fn run() {
    // SAFETY: this thread uses only the files that `stack` opens.
    let may_open_files = unsafe { farside_shelter::use_private_descriptors(&[]) }.is_ok();
    let read_blocked = |slot: &Slot| {
        let id = Some(slot.subject.load(Relaxed)).filter(|_| may_open_files);
        keep(id.and_then(|id| stack::copy_blocked(id, || slot.take_wanted())).into_iter());
    };
    let (mut ticked_at, mut ticks, mut turns) = (Instant::now(), 0, [0; 2]);
    loop {
        // A fault's handler wakes us early if it has an event to be sampled.
        std::thread::park_timeout(TICK.saturating_sub(ticked_at.elapsed()));
        let elapsed = ticked_at.elapsed();
        if elapsed >= TICK {
            (ticked_at, ticks) = (ticked_at + elapsed, ticks + 1);
            let busy = charge_time(elapsed.min(LONGEST_TICK));
            if let Some(slot) = next_in_turn(&mut turns[0], |index, _| matches!(busy.get(index), Some(Some(_)))) {
                let activity = busy[turns[0]].map_or(0, bit);
                // A thread that has not answered since the last time is in a long wait.
                if slot.wanted.fetch_or(activity, Relaxed) & activity & (bit(Cost::WaitTime) | bit(Cost::MissTime)) != 0
                {
                    read_blocked(slot);
                }
            }
        }
        for slot in slots().iter().filter(|slot| slot.wanted.load(Relaxed) != 0 && slot.is_own.load(Relaxed)) {
            if slot.activity().is_some() {
                read_blocked(slot);
            }
            slot.wanted.store(0, Release);
        }
        keep(stack::collect());
        if elapsed >= TICK && ticks % TICKS_AN_ARMING == 0 {
            let has_events = |_, slot: &Slot| Cost::EVENTS.into_iter().any(|event| slot.has_uncharged(event));
            next_in_turn(&mut turns[1], has_events).inspect(|slot| slot.armed.store(u16::MAX, Relaxed));
        }
        if elapsed >= TICK && ticks % TICKS_A_REAPING == 0 {
            slots().iter().filter(|slot| has_ended(slot)).for_each(|slot| slot.owner.store(0, Release));
        }
    }
}

/// Charges a tick to what each thread is doing, and returns that for each slot.
fn charge_time(tick: Duration) -> Vec<Option<Cost>> {
    let (tick_ns, now_ns) = (u64::try_from(tick.as_nanos()).unwrap_or(0), Sample::now_ns());
    let seen: Vec<_> = slots().iter().map(|slot| (slot, slot.activity(), slot.subject.load(Relaxed))).collect();
    let faulting: Vec<_> = seen.iter().filter(|seen| seen.1 == Some(Cost::FaultTime)).map(|seen| seen.2).collect();
    let Samples { threads, costs, .. } = &mut *waiting();
    if threads.len() > MAX_WAITING_THREADS {
        threads.clear();
    }
    let charge = |&(slot, activity, id): &(&Slot, Option<Cost>, u32)| {
        // A thread that faults is seen twice: in its own slot, and in its handler's.
        let is_counted = !slot.is_own.load(Relaxed) && slot.owner.load(Relaxed) != 0 && !faulting.contains(&id);
        if activity != Some(Cost::FaultTime) && !is_counted {
            return None;
        }
        let time: &mut ThreadTime = threads.entry(id).or_default();
        *match activity {
            None => &mut time.outside_ns,
            Some(Cost::FaultTime) => &mut time.fault_ns,
            Some(_) => &mut time.inside_ns,
        } += tick_ns;
        activity.inspect(|&activity| {
            time.far_span_ns.get_or_insert((now_ns, now_ns)).1 = now_ns;
            slot.add(activity, tick_ns);
            costs[activity] += tick_ns;
        })
    };
    seen.iter().map(charge).collect()
}

/// The first slot after `turn`, in a circle, that `qualifies`. It moves `turn` there.
fn next_in_turn(turn: &mut usize, qualifies: impl Fn(usize, &Slot) -> bool) -> Option<&'static Slot> {
    let slots = slots();
    *turn = (*turn + 1..slots.len()).chain(0..slots.len()).find(|&index| qualifies(index, &slots[index]))?;
    Some(&slots[*turn])
}

fn has_ended(slot: &Slot) -> bool {
    let id = slot.owner.load(Relaxed);
    // SAFETY: signal 0 is never sent. The call only checks that the thread exists.
    let exists = || unsafe { libc::syscall(libc::SYS_tgkill, libc::getpid(), id, 0) } == 0;
    id != 0 && !exists() && io::Error::last_os_error().raw_os_error() == Some(libc::ESRCH)
}
