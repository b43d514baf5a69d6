//! What a line held at the times of the job's [forks](super::fork_clock).
//!
//! A child inherits the pages that are mapped, and reads the others from the lenders. The lenders' bytes change only by the
//! events that move a line's epoch. Before such an event, a line that some snapshot still sees gets a [`Version`]:
//!
//! - If the line reads as zeros, or if the children have inherited all of it, that takes no memory.
//! - Otherwise the event is refused until the [keeper](crate::services::keeper) has copied the line to another place on the
//!   lenders. Its thread waits, or uses the memory in place.
//!
//! If the lenders have no room for that, and the snapshots must stay there, the line's *new* bytes stay in local memory instead.
//! Nothing waits for a copy then, and nothing writes to the line's place. See journal/bugs/synced-snapshot-without-room-ends-the-job.md.
//!
//! A snapshot sees the first version that is later than its time, or else the line as it is. Its reader is told of each such
//! place: at the fork, and then before the line changes.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, OnceLock};
use std::thread::Thread;
use std::time::Duration;

use farside_store::{Refused, Slab, Store, StoredLine};

use super::LineGuard;
use crate::address::{LineId, page_range};
use crate::protocol::{Backing, Event, State};
use crate::sys::Lock;

/// How long a lack of room on the lenders is borne while children live. Most call `exec` at once, and their versions go.
pub(crate) const PATIENCE: Duration = Duration::from_secs(10);
pub(crate) const RETRY_PAUSE: Duration = Duration::from_millis(10);

/// How a [`Shelf`] came to be one.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Origin {
    /// It was reserved for versions, so its spots can be used again.
    Reserved,
    /// An object that has been freed has left it.
    Bequeathed,
    /// Other lines live on in it, and only the places of freed ones are on loan. The address space still owns it.
    Lent,
}

/// A slab that holds versions, and goes back to the lenders, or to its owner, with the last of them.
pub(crate) struct Shelf {
    pub slab: Slab,
    pub origin: Origin,
    store: Arc<Store>,
    keeper_work: &'static KeeperWork,
}

impl Shelf {
    pub fn new(slab: Slab, origin: Origin, store: &Arc<Store>, keeper_work: &'static KeeperWork) -> Arc<Self> {
        keeper_work.shelves.fetch_add(1, SeqCst);
        Arc::new(Self { slab, origin, store: Arc::clone(store), keeper_work })
    }
}

impl Drop for Shelf {
    fn drop(&mut self) {
        if self.origin != Origin::Lent {
            self.store.release(&[self.slab]);
        }
        self.keeper_work.shelves.fetch_sub(1, SeqCst);
    }
}

/// Room for one line on a shelf.
pub(crate) struct Spot {
    pub shelf: Arc<Shelf>,
    pub offset: u32,
}

struct Version {
    /// It is what the lenders held before this time, and since that of the version before.
    until: u64,
    /// `None` for zeros.
    spot: Option<Spot>,
    /// While the line has this epoch, the lenders still hold the same.
    epoch: Option<u32>,
}

#[derive(Default)]
pub(super) struct History {
    /// Oldest first.
    versions: Vec<Version>,
    /// Some of the line's bytes were freed at this time, and had not been copied. Earlier snapshots still read them at its place.
    owed_until: u64,
}

/// What the [keeper](crate::services::keeper) has yet to copy or sweep.
#[derive(Default)]
pub(crate) struct KeeperWork {
    pub keeper: OnceLock<Thread>,
    /// Lines whose change has been refused.
    pub to_copy: Lock<BTreeSet<LineId>>,
    /// Every line that has a history, and some that had.
    pub with_history: Lock<BTreeSet<LineId>>,
    /// Some of that may no longer be needed.
    pub is_sweep_due: AtomicBool,
    shelves: AtomicUsize,
    /// Why no more versions can be had, if the keeper has given up for now.
    pub refusal: Lock<Option<Refused>>,
}

impl KeeperWork {
    /// Whether versions take any room on the lenders.
    pub fn has_shelves(&self) -> bool {
        self.shelves.load(SeqCst) > 0
    }

    pub fn ask_for_sweep(&self) {
        self.is_sweep_due.store(true, SeqCst);
        self.wake();
    }

    pub fn wake(&self) {
        self.keeper.get().map(Thread::unpark);
    }

    fn ask_for_copy(&self, id: LineId) {
        if self.to_copy.lock().insert(id) {
            self.wake();
        }
    }
}

impl LineGuard<'_> {
    fn versions(&self) -> &[Version] {
        self.history.as_ref().map_or(&[], |history| &history.versions)
    }

    /// Snapshots from this time on see the line as it is.
    fn current_since(&self) -> u64 {
        self.versions().last().map_or(0, |version| version.until)
    }

    /// The snapshots up to this time need a copy of what the lenders hold now, and do not have one.
    fn lacks_copy_until(&self) -> u64 {
        let owed_until = self.history.as_ref().map_or(0, |history| history.owed_until);
        match self.state() {
            _ if self.versions().last().is_some_and(|last| last.epoch == Some(self.line.epoch)) => 0,
            _ if self.line.backing != Backing::Stored => owed_until,
            // A later child has inherited the whole line.
            State::Clean | State::Dirty => self.mapped_at.max(owed_until),
            _ => u64::MAX,
        }
    }

    /// Whether the lenders' bytes must be copied before they may change.
    pub fn lacks_copy(&self) -> bool {
        self.lines.forks.any_within(self.current_since()..self.lacks_copy_until(), self.id)
    }

    /// Why the copy that the line lacks will not come soon. `None` if it will, or if none is needed.
    pub fn refusal_of_copy(&self) -> Option<Refused> {
        self.lacks_copy().then(|| self.lines.keeper_work.refusal.lock().clone())?
    }

    /// Asks for the copy that the line lacks, if any. False if there is none to wait for.
    pub fn awaits_copy(&self) -> bool {
        let awaits = self.lacks_copy() && self.refusal_of_copy().is_none();
        if awaits {
            self.lines.keeper_work.ask_for_copy(self.id);
        }
        awaits
    }

    /// Call it just before an event moves the line's epoch. Returns false if that must not happen yet.
    pub(super) fn prepare_history_for(&mut self, event: Event) -> bool {
        // While there are snapshots, a line that has just been shared takes no stores.
        if event == Event::Share {
            return true;
        }
        if self.refusal_of_copy().is_none() {
            return self.leave_version();
        }
        match event {
            // These write nothing to the line's place.
            Event::Discard | Event::Punch | Event::Hollow => {
                let (since, until) = (self.current_since(), self.lines.forks.tick());
                self.history.get_or_insert_default().owed_until = until;
                self.enlist(since..until);
                true
            }
            Event::Evict | Event::WritePages(_) => {
                self.is_stuck = true;
                self.requeue(None);
                false
            }
            _ => false,
        }
    }

    /// Call it just before the lenders' bytes may change. Returns false if they must not yet.
    pub fn leave_version(&mut self) -> bool {
        let (forks, epoch) = (&self.lines.forks, Some(self.line.epoch));
        if !forks.any_within(self.current_since()..u64::MAX, self.id) {
            return true;
        }
        // Snapshots come and go meanwhile, so a second look at the same times might find none.
        if self.lacks_copy_until() == u64::MAX || self.lacks_copy() {
            self.lines.keeper_work.ask_for_copy(self.id);
            return false;
        }
        match self.history.as_mut().and_then(|history| history.versions.last_mut()) {
            Some(last) if last.epoch == epoch => last.until = forks.tick(),
            _ => self.add_version(None),
        }
        true
    }

    /// Takes a copy of what the lenders hold of the line. `None` says that what a child lacks of it is zeros.
    pub fn add_version(&mut self, spot: Option<Spot>) {
        let (since, until) = (self.current_since(), self.lines.forks.tick());
        let epoch = spot.as_ref().map(|_| self.line.epoch);
        self.history.get_or_insert_default().versions.push(Version { until, spot, epoch });
        self.enlist(since..until);
    }

    /// Decommits the line if it can, and makes its own place its last version, if it needs one. Nothing may use that place again.
    pub fn bequeath_place(&mut self, shelf: impl FnOnce(Slab) -> Arc<Shelf>) -> bool {
        let needs_version = self.line.on(Event::Decommit).is_some() && self.lacks_copy();
        if needs_version {
            let place = self.place();
            self.add_version(Some(Spot { shelf: shelf(place.slab), offset: place.offset }));
        }
        let is_done = self.fire(Event::Decommit);
        if needs_version && !is_done {
            self.history.as_mut().map(|history| history.versions.pop());
        }
        is_done
    }

    /// Lets sweeps find what has just been kept for these times.
    fn enlist(&self, times: Range<u64>) {
        self.lines.keeper_work.with_history.lock().insert(self.id);
        if !self.lines.forks.any_within(times, self.id) {
            self.lines.keeper_work.ask_for_sweep();
        }
    }

    /// Drops what no snapshot needs any more, and hands over the spots that this frees.
    pub fn sweep_history(&mut self, free: &mut Vec<Spot>) {
        let (forks, id, mut since) = (&self.lines.forks, self.id, 0);
        let Some(history) = &mut self.history else { return };
        let is_needless =
            |version: &mut Version| !forks.any_within(std::mem::replace(&mut since, version.until)..version.until, id);
        free.extend(history.versions.extract_if(.., is_needless).filter_map(|version| version.spot));
        let is_over = history.versions.is_empty() && !forks.any_within(0..history.owed_until, id);
        if self.history.take_if(|_| is_over).is_some() {
            self.lines.keeper_work.with_history.lock().remove(&self.id);
        }
    }

    /// Whether no write to the line's place on the lenders is under way.
    pub fn is_at_rest(&self) -> bool {
        self.can_be_copied() && !self.line.has_sectors()
    }

    /// The same for a line that [lacks a copy](Self::lacks_copy). If that has sectors, none of them has been written.
    pub fn can_be_copied(&self) -> bool {
        !self.line.is_writing && self.line.drains == 0
    }

    /// Where the snapshot that is being taken finds the line, which is at rest. `None` if its child needs only zeros.
    pub fn place_for_snapshot(&mut self) -> Option<(Slab, u32)> {
        if self.line.backing != Backing::Stored || matches!(self.state(), State::Clean | State::Dirty) {
            return None;
        }
        let (forks, epoch, place) = (&self.lines.forks, self.line.epoch, self.place());
        match self.history.as_mut().and_then(|history| history.versions.last_mut()) {
            // No further copy is made before the line changes.
            Some(Version { until, spot: Some(spot), epoch: Some(copied) }) if *copied == epoch => {
                *until = forks.tick();
                Some((spot.shelf.slab, spot.offset))
            }
            _ => Some((place.slab, place.offset)),
        }
    }

    /// Describes a place that has what the lenders hold of the line now.
    pub fn stored_at(&self, (slab, offset): (Slab, u32), store: &Store) -> StoredLine {
        let (start, slab) = (self.id.start(), store.whereabouts(slab).expect("the line keeps that slab"));
        StoredLine { start, slab, offset, holes: self.holes().runs().map(|run| page_range(start, &run)).collect() }
    }
}
