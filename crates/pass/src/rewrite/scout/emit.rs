//! Writes a scout's function.
//!
//! Every value gets a stack slot, which the optimiser turns back into registers; so the scout may jump anywhere. It
//! has one copy of the loop's body that computes the addresses. When a value has not arrived, it starts that iteration
//! again in a second copy, which computes only the loop's next state. An inner loop has such a copy of its own if it
//! can go on without gathered values.
//!
//! The scout runs on values that the program never had, so it must be defined for all of them. Poison may arise, but
//! is frozen before it decides a branch, an address or a divisor.

use super::Scout;
use super::fixed::Cell;
use super::region::{Region, is_comparison};
use super::route::{Route, is_gathered, reads, waits};
use super::slice::Slice;
use crate::analysis::{access::Access, loops::Loops};
use crate::ir::{Block, Builder, Function, Opcode, Predicate, Unit, Value};
use crate::rewrite::checks::Layout;
use crate::rewrite::fast_paths::{Shape, call, shift, slot};
use farside_abi::Kind;
use std::collections::HashMap;

/// What `farside.scout.begin` answers.
const RUN: u64 = 0;
const SKIP: u64 = 1;

/// One copy of a loop's body.
struct Copy<'a> {
    slice: Slice<'a>,
    blocks: HashMap<Block, Block>,
    /// The slots in which the variables that the loop stores to are saved at the start of each iteration.
    saved: Vec<(Value, Value, Cell)>,
}

struct Emitter<'a> {
    unit: Unit,
    loops: &'a Loops,
    route: &'a Route<'a>,
    region: &'a Region<'a>,
    layout: &'a Layout,
    function: Function,
    frame: Value,
    own_slot: Value,
    /// Inserts into the entry block.
    prologue: Builder,
    stop: Block,
    slots: HashMap<Value, Value>,
    cells: HashMap<Cell, Value>,
    arguments: Vec<(Value, i64)>,
    argument_bytes: u64,
}

/// Writes the scout for a route, whose state is the frame's slot number `slot_index`.
pub fn scout(loops: &Loops, route: &Route, layout: &Layout, slot_index: usize) -> Scout {
    let region = &route.region;
    let owner = region.scouted.header.function();
    let unit = owner.unit();
    let function = unit.add_function(&format!("{}.scout", owner.name()), unit.void().function(&[unit.pointer(); 2]));
    function.make_internal();
    function.add_attribute("nounwind");
    function.copy_target_from(owner);
    let [entry, start, stop] = ["entry", "start", "stop"].map(|name| function.add_block(name));
    Builder::at_end(stop).ret(None);
    let prologue = Builder::before(Builder::at_end(entry).jump(start));
    let frame = function.parameters()[0].named("frame");
    let own_slot = slot(&prologue, frame, slot_index).named("scout");
    let mut emitter = Emitter {
        unit,
        loops,
        route,
        region,
        layout,
        function,
        frame,
        own_slot,
        prologue,
        stop,
        slots: HashMap::new(),
        cells: HashMap::new(),
        arguments: Vec::new(),
        argument_bytes: 0,
    };
    let resumes = emitter.emit(start);
    Scout {
        resumes,
        function,
        header: region.scouted.header,
        slot: slot_index,
        arguments: emitter.arguments,
        argument_bytes: emitter.argument_bytes,
    }
}

impl<'a> Emitter<'a> {
    /// Returns whether the scout can resume.
    fn emit(&mut self, start: Block) -> bool {
        let builder = Builder::at_end(start);
        let main = self.route.slice();
        self.compute_fixed(&builder, &main);
        // The main copy, then the scouted loop's second copy, then those of its inner loops.
        let mut copies = Vec::new();
        let mut loads = self.region.instructions();
        loads.retain(|&load| main.contains(load) && reads(load));
        for inner in self.loops.all() {
            let is_scouted = inner.id == self.region.scouted.id;
            let is_inside = self.region.scouted.contains(inner.header) && self.region.blocks.contains(&inner.header);
            if is_scouted
                || is_inside && loads.iter().any(|&load| inner.defines(load) && is_gathered(self.layout, load))
            {
                let mut state = main.carried_by(inner);
                if is_scouted {
                    self.route.demand_ends(&mut state);
                }
                if is_scouted || !waits(self.layout, &state) {
                    copies.push(self.add_copy(state, "skip"));
                }
            }
        }
        copies.insert(0, self.add_copy(main, "run"));

        let next = self.function.add_block("next");
        let count = self.prologue.alloca(self.unit.int(64));
        builder.store(call(&builder, "farside.scout.first", &[self.own_slot]), count);
        builder.jump(next);
        let pause = self.function.add_block("pause");
        self.begin_iteration(next, pause, count, &copies);
        for (index, copy) in copies.iter().enumerate() {
            for &block in self.region.blocks.iter().filter(|&&block| copy.slice.scope.contains(block)) {
                self.emit_block(block, index, &copies, next);
            }
        }
        self.leave_state(pause);
        // Variables in memory would be read afresh, as the real loop has them.
        copies.iter().all(|copy| copy.saved.is_empty())
    }

    /// Writes the loop's state back to the arguments, so that the scout can go on from where it has stopped.
    fn leave_state(&self, pause: Block) {
        let (builder, header) = (Builder::at_end(pause), self.region.scouted.header);
        for &(phi, offset) in self.arguments.iter().filter(|(value, _)| value.is_phi() && value.block() == Some(header))
        {
            let state = builder.freeze(builder.load(phi.ty(), self.slots[&phi]));
            builder.store(state, shift(&builder, self.function.parameters()[1], offset)).aligned(8);
        }
        builder.jump(self.stop);
    }

    fn add_copy(&self, slice: Slice<'a>, name: &str) -> Copy<'a> {
        let blocks = self.region.blocks.iter().filter(|&&block| slice.scope.contains(block));
        let blocks = blocks.map(|&block| (block, self.function.add_block(name))).collect();
        let stores = self.region.instructions().into_iter().filter(|&store| store.is_store() && slice.contains(store));
        let cells = stores.filter_map(|store| self.region.fixed.cell(store));
        let saved = cells.map(|cell| (self.cells[&cell], self.prologue.alloca(cell.ty), cell)).collect();
        Copy { slice, blocks, saved }
    }

    /// Computes what does not change, and takes a copy of each variable that the loop keeps in memory.
    fn compute_fixed(&mut self, builder: &Builder, main: &Slice) {
        for &value in self.region.fixed.values.iter().filter(|&&value| main.contains(value)) {
            self.replay(builder, value, |emitter| emitter.stop);
        }
        for load in self.region.instructions().into_iter().filter(|&load| load.is_load() && main.contains(load)) {
            if let Some(cell) = self.region.fixed.cell(load).filter(|cell| !self.cells.contains_key(cell)) {
                let variable = self.prologue.alloca(cell.ty);
                self.cells.insert(cell, variable);
                let address = shift(builder, self.read(builder, cell.base), cell.offset);
                builder.store(self.peek(builder, load, address, self.stop), variable);
            }
        }
    }

    fn begin_iteration(&self, next: Block, pause: Block, count: Value, copies: &[Copy]) {
        let (builder, header) = (Builder::at_end(next), self.region.scouted.header);
        let number = builder.load(self.unit.int(64), count);
        builder.store(builder.binary(Opcode::LLVMAdd, number, self.unit.i64(1)), count);
        let answer = call(&builder, "farside.scout.begin", &[self.own_slot, number]);
        let is = |expected| builder.compare(Predicate::LLVMIntEQ, answer, answer.ty().constant(expected));
        let other = next.add_after("other");
        builder.branch(is(RUN), copies[0].blocks[&header], other);
        builder.move_to_end(other);
        builder.branch(is(SKIP), copies[1].blocks[&header], pause);
    }

    fn emit_block(&mut self, block: Block, index: usize, copies: &[Copy], next: Block) {
        let (copy, is_main) = (&copies[index], index == 0);
        let builder = Builder::at_end(copy.blocks[&block]);
        for second in copies[1..].iter().filter(|second| is_main && second.slice.scope.header == block) {
            second
                .saved
                .iter()
                .for_each(|&(variable, saved, cell)| _ = builder.store(builder.load(cell.ty, variable), saved));
        }
        let mut wanted = Vec::new();
        for instruction in block.instructions().into_iter().filter(|one| !one.is_phi() && !one.is_terminator()) {
            if copy.slice.contains(instruction) && !self.region.fixed.contains(instruction) {
                self.replay(&builder, instruction, |emitter| emitter.give_up(instruction, index, copies));
            }
            for target in self.route.targets.iter().filter(|target| is_main && target.instruction == instruction) {
                if !self.is_asked_for(target, &copy.slice, &mut wanted) {
                    let address = self.read(&builder, target.address());
                    let (window, start, _) = self.locate(&builder, target, address);
                    let check = &self.layout.checks[self.layout.place(target).expect("windows were reserved").0];
                    call(&builder, "farside.want", &[window, start, self.unit.i64(check.offset.into())]);
                }
            }
        }
        let terminator = block.terminator();
        if self.route.ends.contains(&terminator) {
            self.note_end(&builder, terminator);
        }
        let kept = self.region.successors(block);
        if copy.slice.contains(terminator) && kept.len() > 1 {
            let condition = builder.freeze(self.read(&builder, terminator.operand(0)));
            let edges: Vec<_> = kept.iter().map(|&target| self.edge(block, target, index, copies, next)).collect();
            let branch = builder.copy_bare(terminator);
            branch.set_operand(0, condition);
            for (position, target) in terminator.successors().into_iter().enumerate() {
                branch.set_successor(position, edges[kept.iter().position(|&one| one == target).unwrap_or(0)]);
            }
        } else {
            builder.jump(self.edge(block, self.region.join(block), index, copies, next));
        }
    }

    /// Whether the line of a target is already asked for, by a load of the slice or by an earlier target.
    fn is_asked_for(&self, target: &Access, main: &Slice, wanted: &mut Vec<usize>) -> bool {
        let (check, _) = self.layout.place(target).expect("a target has a check");
        let section = &self.layout.sections[self.layout.checks[check].section];
        let block = target.instruction.block().expect("an instruction");
        let own = section.members.iter().find(|member| member.access == *target).expect("a target is a member");
        let is_one_line = section.kind == Kind::Gather && !section.aligned;
        let mut earlier = section.members.iter().filter(|other| {
            let at = other.access.instruction.block().expect("an instruction");
            let is_first =
                if at == block { main.contains(other.access.instruction) } else { self.loops.cfg.dominates(at, block) };
            is_first && self.route.targets.contains(&other.access)
        });
        let is_covered = earlier.any(|other| is_one_line || other.form == own.form);
        let is_repeat = wanted.contains(&check);
        wanted.push(check);
        is_covered || is_repeat || main.contains(target.instruction) && reads(target.instruction)
    }

    fn note_end(&mut self, builder: &Builder, branch: Value) {
        let condition = builder.freeze(self.read(builder, branch.operand(0)));
        let [ending, after] = ["end", "on"].map(|name| self.function.add_block(name));
        if self.region.scouted.contains(branch.successors()[0]) {
            builder.branch(condition, after, ending).set_branch_weights(&[2000, 1]);
        } else {
            builder.branch(condition, ending, after).set_branch_weights(&[1, 2000]);
        }
        builder.move_to_end(ending);
        call(builder, "farside.scout.end", &[self.own_slot]);
        builder.jump(after);
        builder.move_to_end(after);
    }

    /// A block that sets the phis of `to` and goes there, in whichever copy it belongs to.
    fn edge(&mut self, from: Block, to: Block, index: usize, copies: &[Copy], next: Block) -> Block {
        let scope = copies[index].slice.scope;
        let copy = if scope.contains(to) && to != scope.header { &copies[index] } else { &copies[0] };
        let edge = self.function.add_block("edge");
        let builder = Builder::at_end(edge);
        let phis = to.phis().into_iter().filter(|&phi| copy.slice.contains(phi));
        let moves: Vec<_> = phis.filter_map(|phi| Some((phi, self.read(&builder, phi.incoming_from(from)?)))).collect();
        moves.into_iter().for_each(|(phi, value)| self.write(&builder, phi, value));
        if to == self.region.scouted.header {
            builder.jump(next);
        } else if self.loops.cfg.position(to) <= self.loops.cfg.position(from) {
            builder.branch(call(&builder, "farside.scout.fuel", &[self.own_slot]), copy.blocks[&to], self.stop);
        } else {
            builder.jump(copy.blocks[&to]);
        }
        edge
    }

    /// A block for when `load` has nothing to give. It starts the iteration again, in the innermost second copy that
    /// can do without the load; and ends the round if there is none.
    fn give_up(&self, load: Value, index: usize, copies: &[Copy]) -> Block {
        let block = self.function.add_block("abandon");
        let builder = Builder::at_end(block);
        call(&builder, "farside.scout.abandon", &[self.own_slot]);
        // After a miss in a sequential array, an inner loop's next iterations would miss too.
        let candidates = if is_gathered(self.layout, load) { &copies[1..] } else { &copies[1..2] };
        let helps = |second: &&Copy| second.slice.scope.defines(load) && !second.slice.contains(load);
        match candidates.iter().rev().find(helps).filter(|_| index != 1) {
            Some(second) => {
                second
                    .saved
                    .iter()
                    .for_each(|&(variable, saved, cell)| _ = builder.store(builder.load(cell.ty, saved), variable));
                builder.jump(second.blocks[&second.slice.scope.header])
            }
            None => builder.jump(self.stop),
        };
        block
    }

    fn replay(&mut self, builder: &Builder, instruction: Value, give_up: impl FnOnce(&Self) -> Block) {
        let value = match self.region.fixed.cell(instruction) {
            Some(cell) if instruction.is_store() => {
                builder.store(self.read(builder, instruction.operand(0)), self.cells[&cell]);
                return;
            }
            Some(cell) => builder.load(cell.ty, self.cells[&cell]),
            None if reads(instruction) => {
                let address = self.read(builder, instruction.operand(0));
                self.peek(builder, instruction, address, give_up(self))
            }
            None if is_comparison(instruction) => instruction.ty().zero(),
            None => self.compute(builder, instruction),
        };
        self.write(builder, instruction, value);
    }

    fn compute(&mut self, builder: &Builder, instruction: Value) -> Value {
        let mut operands: Vec<_> =
            instruction.operands().into_iter().map(|operand| self.read(builder, operand)).collect();
        if let Some(opcode @ (Opcode::LLVMUDiv | Opcode::LLVMURem | Opcode::LLVMSDiv | Opcode::LLVMSRem)) =
            instruction.opcode()
        {
            let is_signed = matches!(opcode, Opcode::LLVMSDiv | Opcode::LLVMSRem);
            let divisor = if operands[1].as_int().is_some() { operands[1] } else { builder.freeze(operands[1]) };
            let positive = if is_signed { Predicate::LLVMIntSGT } else { Predicate::LLVMIntUGT };
            let is_safe = builder.compare(positive, divisor, divisor.ty().zero());
            operands[1] = builder.select(is_safe, divisor, divisor.ty().constant(1));
        }
        let copy = builder.copy_bare(instruction);
        operands.into_iter().enumerate().for_each(|(index, operand)| copy.set_operand(index, operand));
        if copy.is_call() {
            ["noundef", "dereferenceable"].into_iter().for_each(|promise| copy.remove_call_attribute(promise));
        }
        copy
    }

    /// The window of an access, the first byte that its check covers, and the access's distance from that.
    fn locate(&self, builder: &Builder, access: &Access, address: Value) -> (Value, Value, i64) {
        let (check, distance) = self.layout.place(access).expect("windows were reserved");
        (
            slot(builder, self.frame, check),
            shift(builder, builder.freeze(address), -i64::from(distance)),
            distance.into(),
        )
    }

    /// Loads what `load` would from `address`, or goes to `missing`.
    fn peek(&self, builder: &Builder, load: Value, address: Value, missing: Block) -> Value {
        let access = Access::of(load)[0];
        let (window, start, distance) = self.locate(builder, &access, address);
        let check = &self.layout.checks[self.layout.place(&access).expect("windows were reserved").0];
        let pointer = Shape::new(self.unit, self.layout, check).peek(builder, window, start);
        let found = builder.block().add_after("found");
        builder.branch(builder.compare(Predicate::LLVMIntEQ, pointer, pointer.ty().zero()), missing, found);
        builder.move_to_end(found);
        builder.load(load.ty(), shift(builder, pointer, distance)).aligned(1)
    }

    fn read(&mut self, builder: &Builder, value: Value) -> Value {
        let value = self.region.resolve(value);
        if !value.is_instruction() && !value.is_argument() {
            value
        } else if self.region.is_known(value) {
            builder.load(value.ty(), self.slot_of(value))
        } else {
            value.ty().zero()
        }
    }

    fn write(&mut self, builder: &Builder, original: Value, value: Value) {
        builder.store(value, self.slot_of(original));
    }

    /// The slot of a value. What the real loop has at its header is passed in; the rest starts as zero.
    fn slot_of(&mut self, value: Value) -> Value {
        if let Some(&slot) = self.slots.get(&value) {
            return slot;
        }
        let (scouted, ty) = (self.region.scouted, value.ty());
        let slot = self.prologue.alloca(ty);
        let initial = if !scouted.defines(value) || value.is_phi() && value.block() == Some(scouted.header) {
            let offset = self.argument_bytes.cast_signed();
            self.arguments.push((value, offset));
            self.argument_bytes += self.unit.stride_bytes(ty).next_multiple_of(8);
            self.prologue.load(ty, shift(&self.prologue, self.function.parameters()[1], offset)).aligned(8)
        } else {
            ty.zero()
        };
        self.prologue.store(initial, slot);
        self.slots.insert(value, slot);
        slot
    }
}
