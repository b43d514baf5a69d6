//! An arena: one contiguous range, shared by all threads, that is cut into spans and runs.

use std::ops::Range;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use farside_abi::LINE_BYTES;
use rustix_futex_sync::Mutex;

use crate::backing::{Backing, Exhausted};
use crate::bitmaps::Bitmaps;
use crate::class::Class;
use crate::pages::{Memory, Pages, Run};
use crate::permits::Permits;
use crate::plot::Plot;
use crate::spans::Spans;
use crate::table::{ArenaId, Entry, Table, invalid_block};
use crate::{GRANULE_BYTES, OWN_WASTE_DIVISOR};

/// Far spans are this large, so that there are few of them. The pool is small, and its spans are a granule.
const FAR_SPAN_BYTES: usize = 64 << 10;
/// One run may take at most this fraction of what the pool has left.
const POOL_RUN_DIVISOR: usize = 16;
/// When the lenders are full, heavy users of the pool stop this far before the end of its copy's room. That leaves some for the
/// few blocks with which a program reports the refusal.
const POOL_MARGIN_BYTES: usize = 512 << 10;

/// What an arena works on.
pub(crate) struct Ground<B> {
    pub(crate) backing: B,
    pub(crate) table: Table,
    pub(crate) bitmaps: Bitmaps,
    /// For the plots of all arenas.
    pub(crate) plot_permits: Permits,
}

pub(crate) struct Arena {
    id: ArenaId,
    range: Range<usize>,
    classes: Box<[Mutex<Spans>]>,
    pages: Mutex<Pages>,
    plots: AtomicUsize,
}

impl Arena {
    pub(crate) fn new(id: ArenaId, range: Range<usize>, memory: Memory) -> Self {
        // The pool takes nothing from the lenders, and has no room for large spans.
        let (min_bytes, waste_divisor) =
            if id == ArenaId::POOL { (GRANULE_BYTES, 8) } else { (FAR_SPAN_BYTES, OWN_WASTE_DIVISOR) };
        let spans =
            |class: Class| Mutex::new(Spans::new(class.slot_bytes(), class.span_bytes(min_bytes, waste_divisor)));
        let classes = Class::all().map(spans).collect();
        Self {
            id,
            range: range.clone(),
            classes,
            pages: Mutex::new(Pages::new(range, memory)),
            plots: AtomicUsize::new(0),
        }
    }

    pub(crate) fn id(&self) -> ArenaId {
        self.id
    }

    /// The size of its spans and runs.
    pub(crate) fn live_bytes(&self) -> usize {
        self.pages.lock().live_bytes()
    }

    /// Pushes up to `wanted` free slots on the empty `slots`; none if the arena has no room.
    pub(crate) fn take_slots(
        &self,
        ground: &Ground<impl Backing>,
        class: Class,
        slots: &mut Vec<usize>,
        wanted: usize,
        mut plot: Option<&mut Plot>,
    ) -> Result<(), Exhausted> {
        plot.iter_mut().for_each(|plot| plot.take(class, slots, wanted));
        if !slots.is_empty() {
            return Ok(());
        }
        let mut spans = self.classes[class.index()].lock();
        spans.take(&ground.bitmaps, &ground.backing, slots, wanted);
        if !slots.is_empty() {
            return Ok(());
        }
        if let Some(plot) = plot
            && let Some(span) = self.cut_span(ground, plot, class, spans.span_bytes())
        {
            self.enter_span(ground, span..span + spans.span_bytes(), class);
            spans.add_taken(&ground.bitmaps, &ground.backing, span);
            plot.take(class, slots, wanted);
            return Ok(());
        }
        let weight = spans.held_bytes() + spans.span_bytes();
        if let Some(span) = self.take_pages(ground, spans.span_bytes(), GRANULE_BYTES, weight)? {
            self.enter_span(ground, span.range.clone(), class);
            spans.add(&ground.bitmaps, &ground.backing, span.range.start);
            spans.take(&ground.bitmaps, &ground.backing, slots, wanted);
        }
        Ok(())
    }

    fn enter_span(&self, ground: &Ground<impl Backing>, span: Range<usize>, class: Class) {
        for (address, granule) in span.step_by(GRANULE_BYTES).zip(0..) {
            ground.table.set(address, Entry::Span { arena: self.id, class, granule });
        }
    }

    /// A span of a thread's plot, if it has or may begin one.
    fn cut_span(&self, ground: &Ground<impl Backing>, plot: &mut Plot, class: Class, bytes: usize) -> Option<usize> {
        if let Some(span) = plot.cut(class, bytes) {
            return Some(span);
        }
        if plot.rest.is_none() && !(plot.earn(bytes) && self.begin_plot(ground)) {
            return None;
        }
        let mut pages = self.pages.lock();
        plot.rest
            .take()
            .filter(|rest| !rest.is_empty())
            .into_iter()
            .for_each(|rest| pages.release(&ground.backing, rest));
        let line = pages.find(LINE_BYTES, LINE_BYTES).filter(|_| pages.is_dense());
        let line = line.and_then(|line| pages.take(&ground.backing, line).ok());
        plot.rest = Some(line.map_or(0..0, |line| line.range));
        plot.cut(class, bytes)
    }

    fn begin_plot(&self, ground: &Ground<impl Backing>) -> bool {
        let most_plots = ground.backing.allowances().plot_bytes / LINE_BYTES;
        let admit = |plots: usize| (plots < most_plots).then_some(plots + 1);
        ground.plot_permits.take(&ground.backing)
            && self.plots.fetch_update(Relaxed, Relaxed, admit).inspect_err(|_| ground.plot_permits.give_back()).is_ok()
    }

    /// Takes back what is left of a plot's line.
    pub(crate) fn end_plot(&self, ground: &Ground<impl Backing>, rest: Range<usize>) {
        self.plots.fetch_sub(1, Relaxed);
        ground.plot_permits.give_back();
        if !rest.is_empty() {
            self.give_run(ground, rest);
        }
    }

    /// Takes back slots of the span at `span`.
    pub(crate) fn give_slots(&self, ground: &Ground<impl Backing>, class: Class, span: usize, slots: &[usize]) {
        let mut spans = self.classes[class.index()].lock();
        let Ok(is_empty) = spans.give(&ground.bitmaps, &ground.backing, span, slots) else { invalid_block(slots[0]) };
        if is_empty {
            let range = span..span + spans.span_bytes();
            drop(spans);
            range.clone().step_by(GRANULE_BYTES).for_each(|address| ground.table.set(address, Entry::Empty));
            self.give_run(ground, range);
        }
    }

    /// `None` if the arena has no room.
    pub(crate) fn take_run(
        &self,
        ground: &Ground<impl Backing>,
        bytes: usize,
        align_bytes: usize,
    ) -> Result<Option<Run>, Exhausted> {
        self.take_pages(ground, bytes, align_bytes, bytes * POOL_RUN_DIVISOR)
    }

    /// Lengthens a run where it is, if the pages after it are free.
    pub(crate) fn extend_run(&self, ground: &Ground<impl Backing>, run: Range<usize>, bytes: usize) -> bool {
        let mut pages = self.pages.lock();
        let more = run.end..run.start + bytes;
        pages.is_free(&more)
            && self.admits(ground, &pages, &more, bytes * POOL_RUN_DIVISOR)
            && pages.take(&ground.backing, more).is_ok()
    }

    /// Takes back a run, or any pages of one.
    pub(crate) fn give_run(&self, ground: &Ground<impl Backing>, range: Range<usize>) {
        ground.backing.release(range.clone());
        self.pages.lock().release(&ground.backing, range);
    }

    /// Gives the lenders back every line that holds nothing.
    pub(crate) fn trim(&self, ground: &Ground<impl Backing>) {
        self.pages.lock().trim(&ground.backing);
    }

    fn take_pages(
        &self,
        ground: &Ground<impl Backing>,
        bytes: usize,
        align_bytes: usize,
        weight: usize,
    ) -> Result<Option<Run>, Exhausted> {
        let mut pages = self.pages.lock();
        let gap = pages.find(bytes, align_bytes).filter(|gap| self.admits(ground, &pages, gap, weight));
        gap.map(|gap| pages.take(&ground.backing, gap)).transpose()
    }

    /// The pool gives nobody more than it still has free. So a class with millions of blocks stops at half of it, and
    /// leaves room for the few blocks of other sizes that come later.
    fn admits(&self, ground: &Ground<impl Backing>, pages: &Pages, gap: &Range<usize>, weight: usize) -> bool {
        if self.id != ArenaId::POOL {
            return true;
        }
        let allowed_bytes = self.range.len().min(ground.backing.allowances().pool_bytes);
        let wanted = gap.start..self.range.end.min(gap.end + weight.min(POOL_MARGIN_BYTES));
        weight + pages.live_bytes() <= allowed_bytes && ground.backing.cover_pool(self.range.start, wanted)
    }
}
