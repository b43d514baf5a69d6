//! What the job's processes share. Each measures only its own resident size, which counts common code many times and leaves out
//! what it has inherited. So the agent reads their proportional sizes too.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use farside_launch::memory::process_sizes;
use farside_launch::{ProcessSlot, SharedJobState};

use super::audience::Audience;
use super::locals::Locals;
use farside_cluster::values::show_size;

const SHORTEST_PAUSE: Duration = Duration::from_millis(100);
/// A look is followed by a pause of this many times as long.
const PAUSE_FACTOR: u32 = 20;

/// One process with a process slot. A *part* divides each page among those that map it.
#[derive(Clone, Copy)]
struct Sizes {
    /// Of files and shared memory.
    mapped_bytes: u64,
    mapped_part_bytes: u64,
    anonymous_part_bytes: u64,
    /// What its process slot leaves out of that.
    inherited_part_bytes: u64,
}

/// What the process slots' figures get wrong.
pub(super) struct Sharing {
    /// Of files that several have mapped, all counts but the first.
    pub repeated_bytes: u64,
    /// What workers have inherited, which none counts.
    pub inherited_bytes: u64,
}

pub(super) struct Census {
    job_state: &'static SharedJobState,
    /// At the last look, by process id.
    sizes: Mutex<BTreeMap<u32, Sizes>>,
}

impl Sizes {
    fn of(slot: &ProcessSlot) -> Option<(u32, Self)> {
        let pid = Some(slot.pid.load(SeqCst)).filter(|&pid| pid != 0)?;
        let [resident, anonymous, part, anonymous_part_bytes] =
            process_sizes(pid, "smaps_rollup", ["Rss:", "Anonymous:", "Pss:", "Pss_Anon:"])?;
        let counted_bytes = anonymous.saturating_sub(slot.inherited_bytes.load(SeqCst));
        let sizes = Self {
            mapped_bytes: resident.saturating_sub(anonymous),
            mapped_part_bytes: part.saturating_sub(anonymous_part_bytes),
            anonymous_part_bytes,
            inherited_part_bytes: anonymous_part_bytes.saturating_sub(counted_bytes),
        };
        Some((pid, sizes))
    }
}

impl Census {
    pub fn new(job_state: &'static SharedJobState) -> Arc<Self> {
        Arc::new(Self { job_state, sizes: Mutex::default() })
    }

    fn sizes(&self) -> MutexGuard<'_, BTreeMap<u32, Sizes>> {
        self.sizes.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Starts the thread that looks. It says so, once, if two looks in a row find the job over its budget.
    pub fn watch(self: Arc<Self>, locals: Arc<Locals>, audience: Audience) {
        let (mut before_bytes, mut has_said, mut pause) = (0, false, SHORTEST_PAUSE);
        std::thread::spawn(move || {
            loop {
                std::thread::sleep(pause);
                let (start, slots) = (Instant::now(), &self.job_state.slots);
                // A lone process shares nothing, and speaks for itself.
                let is_alone = slots[1..].iter().all(|slot| slot.pid.load(SeqCst) == 0) && locals.bytes() == 0;
                let sizes: BTreeMap<_, _> = slots.iter().filter(|_| !is_alone).filter_map(Sizes::of).collect();
                let parts = sizes.values().map(|it| it.mapped_part_bytes + it.anonymous_part_bytes);
                let bytes = parts.sum::<u64>() + locals.bytes();
                // One that has just been lowered takes a while to be met.
                let budget_bytes = self.job_state.highest_budget_bytes();
                if bytes.min(before_bytes) > budget_bytes && !std::mem::replace(&mut has_said, true) {
                    audience.say(format!(
                        "this job has exceeded its --local-memory of {}, and goes on with {}. Its processes together \
                         cannot evict more. Raise --local-memory, or run fewer at once; see docs/reference/limits/processes.md",
                        show_size(budget_bytes),
                        show_size(bytes)
                    ));
                }
                *self.sizes() = sizes;
                (before_bytes, pause) = (bytes, SHORTEST_PAUSE.max(PAUSE_FACTOR * start.elapsed()));
            }
        });
    }

    /// Among those that have a process slot now.
    pub fn sharing(&self) -> Sharing {
        let (sizes, slots) = (self.sizes(), &self.job_state.slots);
        let seated = || slots.iter().filter_map(|slot| sizes.get(&slot.pid.load(SeqCst)));
        let sum = |size: fn(&Sizes) -> u64| seated().map(size).sum::<u64>();
        // Processes outside the job may have taken parts too.
        let once_bytes = seated().map(|it| it.mapped_bytes).fold(sum(|it| it.mapped_part_bytes), u64::max);
        // The parent has a part only until it evicts those pages, which frees nothing.
        let inherited = slots.iter().map(|slot| slot.inherited_bytes.load(SeqCst));
        Sharing {
            repeated_bytes: sum(|it| it.mapped_bytes).saturating_sub(once_bytes),
            inherited_bytes: inherited.fold(sum(|it| it.inherited_part_bytes), u64::max),
        }
    }
}
