//! Runahead slices: functions that run ahead of a loop and ask for the addresses that it will gather.
//!
//! In `for i in 0..n { sum += weight(table[keys[i]]) }`, every `table[..]` would cost a round trip. The slice is that loop with
//! all but its addresses taken out: `for j in i..i + batch { want(&table[keys[j]]) }`. The loop's header calls it once a batch,
//! and the runtime fetches all that it wants in one round. If an address needs a value that has not arrived, as in
//! `names[table[keys[j]].id]`, iteration `j` is suspended, and a later round resumes it.
//!
//! [`spec`] chooses the loop that each section's slice replays, [`region`] cuts that loop down to its usual paths,
//! [`stages`] bridges the arrays between its inner loops, [`lists`] and [`blocks`] spare it inner loops, [`mod@slice`] finds
//! what the addresses depend on, and [`emit`] writes the function. A slice only predicts. It stores nothing but its own
//! variables, loads only where the runtime lets it, cannot trap, and runs on fuel.

mod blocks;
mod contexts;
mod detours;
mod emit;
mod forecast;
mod gaps;
mod gathered;
mod hindsight;
mod lag;
mod lists;
mod region;
mod slice;
mod spec;
mod stages;
mod variables;

use self::stages::Stages;
use super::advice::Advice;
use super::checks::Layout;
use super::fast_paths::{call, shift};
use super::protocol::Frame;
use super::sections::Section;
use crate::analysis::loops::{Loop, Loops};
use crate::ir::{Block, Builder, Function, Value};
use farside_abi::{FanOut, NO_RUNAHEAD, Start, Takeover};

/// A slice that has been written, but that its loop does not call yet.
pub struct Runahead {
    function: Function,
    /// The block at which its iterations begin: the one that holds the phis of its loop, unless its state [lags](lag).
    pub header: Block,
    /// Its place in the frame.
    pub slot: usize,
    /// See [`farside_abi::Runahead::strips_prefetch`].
    pub strips_prefetch: bool,
    /// What the slice starts from, each with its offset among the arguments.
    arguments: Vec<(Value, i64)>,
    argument_bytes: u64,
    /// The length of what a suspended iteration saves.
    context_bytes: u64,
    /// A later call can go on from where the last one reached its limit.
    resumes_at_limit: bool,
    /// One iteration may suspend several times in one round, in its inner loops.
    fans_out: bool,
    /// For the slice of an inner loop: the outer slice whose sections it may take over, the inner loop's preheader, and
    /// how many iterations the inner loop runs before it offers to.
    takes_over_from: Option<(u32, Block, u64)>,
    /// The outer slice does not enter this slice's loop.
    is_skipped_by_outer: bool,
}

/// Writes the slices of a nest, and notes in the layout which sections they feed and which slots they use.
pub fn build(loops: &Loops, nest: &Loop, advice: &Advice, layout: &mut Layout) -> Vec<Runahead> {
    let stages = if layout.sections.iter().any(Section::wants_runahead) {
        Stages::add(loops, nest, layout)
    } else {
        Stages::default()
    };
    let mut specs = spec::choose(loops, nest, advice, &stages, layout);
    forecast::link(loops, &mut specs, layout);
    // A slice's slot comes after all the accesses' slots, so those must be settled first.
    specs.iter_mut().for_each(|spec| spec.reserve_slots(layout));
    let first_slot = layout.checks.len();
    let runaheads = (first_slot..).zip(&specs).map(|(slot, spec)| emit::runahead(loops, spec, layout, slot)).collect();
    stages.remove(layout);
    runaheads
}

impl Runahead {
    /// Makes the loop's header count down, and look ahead when the countdown has run out.
    pub fn launch(&self, frame: &Frame) {
        let (function, start) = (self.header.function(), self.header.first_insertion_point());
        let arguments = function.add_stack_slot(function.unit().int(64).array(self.argument_bytes / 8));
        if let Some((_, preheader, patience)) = self.takes_over_from {
            let builder = Builder::before(preheader.terminator());
            call(&builder, "farside.grant", &[frame.slot(&builder, self.slot), function.unit().i64(patience)]);
        }
        let counting = Block::split_before(start, "count");
        let looking = counting.add_after("look");
        let builder = Builder::at_end(counting);
        builder.locate_at(start);
        let slot = frame.slot(&builder, self.slot);
        builder
            .branch(call(&builder, "farside.look_due", &[slot]), looking, self.header)
            .set_branch_weights(&[1, 2000]);
        builder.move_to_end(looking);
        for &(value, offset) in &self.arguments {
            builder.store(value, shift(&builder, arguments, offset)).aligned(8);
        }
        if self.strips_prefetch {
            call(&builder, "farside.note_strips_prefetch", &[slot]);
        }
        call(&builder, "farside.look_ahead", &[slot, self.describe(), arguments]);
        builder.jump(self.header);
    }

    /// Emits a [`farside_abi::SliceDescriptor`], and returns its address.
    fn describe(&self) -> Value {
        let unit = self.function.unit();
        let start = if self.resumes_at_limit { Start::AtLoopOrLimit } else { Start::AtLoop };
        let fan_out = if self.fans_out { FanOut::Many } else { FanOut::One };
        let (outer, takeover) = match self.takes_over_from {
            None => (NO_RUNAHEAD, Takeover::Never),
            Some((outer, ..)) if self.is_skipped_by_outer => (outer, Takeover::AtOnce),
            Some((outer, ..)) => (outer, Takeover::AfterMisses),
        };
        let numbers =
            [self.argument_bytes / 8, self.context_bytes, start as u64, fan_out as u64, outer.into(), takeover as u64];
        let members = [&[self.function.as_value()][..], &numbers.map(|number| unit.int(32).constant(number))].concat();
        unit.add_constant("farside.slice", unit.constant_struct(&members)).aligned(8)
    }
}
