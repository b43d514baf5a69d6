//! Moves the budget among the job's processes. Evicting takes time, so a child waits for its room: before it starts, and before it grows.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use farside_governor::processes::{Claim, STEP_BYTES, divide};
use farside_launch::memory::process_bytes;
use farside_launch::{LEAST_WINDOW_BYTES, ProcessSlot};

use super::{Program, Tree};
use crate::agent::watch::stopping::is_stopped;

/// A process counts as busy for this long after it has started, or has used far memory.
const BUSY_TIME: Duration = Duration::from_secs(1);
/// What a child may take without asking: its first 8 MiB of heap, the runtime, and some code.
const START_BYTES: u64 = 24 << 20;
/// The code of the runtime and the C library, of which all processes map the same pages. journal/bugs/short-commands-halve-a-jobs-budget.md
/// has the measurement.
const COMMON_CODE_BYTES: u64 = 6 << 20;
/// A process that is over its share after this many idle measures cannot evict. That is a second, if it is never kept from the cores.
const MAX_IDLE_MEASURES: u64 = 200;
/// The longest wait for any other. It may be frozen, or its evictions may wait for absent lenders.
const ROOM_TIMEOUT: Duration = Duration::from_secs(30);

/// A wait for processes to come within their shares. One that was in vain is kept until they all have, so it is not repeated.
pub(super) struct RoomWait {
    began: Instant,
    /// By process id, the count of its idle measures when it was first found over its share.
    first_measures: BTreeMap<u32, u64>,
}

impl RoomWait {
    fn begin() -> Self {
        Self { began: Instant::now(), first_measures: BTreeMap::new() }
    }

    /// Whether a process that is over its share may yet make room.
    fn has_hope_for(&mut self, program: &Program) -> bool {
        let measures = program.slot.idle_measures.load(SeqCst);
        let first = *self.first_measures.entry(program.pid).or_insert(measures);
        let could_fit = program.slot.fixed_bytes.load(SeqCst) < program.slot.share_bytes.load(SeqCst);
        could_fit && measures.saturating_sub(first) < MAX_IDLE_MEASURES && self.began.elapsed() < ROOM_TIMEOUT
    }
}

impl Program {
    fn is_over_its_share(&self) -> bool {
        let share_bytes = self.slot.share_bytes.load(SeqCst);
        // Its own measure is old if its threads have been kept from the cores.
        let resident_bytes = || {
            let bytes = process_bytes(self.pid, "status", "VmRSS:").unwrap_or(0);
            bytes.saturating_sub(self.slot.inherited_bytes.load(SeqCst))
        };
        share_bytes > 0 && self.slot.local_bytes.load(SeqCst).max(resident_bytes()) > share_bytes
    }
}

impl Tree {
    /// Whether a child waits for room: to start, or for its first share.
    pub(super) fn is_room_awaited(&self) -> bool {
        !self.joiners.is_empty()
            || self.programs.values().any(|it| it.first_members.is_none() && it.slot.share_bytes.load(SeqCst) == 0)
    }

    /// Whether a step has begun so lately that it may still be growing.
    pub(super) fn has_new_steps(&self) -> bool {
        self.new_steps.has_any_begun_within(BUSY_TIME)
    }

    /// Sets the shares, and says whether the children that wait to start may do so.
    pub(super) fn divide_budget(&mut self) -> bool {
        let has_starts = self.settings.has_far_children && (!self.joiners.is_empty() || self.has_new_steps());
        let spare_bytes = if has_starts { START_BYTES } else { 0 };
        if self.settings.has_far_children && self.is_room_awaited() {
            self.set_shares(spare_bytes, false);
            if self.is_room_being_made() {
                return false;
            }
        }
        self.set_shares(spare_bytes, true);
        true
    }

    /// Whether any process is over its share, and may yet come within it. A stopped one will not.
    fn is_room_being_made(&mut self) -> bool {
        let is_holder = |it: &&Program| it.is_over_its_share() && !it.has_ended() && !is_stopped(it.pid);
        let holders: Vec<_> = self.programs.values().filter(is_holder).collect();
        if holders.is_empty() {
            self.room_wait = None;
            return false;
        }
        let wait = self.room_wait.get_or_insert_with(RoomWait::begin);
        holders.into_iter().filter(|holder| wait.has_hope_for(holder)).count() > 0
    }

    /// The large windows, as a process whose least cache is their least size.
    fn claim_for_windows(&mut self, count: u64) -> Claim {
        let windows = &self.job_state.windows;
        let activity = windows.activity.load(SeqCst);
        if self.window_activity.0 != activity {
            self.window_activity = (activity, Instant::now());
        }
        let fixed_bytes = count * LEAST_WINDOW_BYTES - STEP_BYTES;
        Claim {
            share_bytes: count * windows.share_bytes.load(SeqCst),
            fixed_bytes,
            cached_bytes: windows.held_bytes.load(SeqCst).saturating_sub(fixed_bytes),
            heap_bytes: windows.most_bytes.load(SeqCst).saturating_sub(fixed_bytes),
            is_busy: self.window_activity.1.elapsed() < BUSY_TIME,
            is_starved: false,
        }
    }

    /// Leaves `spare_bytes` to nobody. A process that has no share yet waits for one, and gets it only if it `may_grow`.
    fn set_shares(&mut self, mut spare_bytes: u64, may_grow: bool) {
        let (mut others_bytes, mut local_bytes) = if self.settings.has_far_children {
            (self.locals.unwindowed_bytes(), self.locals.further_bytes())
        } else {
            (0, 0)
        };
        let unseen_bytes = self.job_state.windows.inherited_bytes.load(SeqCst).saturating_sub(others_bytes);
        let (mut far, mut claims) = (Vec::new(), Vec::new());
        let new_bytes = self.new_steps.bytes(&self.locals);
        others_bytes += new_bytes;
        local_bytes += new_bytes;
        // What the small children are not charged, as the others have it too.
        let mut common_bytes = 0;
        for Program { slot, activity, first_members, .. } in self.programs.values_mut() {
            let ProcessSlot {
                share_bytes,
                fixed_bytes,
                cached_bytes,
                heap_bytes,
                activity: count,
                local_bytes: size,
                ..
            } = slot;
            let [share_bytes, fixed_bytes, cached_bytes, heap_bytes, count, size] =
                [share_bytes, fixed_bytes, cached_bytes, heap_bytes, count, size].map(|figure| figure.load(SeqCst));
            local_bytes += size;
            if activity.0 != count || share_bytes == 0 && slot.is_far.load(SeqCst) {
                *activity = (count, Instant::now());
            }
            let is_busy = activity.1.elapsed() < BUSY_TIME;
            if first_members.is_some() {
                let own_bytes = size.saturating_sub(slot.file_bytes.load(SeqCst).min(COMMON_CODE_BYTES));
                others_bytes += own_bytes;
                common_bytes += size - own_bytes;
                // Most children stay tiny, so they have one such allowance between them.
                spare_bytes = spare_bytes.max(if is_busy { START_BYTES.saturating_sub(size) } else { 0 });
            } else {
                let is_starved = slot.is_starved.load(SeqCst);
                claims.push(Claim { share_bytes, fixed_bytes, cached_bytes, heap_bytes, is_busy, is_starved });
                far.push(*slot);
            }
        }
        let sharing = self.census.sharing();
        others_bytes += sharing.inherited_bytes;
        let repeated_bytes = sharing.repeated_bytes.saturating_sub(common_bytes);
        let heap_bytes = claims.iter().map(|claim| claim.heap_bytes).sum();
        let windows = &self.job_state.windows;
        let window_count = windows.count.load(SeqCst);
        if window_count > 0 {
            claims.push(self.claim_for_windows(window_count));
        }
        let budget_bytes = self.job_state.budget_bytes();
        let beside = |bytes| divide(budget_bytes, others_bytes + spare_bytes + bytes, repeated_bytes, &claims);
        // A window may take only the room that has become free, and children are measured later than their parent evicts.
        // The parent is spared that caution: it would evict pages that it shares, which frees nothing.
        let (shares, cautious_shares) = (beside(0), beside(unseen_bytes));
        windows.share_bytes.store(cautious_shares.get(far.len()).map_or(0, |bytes| bytes / window_count), SeqCst);
        far.iter()
            .zip(shares)
            .filter(|(slot, _)| may_grow || slot.share_bytes.load(SeqCst) > 0)
            .for_each(|(slot, bytes)| slot.share_bytes.store(bytes, SeqCst));
        if self.programs.len() > 1 || others_bytes > 0 {
            let local_bytes =
                local_bytes.saturating_sub(sharing.repeated_bytes.saturating_sub(sharing.inherited_bytes));
            self.watch.note_sums(local_bytes, heap_bytes, self.job_state.peak_reserved_bytes.load(SeqCst));
        }
    }
}
