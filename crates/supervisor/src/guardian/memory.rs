//! The far memory of one forked process: which page comes from where, and serving its faults.

use std::io;
use std::ops::Range;

use farside_abi::{LINE_BYTES, PAGE_BYTES};
use farside_launch::forks::{CANNOT_FORK, Mapping};
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use super::MAX_READ_BYTES;
use super::snapshot::Snapshot;
use super::userfault::{Event, Filling, Userfault};

/// A fault gets this much, aligned. One that continues a sweep gets twice as much as the last, up to [`MAX_READ_BYTES`].
const CHUNK_BYTES: usize = 8 * PAGE_BYTES;

/// Why a child cannot go on.
pub(crate) struct Ending(pub String);

impl Ending {
    pub fn because(what_it_did: impl std::fmt::Display) -> Self {
        Self(format!("the child of a `fork` {what_it_did}"))
    }

    /// The message if the whole job ends for it.
    pub fn of_job(&self) -> String {
        format!("{}. The whole job ends here rather than give a wrong result", self.0)
    }

    pub fn unserved(errno: i32) -> Self {
        Self::because(format_args!("cannot reach its parent's far memory: {}", io::Error::from_raw_os_error(errno)))
    }
}

impl From<io::Error> for Ending {
    fn from(error: io::Error) -> Self {
        Self::unserved(error.raw_os_error().unwrap_or(libc::EIO))
    }
}

/// A child of this process starts with a copy.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Memory {
    /// The addresses that are ours to serve, by how they are [mapped](Mapping). The first two do not overlap.
    inherited: RangeSet<usize>,
    windowed: RangeSet<usize>,
    premature: RangeSet<usize>,
    /// A page that is missing there reads as zeros.
    discarded: RangeSet<usize>,
    /// It has adopted these, and its own heap on the lenders lacks them yet. A sync may have relied on the snapshot's.
    pub unsaved: RangeSet<usize>,
    /// The parts of the window that have been let go last.
    last_let_go: Vec<Range<usize>>,
    last_read: Range<usize>,
    /// Of the heap's addresses. The page there is only for raising an alarm.
    start: usize,
}

fn overlap(a: &Range<usize>, b: &Range<usize>) -> Range<usize> {
    a.start.max(b.start)..a.end.min(b.end)
}

impl Memory {
    pub fn new(start: usize) -> Self {
        Self { start, ..Self::default() }
    }

    pub fn describe(&mut self, mapping: Mapping, range: Range<usize>) {
        match mapping {
            Mapping::Inherited => self.inherited.insert(range),
            Mapping::Premature => self.premature.insert(range),
            Mapping::Window => {
                self.inherited.remove(range.clone());
                self.windowed.insert(range);
            }
        }
    }

    /// The lines of the snapshot that it still depends on.
    pub fn needed_lines(&self) -> impl Iterator<Item = Range<usize>> {
        let served = self.inherited.iter().chain(self.windowed.iter()).flat_map(|range| self.discarded.gaps(range));
        let whole_lines = |it: Range<usize>| {
            it.start - it.start % LINE_BYTES..it.end.saturating_add(LINE_BYTES - 1) / LINE_BYTES * LINE_BYTES
        };
        served.chain(self.unsaved.iter().cloned()).map(whole_lines).filter(|lines| !lines.is_empty())
    }

    pub fn watch(&self, userfault: &Userfault) -> Result<(), Ending> {
        let inherited = self.inherited.iter().map(|range| (range, false));
        let mut ranges = inherited.chain(self.windowed.iter().map(|range| (range, true)));
        match ranges.try_for_each(|(range, is_file)| userfault.watch(range, is_file)) {
            // The process may have been killed.
            Err(error) if userfault.has_memory() => Err(Ending::unserved(error)),
            _ => Ok(()),
        }
    }

    /// Stops serving `lines`, so that another userfaultfd can have them. False if the kernel refuses that for a part.
    pub fn let_go(&mut self, lines: &Range<usize>, userfault: &Userfault) -> bool {
        self.unsaved.insert(lines.clone());
        self.last_let_go = self.windowed.overlapping(lines).map(|part| overlap(part, lines)).collect();
        [&mut self.inherited, &mut self.windowed].into_iter().all(|served| {
            let parts: Vec<_> = served.overlapping(lines).map(|part| overlap(part, lines)).collect();
            parts.into_iter().all(|part| userfault.unwatch(&part).map(|()| served.remove(part)).is_ok())
        })
    }

    /// Serves the window in `lines` again, which has just been [let go](Self::let_go). Otherwise a page that is discarded there would get the file's bytes.
    pub fn take_back(&mut self, lines: &Range<usize>, userfault: &Userfault) -> Result<(), Ending> {
        for part in std::mem::take(&mut self.last_let_go).into_iter().filter(|part| lines.contains(&part.start)) {
            match userfault.watch(&part, true) {
                Err(error) if userfault.has_memory() => return Err(Ending::unserved(error)),
                _ => [&mut self.windowed, &mut self.discarded].into_iter().for_each(|set| set.insert(part.clone())),
            }
        }
        Ok(())
    }

    /// Returns the addresses that have to be read for it, and then [delivered](Self::deliver).
    pub fn on(
        &mut self,
        event: Event,
        userfault: &Userfault,
        snapshot: &Snapshot,
    ) -> Result<Option<Range<usize>>, Ending> {
        match event {
            Event::Fault { page, is_write: true } if page == self.start => return Err(Ending(CANNOT_FORK.into())),
            Event::Fault { page, .. } => return self.serve(page, userfault, snapshot),
            Event::Discarded(range) if !range.is_empty() => self.discarded.insert(range),
            Event::Unmapped(range) if !range.is_empty() => {
                self.inherited.remove(range.clone());
                self.windowed.remove(range);
            }
            Event::Discarded(_) | Event::Unmapped(_) => {}
            Event::Moved => return Err(Ending::because("has moved far memory by a bare `mremap`")),
        }
        Ok(None)
    }

    fn serve(
        &mut self,
        page: usize,
        userfault: &Userfault,
        snapshot: &Snapshot,
    ) -> Result<Option<Range<usize>>, Ending> {
        let start = page / CHUNK_BYTES * CHUNK_BYTES;
        let chunk = start..start + CHUNK_BYTES;
        if page == self.start {
            // A profiler may have followed a stale pointer.
            userfault.fill(&(page..page + PAGE_BYTES), Filling::Zeros).map_err(Ending::unserved)?;
        } else if let Some(discarded) = self.discarded.get(&page) {
            userfault.fill(&overlap(discarded, &chunk), Filling::Zeros).map_err(Ending::unserved)?;
        } else if self.premature.contains(&page) {
            return Err(Ending::because(
                "has touched far memory that the C library had used before it could be fetched",
            ));
        } else if self.inherited.contains(&page) || self.windowed.contains(&page) {
            let bytes = if start == self.last_read.end { 2 * self.last_read.len() } else { CHUNK_BYTES };
            let line_end = (start + 1).next_multiple_of(LINE_BYTES);
            let wanted = start..line_end.min(start + bytes.min(MAX_READ_BYTES));
            // A sibling may have been here before.
            let at_hand = [&wanted, &chunk].into_iter().find(|it| self.windowed.contains(&page) && snapshot.has(it));
            let map = |part| userfault.fill(&part, Filling::File).is_ok();
            let mapped = at_hand.filter(|range| self.parts(&self.windowed, range).into_iter().all(map));
            self.last_read = mapped.unwrap_or(&wanted).clone();
            if mapped.is_none() {
                return Ok(Some(wanted));
            }
            userfault.wake(&self.last_read);
            return Ok(None);
        }
        userfault.wake(&chunk);
        Ok(None)
    }

    /// Maps what has been read of the snapshot, from the window if `put_in_window` says that it is there.
    pub fn deliver(
        &self,
        (range, bytes): (Range<usize>, &[u8]),
        userfault: &Userfault,
        put_in_window: impl FnOnce() -> bool,
    ) -> Result<(), Ending> {
        let mut to_copy = self.parts(&self.inherited, &range);
        let windowed = self.parts(&self.windowed, &range);
        let is_in_window = !windowed.is_empty() && put_in_window();
        to_copy
            .extend(windowed.into_iter().filter(|part| !is_in_window || userfault.fill(part, Filling::File).is_err()));
        for part in to_copy {
            let copy = Filling::Copy(&bytes[part.start - range.start..]);
            userfault.fill(&part, copy).map_err(Ending::unserved)?;
        }
        userfault.wake(&range);
        Ok(())
    }

    /// The parts of `range` that are in `mapped`, and whose missing pages are the snapshot's.
    fn parts(&self, mapped: &RangeSet<usize>, range: &Range<usize>) -> Vec<Range<usize>> {
        let without = |parts: Vec<Range<usize>>, set: &RangeSet<usize>| {
            parts.iter().flat_map(|part| set.gaps(part)).collect::<Vec<_>>()
        };
        let alarm = RangeSet::from_iter(std::iter::once(self.start..self.start + PAGE_BYTES));
        let parts = mapped.overlapping(range).map(|part| overlap(part, range)).collect();
        [&alarm, &self.discarded, &self.premature].into_iter().fold(parts, without)
    }
}
