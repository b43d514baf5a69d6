//! Changing the attributes of pages while other threads go on.
//!
//! A change is first announced, which restricts its lines. Whatever was using them out of place is then ended, and lines
//! are ceded where need be. Only then is the kernel told. Last, what is no longer called for is lifted.

use std::ffi::c_int;
use std::ops::Range;
use std::sync::atomic::Ordering::SeqCst;

use libc::{PROT_READ, PROT_WRITE};

use super::{Attributes, Ranges, overlap};
use crate::Cache;
use crate::address::{LineId, lines_touched};
use crate::sys;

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
    /// Has the function put another mapping, with this protection, in the place of the whole range.
    Overlay(c_int, &'a dyn Fn() -> Result<(), c_int>),
    /// Makes the pages plain, and keeps their bytes. Overlaid ones become zeros.
    Reset,
    /// The same for pages whose bytes are dead.
    Free,
}

/// One piece of a change.
struct Step {
    range: Range<usize>,
    old: Attributes,
    new: Attributes,
}

impl Change<'_> {
    fn of(self, old: Attributes) -> Attributes {
        // The processor cannot allow writing without reading, but the kernel tells the two apart when it moves pages.
        let normal = |protection| protection | if protection & PROT_WRITE == 0 { 0 } else { PROT_READ };
        let new = match self {
            Self::Protect(protection, key) => {
                Attributes { protection: normal(protection), key: key.unwrap_or(old.key), ..old }
            }
            Self::Guard(is_guard) => Attributes { is_guard, ..old },
            Self::Lock(_) => Attributes { is_locked: true, ..old },
            Self::Unlock => Attributes { is_locked: false, ..old },
            Self::Overlay(protection, _) => Attributes { protection, is_overlaid: true, ..Attributes::PLAIN },
            Self::Reset | Self::Free => Attributes::PLAIN,
        };
        Attributes { is_pinned: new.is_pinned && !new.allows(PROT_WRITE), ..new }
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
            if (old.enforced(), old.key) == (new.enforced(), new.key) {
                return Ok(());
            }
            sys::protect(range, new.enforced(), Some(new.key).filter(|&key| key != old.key))
        }
    }
}

impl Cache {
    /// Changes the attributes of whole far pages. As with the kernel's calls, a failure may leave a part changed.
    ///
    /// `quiesce` is called if lines have become restricted. It must return only when no thread will read ahead in them.
    /// Pages that are to [stay local](Attributes::stays_local) must be committed.
    pub fn change(&self, range: Range<usize>, change: Change, quiesce: impl FnOnce()) -> Result<(), c_int> {
        let mut ranges = self.attributes.ranges.write();
        let steps = plan(&ranges, &range, change);
        ranges.coming.extend(steps.iter().map(|step| (step.range.clone(), step.new)));
        let has_restricted = self.restrict(&ranges, &steps);
        drop(ranges);

        // Even if another change restricted a line first, that one may not have got this far.
        for id in self.committed_lines(&steps).filter(|id| !self.is_plain(&id.range())) {
            self.recall(id);
            self.line_at(id.start()).inspect(|line| line.bump());
        }
        if has_restricted {
            quiesce();
        }
        let prepared = steps.iter().try_fold(Vec::new(), |mut pinned, step| {
            pinned.extend(self.prepare(step, change)?);
            Ok(pinned)
        });

        let mut ranges = self.attributes.ranges.write();
        let result = prepared.and_then(|pinned| {
            // Another thread's change may have come between.
            for step in plan(&ranges, &range, change) {
                let is_announced = |other: &Step| overlap(&other.range, &step.range) == step.range;
                if step.new.stays_local() && !step.old.stays_local() && !steps.iter().any(is_announced) {
                    return Err(libc::EAGAIN);
                }
                // SAFETY: that is what the steps above have seen to.
                unsafe { change.carry_out(&step) }?;
                ranges.set(step.range, step.new);
            }
            for (piece, old) in pinned.iter().flat_map(|piece| ranges.pieces(piece)).collect::<Vec<_>>() {
                ranges.set(piece, Attributes { is_pinned: !old.allows(PROT_WRITE), ..old });
            }
            Ok(())
        });
        for step in &steps {
            let index = ranges.coming.iter().position(|coming| *coming == (step.range.clone(), step.new));
            ranges.coming.swap_remove(index.expect("the step was announced"));
        }
        self.restrict(&ranges, &steps);
        drop(ranges);

        for id in self.committed_lines(&steps) {
            self.take_back(id, matches!(change, Change::Free) && overlap(&range, &id.range()) == id.range());
        }
        result
    }

    /// Makes freed memory plain, so that it can be used again.
    #[inline]
    pub fn free_attributes(&self, range: Range<usize>) {
        if !self.is_plain(&range) {
            self.change(range, Change::Free, || {}).unwrap_or_else(|error| {
                sys::broken("unprotect freed memory", &std::io::Error::from_raw_os_error(error))
            });
        }
    }

    /// Brings the restrictions of the steps' lines up to date. Returns whether any has been added.
    fn restrict(&self, ranges: &Ranges, steps: &[Step]) -> bool {
        let (directory, mut has_added) = (&self.attributes, false);
        for lines in steps.iter().map(|step| lines_touched(&step.range)) {
            directory.first_line.fetch_min(lines.start, SeqCst);
            directory.end_line.fetch_max(lines.end, SeqCst);
            for line in lines {
                let new = ranges.of_line(LineId::new(line)).fold(0, |all, attributes| all | attributes.restrictions());
                has_added |= new & !directory.restrictions[line].swap(new, SeqCst) != 0;
            }
        }
        has_added
    }

    fn committed_lines(&self, steps: &[Step]) -> impl Iterator<Item = LineId> {
        let lines = steps.iter().flat_map(|step| lines_touched(&step.range)).map(LineId::new);
        lines.filter(|id| self.object_at(id.start()).is_some())
    }

    /// Cedes the lines that a step needs to stay local. Returns the parts that it freezes while they are pinned.
    fn prepare(&self, step: &Step, change: Change) -> Result<Vec<Range<usize>>, c_int> {
        if step.new.stays_local() {
            return self.cede(&step.range, change).map(|()| Vec::new());
        }
        if step.new.allows(PROT_WRITE) || !step.old.allows(PROT_WRITE) {
            return Ok(Vec::new());
        }
        let parts = self.committed_lines(std::slice::from_ref(step)).map(|id| overlap(&id.range(), &step.range));
        Ok(parts.filter(|part| self.is_pinned(part)).collect())
    }
}

fn plan(ranges: &Ranges, range: &Range<usize>, change: Change) -> Vec<Step> {
    let step = |(range, old)| Step { range, old, new: change.of(old) };
    match change {
        Change::Overlay(..) => vec![step((range.clone(), Attributes::PLAIN))],
        _ => ranges.pieces(range).into_iter().map(step).filter(|step| step.old != step.new).collect(),
    }
}

impl Ranges {
    fn set(&mut self, range: Range<usize>, attributes: Attributes) {
        if attributes == Attributes::PLAIN {
            self.current.remove(range)
        } else {
            self.current.insert(range, attributes)
        }
    }
}
