//! The contexts that a runahead slice's suspended iterations leave, and the code that resumes them.
//!
//! A context holds the number of the load that waits, and the variables that the rest of its iteration needs. Which those
//! are is worked out on the code that has been written, backwards from its branches and calls. A mistake here could
//! only give a variable a stale value, and so cost a prediction.

use crate::analysis::loops::{Loop, LoopId};
use crate::ir::{Block, Builder, Function, Opcode, Predicate, Type, Value};
use crate::rewrite::fast_paths::{call, shift};
use std::collections::HashSet;

/// The bytes of a load's number, which come first.
const NUMBER_BYTES: u64 = 2;

/// A gathered load that an iteration can wait at.
struct Wait {
    load: Value,
    unit: LoopId,
    /// Where a later round tries it again.
    resumption: Option<Block>,
    /// For each of its copies: the call that makes a context, and the empty block that is to fill it.
    suspensions: Vec<(Value, Block)>,
}

pub struct Contexts {
    function: Function,
    own_slot: Value,
    stop: Block,
    dispatcher: Option<Block>,
    waits: Vec<Wait>,
}

impl Contexts {
    pub fn new(function: Function, own_slot: Value, stop: Block) -> Self {
        Self { function, own_slot, stop, dispatcher: None, waits: Vec::new() }
    }

    /// Whether some iterations of this loop are suspended.
    pub fn has_unit(&self, unit: &Loop) -> bool {
        self.waits.iter().any(|wait| wait.unit == unit.id)
    }

    /// The block that resumes the next context.
    pub fn dispatcher(&mut self) -> Block {
        *self.dispatcher.get_or_insert_with(|| self.function.add_block("dispatch"))
    }

    /// A block that leaves a context for `load`, and goes on.
    pub fn suspend(&mut self, load: Value, unit: &Loop, going_on: Block) -> Block {
        let [block, saving] = ["suspend", "save"].map(|name| self.function.add_block(name));
        let builder = Builder::at_end(block);
        let context = call(&builder, "farside.runahead.suspend", &[self.own_slot, builder.unit().i64(0)]);
        builder.branch(builder.compare(Predicate::LLVMIntEQ, context, context.ty().zero()), self.stop, saving);
        Builder::at_end(saving).jump(going_on);
        self.wait(load, unit).suspensions.push((context, saving));
        block
    }

    /// Makes the contexts of `load` resume where `builder` is.
    pub fn resume_here(&mut self, builder: &Builder, load: Value, unit: &Loop) {
        let block = builder.block().add_after("retry");
        builder.jump(block);
        builder.move_to_end(block);
        self.wait(load, unit).resumption = Some(block);
    }

    fn wait(&mut self, load: Value, unit: &Loop) -> &mut Wait {
        let place = self.waits.iter().take_while(|wait| wait.load != load).count();
        if place == self.waits.len() {
            self.waits.push(Wait { load, unit: unit.id, resumption: None, suspensions: Vec::new() });
        }
        &mut self.waits[place]
    }

    /// Saves and restores those of `variables` that matter, and ends the block of `start` with the choice between
    /// `first_round` and a later one. Returns the length of a context.
    pub fn finish(self, start: &Builder, first_round: Block, variables: &[(Value, Type)]) -> u64 {
        let Some(dispatcher) = self.dispatcher else {
            start.jump(first_round);
            return 0;
        };
        let unit = self.function.unit();
        let lay_out = |live: &HashSet<Value>| {
            let mut fields: Vec<_> = variables.iter().copied().filter(|(slot, _)| live.contains(slot)).collect();
            fields.sort_by_key(|&(_, ty)| unit.store_bytes(ty));
            fields
        };
        let layouts: Vec<_> = Liveness::find(&self.waits, dispatcher, self.stop).iter().map(lay_out).collect();
        let length = |fields: &Vec<(Value, Type)>| fields.iter().map(|&(_, ty)| unit.store_bytes(ty)).sum::<u64>();
        let context_bytes = (NUMBER_BYTES + layouts.iter().map(length).max().unwrap_or(0)).next_multiple_of(8);
        // Fields are packed against the context's end, the widest last, which aligns them.
        let each_field = |builder: &Builder, context, fields: &Vec<_>, transfer: &dyn Fn(Value, Value, Type)| {
            fields.iter().fold(context_bytes - length(fields), |offset, &(slot, ty)| {
                transfer(slot, shift(builder, context, offset.cast_signed()), ty);
                offset + unit.store_bytes(ty)
            });
        };

        let (builder, context) = self.next_record(start, first_round, dispatcher, context_bytes);
        let number = builder.load(unit.int(16), context);
        for ((wait, fields), own) in self.waits.iter().zip(&layouts).zip((0..).map(|own| number.ty().constant(own))) {
            for &(context, saving) in &wait.suspensions {
                context.set_operand(1, unit.i64(context_bytes));
                let builder = Builder::before(saving.terminator());
                builder.store(own, context);
                each_field(&builder, context, fields, &|slot, field, ty| {
                    builder.store(builder.load(ty, slot), field).aligned(1);
                });
            }
            let [restoring, other] = ["restore", "other"].map(|name| self.function.add_block(name));
            builder.branch(builder.compare(Predicate::LLVMIntEQ, number, own), restoring, other);
            builder.move_to_end(restoring);
            each_field(&builder, context, fields, &|slot, field, ty| {
                builder.store(builder.load(ty, field).aligned(1), slot);
            });
            builder.jump(wait.resumption.expect("each unit that waits has its pass"));
            builder.move_to_end(other);
        }
        builder.jump(self.stop);
        context_bytes
    }

    /// Writes the dispatcher, up to where it has a context.
    fn next_record(&self, start: &Builder, first_round: Block, dispatcher: Block, bytes: u64) -> (Builder, Value) {
        let cursor = self.function.add_stack_slot(start.unit().pointer());
        let first = call(start, "farside.runahead.waiting", &[self.own_slot]);
        start.store(first, cursor);
        start.branch(start.compare(Predicate::LLVMIntEQ, first, first.ty().zero()), first_round, dispatcher);

        let [resuming, pausing] = ["resume", "pause"].map(|name| self.function.add_block(name));
        let builder = Builder::at_end(dispatcher);
        let context = builder.load(first.ty(), cursor);
        builder.branch(call(&builder, "farside.runahead.may_resume", &[self.own_slot, context]), resuming, pausing);
        builder.move_to_end(pausing);
        call(&builder, "farside.runahead.pause", &[self.own_slot]);
        builder.jump(self.stop);
        builder.move_to_end(resuming);
        builder.store(shift(&builder, context, bytes.cast_signed()), cursor);
        call(&builder, "farside.runahead.prefetch_contexts", &[context, builder.unit().i64(bytes)]);
        (builder, context)
    }
}

/// Finds the stack slots whose values a resumed iteration may use in a branch or a call.
struct Liveness<'a> {
    waits: &'a [Wait],
    /// The blocks that a resumed iteration can reach.
    blocks: HashSet<Block>,
    needed: HashSet<Value>,
    /// Slots that are live at the start of a block.
    live: HashSet<(Value, Block)>,
    /// Slots that are live before an instruction.
    pending: Vec<(Value, Value)>,
}

impl<'a> Liveness<'a> {
    /// The live slots of each wait.
    fn find(waits: &'a [Wait], dispatcher: Block, stop: Block) -> Vec<HashSet<Value>> {
        let (mut blocks, mut unseen) =
            (HashSet::new(), waits.iter().flat_map(|wait| wait.resumption).collect::<Vec<_>>());
        while let Some(block) = unseen.pop() {
            if block != dispatcher && block != stop && blocks.insert(block) {
                unseen.extend(block.successors());
            }
        }
        let instructions: Vec<_> = blocks.iter().flat_map(|block| block.instructions()).collect();
        let mut liveness = Self { waits, blocks, needed: HashSet::new(), live: HashSet::new(), pending: Vec::new() };
        let has_effect = |one: &Value| one.is_terminator() || one.callee().is_some_and(|it| !it.is_intrinsic());
        instructions.into_iter().filter(has_effect).for_each(|root| liveness.need(root));
        while let Some((slot, at)) = liveness.pending.pop() {
            liveness.trace_back(slot, at);
        }
        let live_at = |wait: &Wait| {
            let here = liveness.live.iter().filter(|(_, block)| Some(*block) == wait.resumption);
            here.map(|&(slot, _)| slot).collect()
        };
        waits.iter().map(live_at).collect()
    }

    fn need(&mut self, instruction: Value) {
        if !self.needed.insert(instruction) {
            return;
        }
        for operand in instruction.operands().into_iter().filter(|operand| operand.is_instruction()) {
            if operand.opcode() != Some(Opcode::LLVMAlloca) {
                self.need(operand);
            } else if !instruction.is_store() {
                self.pending.push((operand, instruction));
            }
        }
    }

    fn trace_back(&mut self, slot: Value, at: Value) {
        let Some(block) = at.block().filter(|block| self.blocks.contains(block)) else { return };
        let earlier = block.instructions().into_iter().take_while(|&one| one != at);
        if let Some(store) = earlier.filter(|one| one.is_store() && one.operand(1) == slot).last() {
            self.need(store);
        } else if self.live.insert((slot, block)) {
            let resumed = self.waits.iter().filter(|wait| wait.resumption == Some(block));
            let savings = resumed.flat_map(|wait| &wait.suspensions).map(|&(_, saving)| saving);
            self.pending.extend(block.predecessors().into_iter().chain(savings).map(|from| (slot, from.terminator())));
        }
    }
}
