//! Makes a nest hold a frame, and check its accesses against it.
//!
//! The frame lives in a stack slot, which is null whenever the frame has been left. Exits and landing pads look at
//! the slot, so they need not know which version of the loop, or which call, led to them. The optimiser turns the
//! slot into registers, and folds the tests away.
//!
//! The optimiser cannot undo the protocol. A fast path converts its address to an integer and may pass it to the
//! runtime, so the object has escaped, and every runtime call counts as reading and writing it. Alias metadata is
//! only ever about two of the program's own accesses, which touch the same buffered bytes only if they have the same
//! address, or if a runtime call lies between them.

use super::checks::{Check, Layout};
use super::fast_paths::{Shape, call, shift, slot};
use super::growth;
use super::handover::Handover;
use super::sections::Section;
use super::version::{self, General, Progress, Switch};
use crate::analysis::duration::long_range_bytes;
use crate::analysis::effects::{Defines, Effect};
use crate::analysis::{access::Access, address::split_offset, loops::Loop, numbering::location};
use crate::ir::{Block, Builder, Function, Opcode, Ordering, Value};
use farside_abi::{Kind, MAX_WIDTH, UNTIMED_ALLOWANCE};
use std::collections::HashMap;

/// A nest that has been given two versions, of which one has a frame.
pub struct Frame {
    /// The stack slot.
    holder: Value,
    descriptor: Value,
    /// A stack slot that stands in for [`farside_abi::Header::countdown`] while the frame is held. In the frame itself
    /// it might alias any access, which costs a tight loop a third of its speed.
    pub countdown: Value,
    /// See [`Progress`].
    done: Value,
    allowance: Value,
    switch: Option<Switch>,
    /// Each block and each instruction of the nest, with its copy in the original version.
    original: HashMap<Value, Value>,
}

impl Frame {
    /// Versions the nest, and enters the frame before it. Both versions count iterations at the `counted` blocks.
    pub fn enter(
        nest: &Loop,
        layout: &Layout,
        descriptor: Value,
        counted: &[Block],
        may_switch: bool,
        general: Option<&General>,
    ) -> Self {
        general.inspect(|general| general.mark_leaves(descriptor));
        let unit = nest.header.function().unit();
        let [holder, done, countdown, allowance] = variables(nest.header.function());
        let is_general = |builder: &Builder| call(builder, "farside.general.is_chosen", &[allowance, descriptor]);
        let rival = general.map(|general| (general, &is_general as _));
        let (switch, original) =
            version::duplicate(nest, &Progress { counted, done, allowance }, may_switch, rival, |builder| {
                let declines = any_far(builder, layout.local_pointers()).unwrap_or(unit.int(1).zero());
                call(builder, "farside.enter", &[holder, countdown, done, allowance, descriptor, declines])
            });
        Self { holder, descriptor, countdown, done, allowance, switch, original }
    }

    /// The address of one of the current frame's slots.
    pub fn slot(&self, builder: &Builder, index: usize) -> Value {
        slot(builder, builder.load(builder.unit().pointer(), self.holder), index)
    }

    /// Puts each active check before its accesses, and sends buffered ones to their buffers. Returns each call of a
    /// fast path, with its check's index.
    pub fn check_accesses(&self, nest: &Loop, layout: &Layout) -> HashMap<Value, usize> {
        let unit = nest.header.function().unit();
        // Guards of fixed addresses are mostly for variables on some stack, and one test settles that for all of them.
        let fixed_base = |check: &Check| {
            let base = split_offset(unit, check.parts.first()?.0.address()).0;
            let is_guard = layout.sections[check.section].kind == Kind::Guard;
            (is_guard && check.active && check.width > 0 && !nest.defines(base)).then_some(base)
        };
        let entry = Builder::before(nest.preheader.expect("a nest has a preheader").terminator());
        let any_far = any_far(&entry, layout.checks.iter().filter_map(fixed_base).collect());

        let mut calls = HashMap::new();
        for (index, check) in layout.checks.iter().enumerate().filter(|(_, check)| check.active) {
            let fast_path =
                if layout.sections[check.section].kind == Kind::Gather && check.parts[0].0.instruction.is_call() {
                    self.copy_out(index, &check.parts[0].0)
                } else if layout.sections[check.section].is_buffered() {
                    let is_fill = layout.sections[check.section].fill.is_some();
                    self.redirect(index, check, &Shape::new(unit, layout, check), is_fill)
                } else {
                    self.announce(index, check, fixed_base(check).and(any_far))
                };
            calls.insert(fast_path, index);
        }
        for &(allocator, effect) in &layout.allocator_guards {
            let guard = |builder: Builder, block| call(&builder, "farside.guard_block", &[self.holder, block]);
            let is_idle = layout.logs_growth().then(|| growth::offer_block(self.holder, allocator)).flatten();
            if matches!(effect, Effect::Allocator { frees: true, .. }) && is_idle.is_none() {
                guard(Builder::before(allocator), allocator.operand(0));
            }
            if matches!(effect, Effect::Allocator { fills: true, .. }) {
                let builder = Builder::after(allocator);
                let filled =
                    is_idle.map_or(allocator, |is_idle| builder.select(is_idle, allocator.ty().zero(), allocator));
                guard(builder, filled);
            }
        }
        layout.logged_copies.iter().for_each(|&copy| growth::offer_copy(self.holder, copy));
        calls
    }

    fn announce(&self, index: usize, check: &Check, only_if: Option<Value>) -> Value {
        let (access, distance) = check.parts[0];
        let builder = Builder::before(access.instruction);
        let (slot, start) = (self.slot(&builder, index), shift(&builder, access.address(), -i64::from(distance)));
        let width = builder.unit().i64(check.width.into());
        match only_if {
            _ if check.width == 0 => {
                call(&builder, "farside.mapped_range", &[slot, start, builder.to_i64(access.length)])
            }
            Some(condition) => call(&builder, "farside.mapped_if", &[slot, start, width, condition]),
            None => call(&builder, "farside.mapped", &[slot, start, width]),
        }
    }

    /// Gives a call a copy of the range that it reads. A pointer into a buffer might not outlive the check of its other
    /// range.
    fn copy_out(&self, index: usize, access: &Access) -> Value {
        let (builder, Access { instruction, operand, .. }) = (Builder::before(access.instruction), *access);
        let copy = builder.block().function().add_stack_slot(builder.unit().int(8).array(MAX_WIDTH as u64));
        let arguments = [self.slot(&builder, index), access.address(), builder.to_i64(access.length), copy];
        let pointer = call(&builder, "farside.range", &arguments);
        instruction.set_operand(operand, pointer);
        instruction.remove_call_attribute("align");
        instruction.forget_tail();
        pointer
    }

    fn redirect(&self, index: usize, check: &Check, shape: &Shape, is_fill: bool) -> Value {
        // Loads gather at the first of them, and stores at the last. Those of a fill stay where they are.
        let (anchor, distance) =
            if check.stores && !is_fill { check.parts[check.parts.len() - 1] } else { check.parts[0] };
        let builder = Builder::before(anchor.instruction);
        let start = shift(&builder, anchor.address(), -i64::from(distance));
        let pointer = shape.redirect(&builder, self.slot(&builder, index), start);
        for &(access @ Access { instruction, operand, .. }, distance) in &check.parts {
            let mut own = shift(&builder, pointer, distance.into());
            if access.is_atomic_load() {
                let copy = builder.block().function().add_stack_slot(builder.unit().int(64)).aligned(8);
                own = call(&builder, "farside.latest", &[self.slot(&builder, index), start, own, access.length, copy]);
            }
            instruction.set_operand(operand, own);
            if access.is_atomic() && access.writes() {
                let after = Builder::after(instruction);
                call(&after, "farside.publish", &[self.slot(&after, index), start, pointer]);
            }
            if instruction != anchor.instruction && !is_fill {
                builder.adopt(instruction);
            }
            if instruction.is_call() {
                instruction.remove_call_attribute("align");
            } else if !access.is_atomic() {
                instruction.aligned(1);
            }
            for promise in ["invariant.load", "invariant.group", "nontemporal"] {
                instruction.remove_metadata(promise);
            }
        }
        pointer
    }

    /// Makes a block begin by counting an iteration, and now and then by calling the runtime. The frame may be left
    /// and resumed there. If the block begins the outermost loop, the nest may also switch versions.
    pub fn poll(&self, block: Block, is_outermost: bool) {
        let switch = self.switch.filter(|_| is_outermost);
        let may_switch = block.function().unit().int(1).constant(switch.is_some().into());
        let poll = |builder: &Builder| {
            call(builder, "farside.poll", &[self.holder, self.countdown, self.descriptor, may_switch])
        };
        match switch {
            Some(switch) => switch.leave_if(block, poll),
            None => _ = poll(&Builder::before(block.first_insertion_point())),
        }
    }

    /// Makes the nest leave its frame at the top of `block`, if the governor wants the general version and a poll is due.
    /// That version then comes back to choose again at the next iteration of the outermost loop.
    pub fn hand_over(&self, handover: &Handover, block: Block) {
        let arguments = [self.holder, self.countdown, self.done, self.descriptor];
        handover.insert(block, |value| value, |builder| call(builder, "farside.general.takes_over", &arguments));
    }

    /// Likewise for the original version, if that overstays its allowance in an inner loop.
    pub fn hand_over_from_original(&self, handover: &Handover, header: Block) {
        let block = self.original[&header.as_value()].as_block();
        let arguments = [self.done, self.allowance, self.descriptor];
        let relieves = |builder: &Builder| call(builder, "farside.general.relieves", &arguments);
        handover.insert(block, |value| self.original[&value], relieves);
    }

    /// Leaves the frame if `condition` holds.
    pub fn leave_if(&self, builder: &Builder, condition: Value) {
        call(builder, "farside.leave_if", &[self.holder, self.countdown, condition]);
    }

    /// Resumes the frame if it has been left.
    pub fn resume(&self, builder: &Builder) {
        call(builder, "farside.resume", &[self.holder, self.countdown, self.descriptor]);
    }

    /// Leaves the frame on each exit and before each barrier, and resumes it after each barrier. Nothing may be
    /// inserted into the nest afterwards, or it could come before a resumption.
    pub fn bracket(&self, layout: &Layout, barriers: &[Value], exits: &[Block]) {
        for &barrier in barriers {
            // With no store to drain, an atomic need not leave the frame.
            if !barrier.is_call()
                && barrier.ordering() != Ordering::LLVMAtomicOrderingNotAtomic
                && !layout.buffers_stores()
            {
                call(&Builder::after(barrier), "farside.acquire", &[self.holder]);
                continue;
            }
            call(&Builder::before(barrier), "farside.leave", &[self.holder, self.countdown]);
            if barrier.is_terminator() {
                for next in barrier.successors().into_iter().filter(|next| !exits.contains(next)) {
                    self.resume(&Builder::before(next.first_insertion_point()));
                }
            } else {
                self.resume(&Builder::after(barrier));
            }
        }
        for exit in exits {
            let builder = Builder::before(exit.first_insertion_point());
            call(&builder, "farside.leave", &[self.holder, self.countdown]);
            call(&builder, "farside.ran", &[self.done, self.allowance, self.descriptor]);
        }
    }
}

/// The stack slots of one governed loop: see [`Frame`].
fn variables(function: Function) -> [Value; 4] {
    let unit = function.unit();
    let untimed = unit.i64(UNTIMED_ALLOWANCE as u64);
    [("frame", unit.pointer().zero()), ("done", unit.i64(0)), ("countdown", unit.i64(0)), ("allowance", untimed)].map(
        |(name, first)| {
            let slot = function.add_stack_slot(first.ty()).named(name);
            Builder::after(slot).store(first, slot);
            slot
        },
    )
}

/// Has a governor choose between a loop that is no planned nest and its general version. It never gets a frame.
pub fn govern_unplanned(found: &Loop, general: &General) {
    let (function, exits) = (found.header.function(), found.exits());
    let unit = function.unit();
    let [holder, done, countdown, allowance] = variables(function);
    let descriptor = super::descriptor::emit_unplanned(unit, &location(found.header.terminator()).to_string());
    general.mark_leaves(descriptor);
    let is_general = |builder: &Builder| call(builder, "farside.general.is_chosen", &[allowance, descriptor]);
    let progress = Progress { counted: &[found.header], done, allowance };
    version::pair(found, &progress, (general, &is_general), |builder| {
        call(builder, "farside.enter", &[holder, countdown, done, allowance, descriptor, unit.int(1).zero()]);
    });
    for exit in exits {
        call(&Builder::before(exit.first_insertion_point()), "farside.ran", &[done, allowance, descriptor]);
    }
}

/// Whether any of these pointers is far, if there are any.
fn any_far(builder: &Builder, pointers: Vec<Value>) -> Option<Value> {
    let are_far = pointers.into_iter().map(|pointer| call(builder, "farside.is_far", &[pointer]));
    are_far.reduce(|left, right| builder.binary(Opcode::LLVMOr, left, right))
}

/// The instructions of a nest that must run without its frame.
pub fn barriers(nest: &Loop, layout: &Layout, defines: Defines) -> Vec<Value> {
    let is_barrier = |&instruction: &Value| match Effect::of(instruction, defines) {
        Effect::None | Effect::Local | Effect::Allocator { .. } => false,
        Effect::Accesses => instruction.is_terminator() && long_range_bytes(instruction).is_some(),
        Effect::Reads => layout.buffers_stores(),
        Effect::Acquires => layout.sections.iter().any(Section::buffers_loads),
        Effect::Synchronises => layout.buffers(),
        Effect::Opaque => true,
    };
    nest.instructions().into_iter().filter(is_barrier).collect()
}
