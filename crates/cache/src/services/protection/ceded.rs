//! Lines that have been ceded to the kernel, because a page of theirs has to stay local.
//!
//! A ceded line counts as dirty, but is in no queue, is not charged, and is not registered with the userfaultfd. It is
//! local memory like a stack: the kernel fills it as it is touched, and the janitor's measure takes it out of the budget.
//! One that has nothing but a file's pages need not be committed, so it takes none of the lenders' memory.

use std::ffi::c_int;
use std::ops::Range;
use std::sync::Once;

use farside_abi::LINE_BYTES;
use farside_critical::SpinWait;
use farside_governor::paging::victims::LASTING_NS;

use super::{Change, Protection};
use crate::address::{LineId, PageSet, lines_inside, lines_touched};
use crate::lines::{Layout, LineGuard};
use crate::pager::Cause;
use crate::protocol::{Event, Intent, State};
use crate::restrictions::Attributes;
use crate::sys::{self, Guard};
use crate::table::Home;

/// Ceding must leave this fraction of the budget to the cache.
const KEPT_DIVISOR: usize = 4;

impl Protection {
    /// Cedes every line that `range` touches, unless their bytes would take too much of the budget. Stacks are never refused for that.
    pub(super) fn cede(&self, range: &Range<usize>, change: Change) -> Result<(), c_int> {
        self.lines.start_intercepting(&self.lines.lock_layout());
        let dead_lines = if matches!(change, Change::Overlay(..)) { lines_inside(range) } else { 0..0 };
        let lines = || lines_touched(range).map(LineId::new);
        let takes_memory = |id: &LineId| {
            (matches!(change, Change::Lock(_)) || self.table.home(id.start()) != Home::Zero)
                && !dead_lines.contains(&id.index())
                && self.lines.line_at(id.start()).is_some_and(|line| !line.is_ceded())
        };
        let room_bytes = self.budget.capacity_bytes().saturating_sub(self.budget.total_bytes() / KEPT_DIVISOR);
        if !matches!(change, Change::Stack(true)) && lines().filter(takes_memory).count() * LINE_BYTES > room_bytes {
            static ONCE: Once = Once::new();
            ONCE.call_once(|| {
                sys::post(
                    "refused an mlock, mprotect or mmap of far memory. Pages that are locked, under a protection \
                     key, or next to a file's have to stay local, and these would take too \
                     much of --local-memory",
                );
            });
            return Err(libc::ENOMEM);
        }
        for (id, is_dead) in lines().map(|id| (id, dead_lines.contains(&id.index()))) {
            self.restrictions.protect_missing_pages(id)?;
            if !self.cede_if_vacant(id, is_dead)? {
                self.cede_line(id, is_dead, change)?;
            }
        }
        if matches!(change, Change::Stack(true)) {
            // Most of a stack is never touched.
            lines().for_each(|id| self.lines.line(id).keep_small());
        }
        Ok(())
    }

    fn cede_if_vacant(&self, id: LineId, is_dead: bool) -> Result<bool, c_int> {
        let Some(layout) = self.keep_vacant(id) else { return Ok(false) };
        // Forks and syncs look only at lines that have a record.
        self.lines.prepare(&layout, id, |bytes| self.evictor.expect_metadata(bytes));
        let _line = self.lines.line(id);
        if !is_dead && !self.restrictions.is_ceded(id) {
            self.userfault.unregister(&id.range()).map_err(|_| libc::ENOMEM)?;
        }
        self.restrictions.set_ceded(id, true);
        Ok(true)
    }

    /// If a line is vacant, it stays so while the result lives.
    fn keep_vacant(&self, id: LineId) -> Option<Guard<'_, Layout>> {
        let is_vacant = || self.table.object_at(id.start()).is_none();
        is_vacant().then(|| self.lines.lock_layout()).filter(|_| is_vacant())
    }

    pub(super) fn cede_line(&self, id: LineId, is_dead: bool, change: Change) -> Result<(), c_int> {
        let mut wait = SpinWait::default();
        loop {
            let mut line = self.lines.line_at(id.start()).ok_or(libc::ENOMEM)?;
            if line.is_ceded() {
                return Ok(());
            }
            if is_dead && line.machine().drains == 0 {
                line.fire(Event::Discard);
            }
            let machine = line.machine();
            let is_blank = machine.on(Event::Release).is_some();
            if machine.drains == 0 && (is_blank || machine.state == State::Dirty) {
                // A dead line stays watched until the new mapping replaces it. A thread that touches it meanwhile faults
                // again and again, and so reads the new bytes, not zeros.
                if !is_dead {
                    self.userfault.unregister(&id.range()).map_err(|_| libc::ENOMEM)?;
                }
                self.restrictions.set_ceded(id, true);
                line.is_small = false;
                if is_blank {
                    line.must(Event::Release);
                } else {
                    line.requeue(None);
                    self.budget.refund(LINE_BYTES);
                }
                return Ok(());
            }
            drop(line);
            if machine.drains > 0 {
                self.lanes.help_writes(&mut wait);
            } else if !self.pager.map_whole(id, Intent::Write, Cause::Fault) {
                if wait.waited_ns() > LASTING_NS {
                    if matches!(change, Change::Stack(true)) {
                        return Err(libc::EBUSY);
                    }
                    sys::post(
                        "refused an mlock, mprotect or mmap of far memory. The 2 MiB around it would have to be made \
                         local, which cannot be done while a page there is pinned for I/O or holds a locked robust or \
                         priority-inheritance mutex",
                    );
                    return Err(libc::ENOMEM);
                }
                wait.pause();
            }
        }
    }

    /// Takes a line back from the kernel, if it was ceded and nothing calls for that any more.
    pub(super) fn take_back(&self, id: LineId, is_dead: bool) {
        let is_due = |line: &LineGuard| {
            line.is_ceded() && !self.restrictions.ranges.read().of_line(id).any(Attributes::stays_local)
        };
        if !is_due(&self.lines.line(id)) {
            return;
        }
        let watch = || {
            // What has taken a file's place is a new mapping.
            if self.lines.expects_references() {
                let _ = sys::allow_huge_pages(&id.range(), false);
            }
            self.userfault
                .watch(&id.range())
                .unwrap_or_else(|error| sys::broken("intercept faults on far memory", &error));
        };
        if let Some(_layout) = self.keep_vacant(id) {
            let line = self.lines.line(id);
            if is_due(&line) {
                watch();
                self.restrictions.set_ceded(id, false);
            }
            return;
        }
        if !is_dead {
            self.evictor.charge(LINE_BYTES);
        }
        let mut line = self.lines.line(id);
        if !is_due(&line) {
            return self.budget.refund(if is_dead { 0 } else { LINE_BYTES });
        }
        watch();
        // A copy for a forked child, or a drain that raced with the free, may stand in the way for a while.
        let mut wait = SpinWait::default();
        while is_dead && !line.fire(Event::Discard) {
            drop(line);
            self.lanes.help_writes(&mut wait);
            line = self.lines.line(id);
        }
        if !is_dead {
            line.fill_holes(PageSet::ALL);
        }
        self.restrictions.set_ceded(id, false);
        line.is_small = false;
        line.requeue(None);
    }
}
