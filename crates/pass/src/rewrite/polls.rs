//! Chooses where a nest counts its iterations, and now and then calls the runtime.
//!
//! The count is the measure of work by which the governor compares ways of running the nest. The call comes about once
//! a millisecond, at the top of an iteration, where nothing is half done. There the runtime may change how sections are
//! served, and it lets in signals: anywhere else a handler could neither see the loop's buffered stores nor leave the loop.
//!
//! **Invariant:** while a nest holds its frame, the work between two polls is bounded, whatever the profile said. Every cycle
//! has a poll, but for an inner loop that the optimiser might vectorise and that needs no frame. That loop's count is known
//! on entry, and if it is large the frame is left meanwhile. So it is around a long copy, and around any call that is not
//! [brief](crate::analysis::duration).

use super::checks::Layout;
use super::protocol::Frame;
use crate::analysis::address::Linear;
use crate::analysis::duration::long_range_bytes;
use crate::analysis::effects::{Defines, Effect};
use crate::analysis::{access::Access, induction, induction::Countdown, loops::Loop, loops::Loops};
use crate::ir::{Block, Builder, Opcode, Predicate, Value};
use farside_abi::{BRIEF_RANGE_BYTES, PAGE_BYTES};

/// The most iterations of a loop without a poll for which the frame is held. More are worth the cost of draining its stores.
const MAX_UNPOLLED_ITERATIONS: u64 = 1 << 16;

/// Where a nest polls, and what it does about the rest.
pub struct Polls {
    /// The blocks at whose tops it counts iterations and polls.
    pub places: Vec<Block>,
    /// What has no poll and may take long.
    unpolled: Vec<Unpolled>,
}

/// An inner loop, or a call on a range of memory.
struct Unpolled {
    /// Its first instruction, or the jump into it.
    start: Value,
    is_long: Value,
    /// Where the nest goes on after a loop.
    exits: Option<Vec<Block>>,
}

impl Polls {
    /// Ask before the checks are inserted. The `launches` are the headers at which runahead slices start.
    pub fn new(loops: &Loops, nest: &Loop, layout: &Layout, launches: &[Block], defines: Defines) -> Self {
        // Each cycle has an edge that goes back in this order, even one that is no natural loop.
        let goes_back = |from: Block, to: Block| loops.cfg.position(to) <= loops.cfg.position(from);
        let is_target = |&to: &Block| loops.cfg.predecessors(to).iter().any(|&from| goes_back(from, to));
        let (mut places, mut unpolled) = (Vec::new(), Vec::new());
        for block in nest.blocks.iter().copied().filter(is_target) {
            let inner = loops.headed_by(block).filter(|_| block != nest.header && !launches.contains(&block));
            match inner.and_then(|inner| Unpolled::of_loop(loops, nest, inner, layout, defines)) {
                Some(inner) => unpolled.push(inner),
                None => places.push(block),
            }
        }
        let ranges = nest.instructions().into_iter().filter(|&one| Effect::of(one, defines) == Effect::Accesses);
        unpolled.extend(ranges.filter_map(Unpolled::of_range));
        Self { places, unpolled }
    }

    /// Has the nest leave its frame for whatever turns out to be long. Nothing but [`Frame::bracket`] may follow.
    pub fn leave_when_long(&self, frame: &Frame) {
        for Unpolled { start, is_long, exits } in &self.unpolled {
            frame.leave_if(&Builder::before(*start), *is_long);
            match exits {
                Some(exits) => {
                    exits.iter().for_each(|exit| frame.resume(&Builder::before(exit.first_insertion_point())))
                }
                None => frame.resume(&Builder::after(*start)),
            }
        }
    }
}

impl Unpolled {
    fn of_loop(loops: &Loops, nest: &Loop, inner: &Loop, layout: &Layout, defines: Defines) -> Option<Self> {
        let countdown = Countdown::of(inner.header.function().unit(), inner)?;
        let needs_no_frame = |access: Access| layout.place(&access).is_none();
        let is_own = |exit: &Block| loops.cfg.predecessors(*exit).iter().all(|&from| inner.contains(from));
        let (preheader, mut exits) = (inner.preheader?, inner.exits());
        if !only_sweeps(loops, inner, defines)
            || !inner.instructions().into_iter().flat_map(Access::of).all(needs_no_frame)
            || !exits.iter().all(is_own)
        {
            return None;
        }
        exits.retain(|&exit| nest.contains(exit));
        let start = preheader.terminator();
        Some(Self {
            start,
            is_long: has_many_iterations(&Builder::before(start), inner, &countdown),
            exits: Some(exits),
        })
    }

    fn of_range(range: Value) -> Option<Self> {
        let (bytes, builder) = (long_range_bytes(range).filter(|_| !range.is_terminator())?, Builder::before(range));
        let brief = builder.unit().i64(BRIEF_RANGE_BYTES);
        let is_long = builder.compare(Predicate::LLVMIntUGT, builder.freeze(builder.to_i64(bytes)), brief);
        Some(Self { start: range, is_long, exits: None })
    }
}

/// Whether a loop that is about to begin may run more than [`MAX_UNPOLLED_ITERATIONS`].
fn has_many_iterations(builder: &Builder, inner: &Loop, countdown: &Countdown) -> Value {
    let (unit, Countdown { tested, step, bound, goes_on_while }) = (builder.unit(), countdown);
    let first = |part: Value| if inner.defines(part) { part.incoming_from(builder.block()) } else { Some(part) };
    let term = |(part, scale): (Value, i64)| {
        let part = builder.to_i64(first(part).expect("an exact stride comes from the header's phis"));
        builder.binary(Opcode::LLVMMul, part, unit.i64(scale.cast_unsigned()))
    };
    let add = |sum, term| builder.binary(Opcode::LLVMAdd, sum, term);
    let tested = builder.freeze(tested.parts().map(term).fold(unit.i64(tested.constant.cast_unsigned()), add));
    let bound = builder.freeze(builder.to_i64(*bound));
    let distance = builder.binary(Opcode::LLVMSub, bound, tested);
    // A count that steps over its bound, or wraps round just short of it, may never end.
    let misses_bound = match goes_on_while {
        Predicate::LLVMIntNE => {
            let rest = builder.binary(Opcode::LLVMURem, distance, unit.i64(*step));
            builder.compare(Predicate::LLVMIntNE, rest, unit.i64(0))
        }
        _ => builder.compare(*goes_on_while, add(bound, unit.i64(step - 1)), bound),
    };
    let is_far_off =
        builder.compare(Predicate::LLVMIntUGT, distance, unit.i64(step.saturating_mul(MAX_UNPOLLED_ITERATIONS)));
    let goes_on = builder.compare(*goes_on_while, tested, bound);
    builder.binary(Opcode::LLVMAnd, goes_on, builder.binary(Opcode::LLVMOr, is_far_off, misses_bound))
}

/// Whether a loop has no cycle within it, calls nothing that matters, and goes through far memory only in short, even steps.
/// Page faults serve such a loop tolerably, and a second exit would keep it from being vectorised.
pub fn only_sweeps(loops: &Loops, found: &Loop, defines: Defines) -> bool {
    let unit = found.header.function().unit();
    let sweeps = |access: &Access| {
        let stride = || induction::stride(unit, found, &Linear::of(unit, access.address()));
        let is_short = |stride: i64| stride.unsigned_abs() <= PAGE_BYTES as u64;
        access.is_narrow() && (!access.may_be_far() || stride().is_some_and(is_short))
    };
    // Any other load may be waiting for a signal's handler.
    let is_plain = |access: &Access| access.is_plain() || !access.instruction.is_load();
    let suits = |instruction: Value| match Effect::of(instruction, defines) {
        Effect::None | Effect::Local => true,
        Effect::Accesses => Access::of(instruction).iter().all(|access| sweeps(access) && is_plain(access)),
        _ => false,
    };
    loops.has_no_inner_cycle(found) && found.instructions().into_iter().all(suits)
}
