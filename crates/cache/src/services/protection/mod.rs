//! Changing the attributes of pages while other threads go on.
//!
//! A change is first announced, which restricts its lines. Whatever was using them out of place is then ended, and lines
//! are ceded where need be. Only then is the kernel told. Last, what is no longer called for is lifted.

pub mod adoption;
mod ceded;
mod forced;

use std::ffi::c_int;
use std::ops::Range;

use farside_critical::SpinWait;
use farside_governor::paging::ages::Heat;
use farside_store::lanes::Lanes;
use libc::{PROT_READ, PROT_WRITE};

use crate::address::{LineId, PAGE_BYTES, PageSet, lines_touched, overlap, page_range, pages_of};
use crate::budget::Budget;
use crate::eviction::Evictor;
use crate::lines::{LineGuard, Lines};
use crate::pager::{Cause, Pager};
use crate::protocol::{Intent, State};
use crate::restrictions::{Attributes, Fence, Ranges, Restrictions};
use crate::sharing::Sharing;
use crate::sys::{self, Userfault};
use crate::table::Table;

/// What the program asks for. Errors are `errno`s.
#[derive(Clone, Copy)]
pub enum Change<'a> {
    /// `mprotect`, or with a key `pkey_mprotect`.
    Protect(c_int, Option<c_int>),
    /// Installs or removes guard pages. Their bytes are the caller's to zero.
    Guard(bool),
    /// `mlock2`, with its flags.
    Lock(c_int),
    /// `munlock`.
    Unlock,
    /// Whether a thread runs on this stack. That holds thread-local variables, ours too, so it must never fault.
    /// It fails with `EBUSY` if a line cannot be made whole.
    Stack(bool),
    /// Has the function put another mapping, with this protection, in the place of the whole range.
    Overlay(c_int, &'a dyn Fn() -> Result<(), c_int>),
    /// Makes the pages plain, and keeps their bytes. Overlaid ones become zeros.
    Reset,
    /// Makes pages plain whose bytes are dead.
    Free,
    /// Forbids every access to plain pages whose bytes are dead.
    Unmap,
}

/// One piece of a change.
struct Step {
    range: Range<usize>,
    old: Attributes,
    new: Attributes,
}

impl Change<'_> {
    fn of(self, old: Attributes, fence: Fence) -> Attributes {
        // The processor cannot allow writing without reading, but the kernel tells the two apart when it moves pages.
        let normal = |protection| protection | if protection & PROT_WRITE == 0 { 0 } else { PROT_READ };
        let new = match self {
            Self::Protect(protection, key) => {
                Attributes { protection: normal(protection), key: key.unwrap_or(old.key), ..old }
            }
            Self::Guard(is_guard) => Attributes { is_guard, ..old },
            Self::Lock(_) => Attributes { is_locked: true, ..old },
            Self::Unlock => Attributes { is_locked: false, ..old },
            Self::Stack(is_stack) => Attributes { is_stack, ..old },
            Self::Overlay(protection, _) => Attributes { protection, is_overlaid: true, ..Attributes::PLAIN },
            Self::Reset | Self::Free => Attributes::PLAIN,
            Self::Unmap => Attributes { fence: old.fence.or(Some(fence)), ..old },
        };
        Attributes { is_device_held: new.is_device_held && !new.allows(PROT_WRITE), ..new }
    }

    /// Tells the kernel.
    ///
    /// # Safety
    /// The range is far, the cache knows what is coming, and lines that are to stay local have been ceded.
    unsafe fn carry_out(self, &Step { ref range, old, new }: &Step) -> Result<(), c_int> {
        // SAFETY: passed on to the caller.
        unsafe {
            match self {
                Self::Overlay(_, place) => return place(),
                Self::Lock(flags) => return sys::lock(range, flags).inspect_err(|_| _ = sys::unlock(range)),
                _ if old.is_overlaid && !new.is_overlaid => return sys::replace_with_zeros(range),
                _ => {}
            }
            if old.is_locked && !new.is_locked {
                sys::unlock(range)?;
            }
            if (old.of_mapping(), old.key) == (new.of_mapping(), new.key) {
                return Ok(());
            }
            sys::protect(range, new.of_mapping(), Some(new.key).filter(|&key| key != old.key))
        }
    }
}

/// Carries out the program's `mprotect`, `mlock` and fixed mappings.
pub struct Protection {
    table: Table,
    budget: &'static Budget,
    restrictions: &'static Restrictions,
    userfault: &'static Userfault,
    lanes: &'static Lanes,
    lines: &'static Lines,
    evictor: &'static Evictor,
    sharing: &'static Sharing,
    pager: &'static Pager,
}

impl Protection {
    pub(crate) fn new(pager: &'static Pager) -> Self {
        let &Pager { table, budget, lanes, lines, evictor, sharing, .. } = pager;
        let &Lines { restrictions, userfault, .. } = lines;
        Self { table, budget, restrictions, userfault, lanes, lines, evictor, sharing, pager }
    }

    /// Changes the attributes of whole far pages. As with the kernel's calls, a failure may leave a part changed.
    ///
    /// `quiesce` is called if lines have become restricted. It must return only when no thread will read ahead in them, or
    /// holds a store to them in a buffer.
    /// Pages that are to [stay local](Attributes::stays_local) must be committed, unless they are overlaid.
    pub fn change(&self, range: Range<usize>, change: Change, quiesce: impl FnOnce()) -> Result<(), c_int> {
        let mut ranges = self.restrictions.ranges.write();
        let steps = plan(&ranges, &range, change);
        // Another change may have restricted these lines, and still be waiting for other threads.
        let narrows = |step: &Step| step.old.enforced() & !step.new.enforced() != 0;
        let follows_another = !ranges.coming.is_empty() && steps.iter().any(narrows);
        ranges.coming.extend(steps.iter().map(|step| (step.range.clone(), step.new)));
        let has_restricted = self.restrictions.update(&ranges, steps.iter().map(|step| &step.range));
        drop(ranges);

        // Even if another change restricted a line first, that one may not have got this far.
        for id in self.committed_lines(&steps).filter(|id| !self.restrictions.is_plain(&id.range())) {
            self.sharing.recall(id);
            let Some(mut line) = self.lines.line_at(id.start()) else { continue };
            line.bump();
            if overlap(&range, &id.range()) != id.range() {
                line.prepare_to_divide();
            }
        }
        if has_restricted || follows_another {
            quiesce();
        }
        let prepared = steps.iter().try_fold(Vec::new(), |mut held, step| {
            held.extend(self.prepare(step, change)?);
            Ok(held)
        });

        let mut has_missing_pages = steps.iter().any(|step| step.old.is_kept_missing());
        let mut ranges = self.restrictions.ranges.write();
        let result = prepared.and_then(|held| {
            // Another thread's change may have come between.
            for step in plan(&ranges, &range, change) {
                let is_announced = |other: &Step| overlap(&other.range, &step.range) == step.range;
                if step.new.stays_local() && !step.old.stays_local() && !steps.iter().any(is_announced) {
                    return Err(libc::EAGAIN);
                }
                ranges.open_closed_pages(&step.range)?;
                has_missing_pages |= step.new.is_kept_missing();
                // SAFETY: that is what the steps above have seen to.
                unsafe { change.carry_out(&step) }?;
                ranges.set(step.range, step.new);
            }
            for (piece, old) in held.iter().flat_map(|piece| ranges.pieces(piece)).collect::<Vec<_>>() {
                ranges.set(piece, Attributes { is_device_held: !old.allows(PROT_WRITE), ..old });
            }
            Ok(())
        });
        for step in &steps {
            let index = ranges.coming.iter().position(|coming| *coming == (step.range.clone(), step.new));
            ranges.coming.swap_remove(index.expect("the step was announced"));
        }
        self.restrictions.update(&ranges, steps.iter().map(|step| &step.range));
        drop(ranges);

        let lines = steps.iter().flat_map(|step| lines_touched(&step.range)).map(LineId::new);
        for id in lines.filter(|&id| self.restrictions.is_ceded(id)) {
            self.take_back(id, matches!(change, Change::Free) && overlap(&range, &id.range()) == id.range());
        }
        if has_missing_pages {
            for step in &steps {
                self.drop_pages_kept_missing(&step.range);
            }
        }
        result
    }

    /// Makes freed memory plain, so that it can be used again.
    #[inline]
    pub fn free_attributes(&self, range: Range<usize>) {
        if !self.restrictions.is_plain(&range) {
            self.change(range, Change::Free, || {}).unwrap_or_else(|error| {
                sys::broken("unprotect freed memory", &std::io::Error::from_raw_os_error(error))
            });
        }
    }

    fn committed_lines(&self, steps: &[Step]) -> impl Iterator<Item = LineId> {
        let lines = steps.iter().flat_map(|step| lines_touched(&step.range)).map(LineId::new);
        lines.filter(|id| self.table.object_at(id.start()).is_some())
    }

    /// Cedes the lines that a step needs to stay local. Returns the parts that it freezes while a device holds them.
    fn prepare(&self, step: &Step, change: Change) -> Result<Vec<Range<usize>>, c_int> {
        if step.old.is_kept_missing() && !step.new.is_kept_missing() {
            self.fill_missing_pages(&step.range);
        }
        if step.new.stays_local() {
            return self.cede(&step.range, change).map(|()| Vec::new());
        }
        if step.new.allows(PROT_WRITE) || !step.old.allows(PROT_WRITE) || matches!(change, Change::Unmap) {
            return Ok(Vec::new());
        }
        let parts = self.committed_lines(std::slice::from_ref(step)).map(|id| overlap(&id.range(), &step.range));
        Ok(parts.filter(|part| self.is_device_held(part)).collect())
    }

    /// Takes away what is mapped at those pages of `range` that are kept missing.
    fn drop_pages_kept_missing(&self, range: &Range<usize>) {
        // The kernel must not fill the gaps with zeros.
        if !self.lines.is_intercepting() {
            self.lines.start_intercepting(&self.lines.lock_layout());
        }
        for id in lines_touched(range).map(LineId::new) {
            // Whoever maps a line holds its lock, and may have looked at the attributes before they changed.
            let _line = self.lines.line_if_ever_committed(id);
            let ranges = self.restrictions.ranges.read();
            let pages = ranges.kept_missing(id).within(&pages_of(id, &overlap(&id.range(), range)).into());
            for run in pages.runs() {
                // SAFETY: the program has unmapped these bytes.
                unsafe { sys::drop_pages(&page_range(id.start(), &run)) };
            }
        }
    }

    /// No page that counts as mapped may be missing once it can be read.
    fn fill_missing_pages(&self, range: &Range<usize>) {
        for id in lines_touched(range).map(LineId::new) {
            if let Some(mut line) = self.lines.line_at(id.start()) {
                let mapped = line.pages().mapped;
                line.fill_holes(mapped.within(&pages_of(id, &overlap(&id.range(), range)).into()));
            }
        }
    }

    /// Whether a device holds a page in this part of a line.
    fn is_device_held(&self, part: &Range<usize>) -> bool {
        // The test takes pages away for a moment, and the kernel must not fill the gap with zeros.
        if !self.lines.is_intercepting() {
            self.lines.start_intercepting(&self.lines.lock_layout());
        }
        let _no_fork = self.lines.forks.exclude();
        self.lines.line_at(part.start).is_some_and(|mut line| {
            let clean = PageSet::ALL.without(&line.pages().dirty);
            let pages = PageSet::from(pages_of(line.id, part)).without(&clean);
            matches!(line.state(), State::Dirty | State::DirtyPages) && !line.is_ceded() && !line.would_move(pages)
        })
    }

    /// Zeroes whole pages within one line, if any of them is not plain. Otherwise it returns false, and the caller may
    /// simply write to them.
    pub fn zero_unless_plain(&self, part: &Range<usize>) -> bool {
        let is_whole_pages = (part.start | part.end).is_multiple_of(PAGE_BYTES);
        if !is_whole_pages
            || self.restrictions.is_plain(part)
            || self.restrictions.attributes(part).iter().all(|(_, attributes)| *attributes == Attributes::PLAIN)
        {
            return false;
        }
        let id = LineId::of(part.start).expect("only far pages have attributes");
        let mut wait = SpinWait::default();
        loop {
            // A line with a page that the kernel is using may have to stay split.
            let is_whole = self.pager.map_whole(id, Intent::Write, Cause::Fault);
            let charged_bytes = if is_whole { 0 } else { part.len() };
            if !is_whole {
                self.evictor.charge(charged_bytes);
            }
            let no_fork = self.lines.forks.exclude();
            let Some(mut line) = self.lines.line_at(part.start) else {
                self.budget.refund(charged_bytes);
                return true;
            };
            let is_split = !is_whole
                && line.state() == State::DirtyPages
                && line.machine().drains == 0
                && !line.machine().is_writing;
            if is_split || line.state() == State::Dirty {
                let added_bytes = self.zero_in_dirty_line(&mut line, part);
                self.budget.refund(charged_bytes - added_bytes);
                return true;
            }
            drop((line, no_fork));
            self.budget.refund(charged_bytes);
            self.lanes.help_writes(&mut wait);
        }
    }

    /// Returns how many bytes of `part` had not been mapped before.
    fn zero_in_dirty_line(&self, line: &mut LineGuard, part: &Range<usize>) -> usize {
        let pages = PageSet::from(pages_of(line.id, part));
        // SAFETY: the caller has given up these bytes, and the line is dirty, so its zeros will be written back.
        unsafe { sys::drop_pages(part) };
        if line.is_ceded() {
            return 0;
        }
        let absent = pages.without(&line.pages().mapped);
        line.fill_holes(pages.without(&absent));
        for run in absent.runs() {
            let (epoch, zeros) = (line.machine().epoch, vec![0; run.len() * PAGE_BYTES]);
            assert!(
                line.map_pages(Intent::Write, epoch, run, &zeros, Heat::default()),
                "a split line takes pages of its own epoch"
            );
        }
        absent.bytes()
    }
}

fn plan(ranges: &Ranges, range: &Range<usize>, change: Change) -> Vec<Step> {
    let fence = ranges.fence_for(range);
    let step = |(range, old)| Step { range, old, new: change.of(old, fence) };
    match change {
        Change::Overlay(..) => vec![step((range.clone(), Attributes::PLAIN))],
        _ => ranges.pieces(range).into_iter().map(step).filter(|step| step.old != step.new).collect(),
    }
}
