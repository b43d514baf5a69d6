//! What a forked child needs from the cache: far memory as it was at the fork.
//!
//! The kernel gives the child the pages that are mapped, copy-on-write, at the same instant as the rest of the process.
//! Every other page is on the lenders or on its way there, and the child asks for it when it first touches it. So the
//! cache only has to know whether the lenders still hold what they held at the fork.
//!
//! Time is told by a clock that ticks just before and just after each fork, and a [`Fork`] is named by its odd value.
//! Each change to the lenders' bytes *spoils* its line for the forks up to some time:
//!
//! - Writing back or freeing mapped bytes spoils the forks that began before those bytes were mapped. Later forks
//!   either gave the child the bytes themselves, or came after the change.
//! - A drain, sharing by sectors, or freeing bytes that are not mapped spoils every fork so far.
//!
//! While a fork is *protected*, changes that would spoil it are refused, and their threads wait or use the memory in
//! place. Afterwards they are only recorded, and a read of a spoilt line fails. So a child never sees a later value.

use std::ops::Range;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use farside_store::{Class, Op};
use parking_lot::{RwLock, RwLockReadGuard};

use crate::Cache;
use crate::address::{FAR_LINES, LineId, PAGE_BYTES, PageSet, addresses, lines_touched, page_range};
use crate::patience::Patience;
use crate::protocol::{Backing, Event, State};
use crate::sys::{self, Lock};
use crate::table::Home;
use crate::transition::LineGuard;

/// What threads that were held up by one fork get before the next begins. They look again every millisecond.
const TURN: Duration = Duration::from_millis(3);

/// One `fork`, by the time at which it began. It is never 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fork(pub u64);

#[derive(Default)]
pub(crate) struct Forks {
    clock: AtomicU64,
    /// One entry for each protection.
    protected: Lock<Vec<u64>>,
    /// The least of those, or 0.
    oldest_protected: AtomicU64,
    has_refused: AtomicBool,
    /// A fork holds it exclusively while the clock is odd.
    exclusion: RwLock<()>,
}

impl Forks {
    #[inline]
    pub fn now(&self) -> u64 {
        self.clock.load(SeqCst)
    }

    /// Whether the kernel may have copied the process at some moment from `time` until now.
    pub fn any_since(&self, time: u64) -> bool {
        time % 2 == 1 || self.now() != time
    }

    /// Keeps forks out while dirty pages are unmapped for a moment: a child would lack them, and so would the lenders.
    /// Call it before locking a line.
    pub fn exclude(&self) -> RwLockReadGuard<'_, ()> {
        self.exclusion.read()
    }

    fn change_protections(&self, change: impl FnOnce(&mut Vec<u64>)) {
        let mut protected = self.protected.lock();
        change(&mut protected);
        self.oldest_protected.store(protected.iter().copied().min().unwrap_or(0), SeqCst);
    }

    /// Whether a change may spoil the forks up to `time`.
    pub fn may_spoil(&self, time: u64) -> bool {
        let is_refused = (1..=time).contains(&self.oldest_protected.load(SeqCst));
        if is_refused {
            self.has_refused.store(true, Relaxed);
        }
        !is_refused
    }
}

impl LineGuard<'_> {
    /// The time up to which forks are spoilt by an event that changes the lenders' bytes.
    pub(crate) fn spoils(&self, event: Event, now: u64) -> u64 {
        match (event, self.state()) {
            (Event::Evict | Event::Snapshot, _) | (_, State::Clean | State::Dirty) => self.mapped_at,
            (Event::Discard | Event::Decommit, _) if self.machine().backing != Backing::Stored => 0,
            _ => now,
        }
    }
}

impl Cache {
    /// Prepares for the kernel to copy the process, and protects that fork. One thread at a time may be between this
    /// call and [`end_fork`](Self::end_fork).
    pub fn begin_fork(&self) -> Fork {
        // Protections that overlap for ever would starve whoever needs to write back.
        if self.forks.has_refused.load(Relaxed) {
            self.await_children();
            self.forks.has_refused.store(false, Relaxed);
            std::thread::sleep(TURN);
        }
        std::mem::forget(self.forks.exclusion.write());
        let fork = Fork(self.forks.now() + 1);
        self.protect_fork(fork);
        self.forks.clock.store(fork.0, SeqCst);
        self.recall_all();
        set_inherited(true);
        fork
    }

    /// The kernel has copied the process, or failed to.
    pub fn end_fork(&self) {
        set_inherited(false);
        self.forks.clock.fetch_add(1, SeqCst);
        // SAFETY: `begin_fork` leaked this hold.
        unsafe { self.forks.exclusion.force_unlock_write() };
    }

    /// In the child: whether it has inherited all of far memory, because none had ever left the machine.
    pub fn is_wholly_inherited(&self) -> bool {
        !self.is_watching()
    }

    /// In the child: unmaps and reports the pages that it has touched before it could fetch them. The kernel has filled
    /// them with zeros. Without `/proc` nothing is found.
    pub fn unmap_premature_pages(&self, mut report: impl FnMut(Range<usize>)) {
        let _ = sys::visit_present(&addresses(&(0..FAR_LINES)), |present| {
            let lines = lines_touched(&present).map(LineId::new).filter(|id| self.home(id.start()) != Home::Mapped);
            for line in lines.filter_map(|id| self.try_line(id)).filter(|line| line.state() != State::Vacant) {
                let (start, end) = (line.id.start(), line.id.range().end);
                let pages =
                    (present.start.max(start) - start) / PAGE_BYTES..(present.end.min(end) - start) / PAGE_BYTES;
                for run in PageSet::from(pages).without(&line.pages().mapped).runs() {
                    // SAFETY: these are not the program's bytes.
                    unsafe { sys::drop_pages(&page_range(start, &run)) };
                    report(page_range(start, &run));
                }
            }
        });
    }

    /// Keeps what is left of a fork's memory on the lenders, until a matching [`release_fork`](Self::release_fork).
    pub fn protect_fork(&self, fork: Fork) {
        self.forks.change_protections(|protected| protected.push(fork.0));
    }

    /// Ends one protection of a fork.
    pub fn release_fork(&self, fork: Fork) {
        self.forks.change_protections(|protected| {
            protected.iter().position(|&time| time == fork.0).map(|index| protected.swap_remove(index));
        });
    }

    /// Returns when no fork is protected.
    pub fn await_children(&self) {
        let mut patience = Patience::default();
        while self.forks.oldest_protected.load(SeqCst) != 0 {
            patience.pause();
        }
    }

    /// Reads part of one line as it was at a fork, or returns false if that is gone. Of the pages that were mapped
    /// then, it may read anything.
    pub fn read_at_fork(&self, fork: Fork, address: usize, into: &mut [u8]) -> bool {
        let Some(id) = LineId::of(address) else { return false };
        let mut patience = Patience::default();
        loop {
            let mut lane = self.lane().lock();
            let line = self.line_if_ever_committed(id);
            if line.as_ref().is_some_and(|line| line.spoilt_until >= fork.0) {
                return false;
            }
            let is_changing = |line: &LineGuard| {
                line.machine().pins > 0 || matches!(line.state(), State::WritingLine | State::WritingPages)
            };
            if line.as_ref().is_some_and(is_changing) {
                drop((line, lane));
                self.help_writes(&mut patience);
                continue;
            }
            let Some(line) = line.filter(|line| line.machine().backing == Backing::Stored) else {
                into.fill(0);
                return true;
            };
            let op = Op::Read { offset: line.place().offset_of(address), into };
            // SAFETY: the buffer is borrowed until the ticket is done.
            let ticket = unsafe { lane.read(line.place().slab, Class::Demand, op) };
            drop((line, lane));
            ticket.finish();
            return self.line(id).spoilt_until < fork.0;
        }
    }
}

/// Says whether the children of `fork` get the far range. One that nobody prepares for must not: it would read zeros
/// wherever nothing is mapped.
pub fn set_inherited(is_inherited: bool) {
    sys::set_inherited(&addresses(&(0..FAR_LINES)), is_inherited);
}
