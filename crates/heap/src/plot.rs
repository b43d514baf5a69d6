//! One thread's own line of an arena.
//!
//! Threads that take slots from the same spans end up with a little of each line. A thread that later sweeps what it has
//! allocated then fetches everybody's, and threads in different phases fight over lines. So a thread that allocates a lot
//! at one site cuts its new spans from a *plot*, and hands out their slots alone.

use std::ops::Range;

use farside_abi::LINE_BYTES;

use crate::class::Class;

#[derive(Default)]
pub(crate) struct Plot {
    /// What the thread has taken of the arena without a plot.
    taken_bytes: usize,
    /// What is left of its line, once the arena has let it have one.
    pub(crate) rest: Option<Range<usize>>,
    /// By class: what is left of its span. The arena counts these slots as taken.
    spans: Vec<Range<usize>>,
}

impl Plot {
    /// Notes that the thread takes this much more. True if it has earned a plot.
    pub(crate) fn earn(&mut self, bytes: usize) -> bool {
        self.taken_bytes = self.taken_bytes.saturating_add(bytes);
        self.taken_bytes > LINE_BYTES
    }

    /// Cuts a span from its line, if that has room.
    pub(crate) fn cut(&mut self, class: Class, span_bytes: usize) -> Option<usize> {
        let rest = self.rest.as_mut().filter(|rest| rest.len() >= span_bytes)?;
        let span = rest.start;
        rest.start += span_bytes;
        self.spans.resize(self.spans.len().max(class.index() + 1), 0..0);
        self.spans[class.index()] = span..span + span_bytes - span_bytes % class.slot_bytes();
        Some(span)
    }

    /// Pushes up to `wanted` slots of its span of a class on `slots`.
    pub(crate) fn take(&mut self, class: Class, slots: &mut Vec<usize>, wanted: usize) {
        let Some(span) = self.spans.get_mut(class.index()) else { return };
        let end = span.end.min(span.start.saturating_add(wanted.saturating_mul(class.slot_bytes())));
        slots.extend((std::mem::replace(&mut span.start, end)..end).step_by(class.slot_bytes()));
    }
}
