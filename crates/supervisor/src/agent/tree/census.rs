//! What the job's processes share. Each measures only its own resident size, which counts common code many times and leaves out
//! what it has inherited. So the agent reads their proportional sizes too.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use farside_cluster::values::show_size;
use farside_launch::memory::process_sizes;
use farside_launch::{ProcessSlot, SharedJobState};

use super::audience::Audience;
use super::locals::Locals;
use crate::agent::watch::stopping::is_stopped;

const SHORTEST_PAUSE: Duration = Duration::from_millis(100);
/// A look is followed by a pause of this many times as long.
const PAUSE_FACTOR: u32 = 20;
/// A cache keeps up to this much, whatever its share is.
const LEAST_CACHE_BYTES: u64 = 16 << 20;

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

/// All of the job that its budget bounds.
#[derive(Clone, Copy, Default)]
pub struct Measure {
    pub bytes: u64,
    /// The part of that which no cache holds, or which one has tried to evict in vain.
    pub kept_bytes: u64,
    /// The part of that which is mapped from files. The kernel may take it back.
    pub file_bytes: u64,
    pub highest_share_bytes: u64,
    /// A running process is over its share, and has lines that it has not yet tried to evict.
    pub has_lines_to_evict: bool,
}

pub struct Census {
    job_state: &'static SharedJobState,
    locals: Arc<Locals>,
    /// Otherwise only the first process is under the budget.
    has_far_children: bool,
    /// At the last look, by process id.
    sizes: Mutex<BTreeMap<u32, Sizes>>,
}

impl Sizes {
    fn of(slot: &ProcessSlot) -> Option<(u32, Self)> {
        let pid = Some(slot.pid.load(SeqCst)).filter(|&pid| pid != 0)?;
        let keys = ["Rss:", "Anonymous:", "Pss:", "Pss_Anon:", "Pss_Shmem:", "Private_Dirty:"];
        let [resident, anonymous, part, anonymous_part_bytes, shared_memory_part, private] =
            process_sizes(pid, "smaps_rollup", keys)?;
        // A worker's resident size does not show that it has written over an inherited page, or that all others have let that go.
        let own_bytes = private.saturating_sub(shared_memory_part).min(anonymous_part_bytes);
        if slot.pid.load(SeqCst) == pid {
            slot.inherited_bytes.fetch_min(anonymous.saturating_sub(own_bytes), SeqCst);
        }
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
    pub(super) fn new(job_state: &'static SharedJobState, locals: Arc<Locals>, has_far_children: bool) -> Arc<Self> {
        Arc::new(Self { job_state, locals, has_far_children, sizes: Mutex::default() })
    }

    fn sizes(&self) -> MutexGuard<'_, BTreeMap<u32, Sizes>> {
        self.sizes.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// The process slots of those that are under the budget.
    fn slots(&self) -> &[ProcessSlot] {
        if self.has_far_children { &self.job_state.slots } else { &self.job_state.slots[..1] }
    }

    fn locals_bytes(&self) -> u64 {
        if self.has_far_children { self.locals.bytes() } else { 0 }
    }

    /// Reads the processes' sizes anew. A lone process shares nothing, and speaks for itself.
    fn look(&self, locals_bytes: u64) {
        let is_alone = self.slots()[1..].iter().all(|slot| slot.pid.load(SeqCst) == 0) && locals_bytes == 0;
        let sizes = self.slots().iter().filter(|_| !is_alone).filter_map(Sizes::of).collect();
        *self.sizes() = sizes;
    }

    /// The sum of the parts that were read at the last look.
    fn parts_bytes(&self) -> u64 {
        self.sizes().values().map(|it| it.mapped_part_bytes + it.anonymous_part_bytes).sum()
    }

    /// By the last look, and by what each process says now. It reads nothing.
    pub fn recall(&self) -> Measure {
        self.measure_beside(self.locals_bytes())
    }

    /// Looks at every process now.
    pub fn measure(&self) -> Measure {
        let locals_bytes = if self.has_far_children { self.locals.measure_bytes(self.job_state) } else { 0 };
        self.look(locals_bytes);
        self.measure_beside(locals_bytes)
    }

    fn measure_beside(&self, locals_bytes: u64) -> Measure {
        let (mut measure, mut evictable_bytes) = (Measure { bytes: self.parts_bytes(), ..Measure::default() }, 0);
        for slot in self.slots() {
            let [local_bytes, share_bytes, file_bytes] =
                [&slot.local_bytes, &slot.share_bytes, &slot.file_bytes].map(|figure| figure.load(SeqCst));
            let lines_bytes = slot.cached_bytes.load(SeqCst).saturating_sub(slot.stuck_bytes.load(SeqCst));
            // A cache is charged for lines before they are touched.
            evictable_bytes += lines_bytes.min(local_bytes.saturating_sub(file_bytes));
            measure.bytes = measure.bytes.max(local_bytes);
            measure.file_bytes = measure.file_bytes.max(file_bytes);
            measure.highest_share_bytes = measure.highest_share_bytes.max(share_bytes);
            measure.has_lines_to_evict |=
                local_bytes > share_bytes && lines_bytes > LEAST_CACHE_BYTES && !is_stopped(slot.pid.load(SeqCst));
        }
        measure.bytes += locals_bytes;
        Measure { kept_bytes: measure.bytes.saturating_sub(evictable_bytes), ..measure }
    }

    /// Starts the thread that looks. It says so, once, if two looks in a row find the job over its budget.
    pub(super) fn watch(self: Arc<Self>, audience: Audience) {
        let (mut before_bytes, mut has_said, mut pause) = (0, false, SHORTEST_PAUSE);
        std::thread::spawn(move || {
            loop {
                std::thread::sleep(pause);
                // The bound falls after the size has, and rises before it, so it is read on both sides of the look.
                let (start, bound_bytes) = (Instant::now(), self.job_state.bound_bytes());
                self.look(self.locals_bytes());
                let (bytes, bound_bytes) =
                    (self.parts_bytes() + self.locals_bytes(), bound_bytes.max(self.job_state.bound_bytes()));
                // The figure for small children may be from before the bound has fallen.
                if bytes.min(before_bytes) > bound_bytes && !has_said && self.measure().bytes > bound_bytes {
                    has_said = true;
                    audience.say(format!(
                        "this job has exceeded its --local-memory of {}, and goes on with {}. Its processes together \
                         cannot evict more. Raise --local-memory, or run fewer at once; see docs/reference/limits/processes.md",
                        show_size(bound_bytes),
                        show_size(bytes)
                    ));
                }
                (before_bytes, pause) = (bytes, SHORTEST_PAUSE.max(PAUSE_FACTOR * start.elapsed()));
            }
        });
    }

    /// Among those that have a process slot now.
    pub(super) fn sharing(&self) -> Sharing {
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
