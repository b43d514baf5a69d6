//! A runahead slice's values, and how it computes each.
//!
//! Every value gets a stack slot, which the optimiser turns back into registers; so the slice may jump anywhere.
//!
//! The slice runs on values that the program never had, so it must be defined for all of them. Poison may arise, but
//! is frozen before it decides a branch, an address or a divisor. No slot ever holds a pointer that the runtime has
//! given out, for that may be stale when a suspended iteration resumes.

use super::blocks::Whole;
use super::gathered::reads;
use super::lists::List;
use super::region::{Cell, Region, is_comparison};
use super::slice::Slice;
use super::spec::{Forecast, Origin};
use crate::analysis::access::{Access, is_hash};
use crate::ir::{Block, Builder, Function, Opcode, Predicate, Type, Value};
use crate::rewrite::checks::Layout;
use crate::rewrite::fast_paths::{Shape, call, shift, slot};
use farside_abi::{Kind, MAX_WIDTH};
use std::collections::HashMap;

/// What a stack slot holds.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Name {
    Value(Value),
    Cell(Cell),
    /// The slice's place in program order.
    Order,
    /// The trace's entry that a gather section used last.
    Latest(usize),
}

pub struct Variables<'a> {
    region: &'a Region<'a>,
    layout: &'a Layout,
    function: Function,
    /// Inserts into the entry block.
    prologue: Builder,
    slots: HashMap<Name, Value>,
    /// Each stack slot with its type, in the order in which they were made.
    typed: Vec<(Value, Type)>,
    /// What the slice starts from, each with its offset among the arguments.
    pub arguments: Vec<(Value, i64)>,
    pub argument_bytes: u64,
}

impl<'a> Variables<'a> {
    pub fn new(region: &'a Region<'a>, layout: &'a Layout, prologue: Builder) -> Self {
        let (function, (slots, typed, arguments, argument_bytes)) = (prologue.block().function(), Default::default());
        let mut variables = Self { region, layout, function, prologue, slots, typed, arguments, argument_bytes };
        variables.slot(Name::Order, function.unit().int(32));
        variables
    }

    /// The slots that something changes outside the blocks that run only `once` in a call.
    pub fn varying(&self, once: &[Block]) -> Vec<(Value, Type)> {
        let changes = |user: &Value| !user.is_load() && user.block().is_some_and(|block| !once.contains(&block));
        self.typed.iter().copied().filter(|(slot, _)| slot.users().iter().any(changes)).collect()
    }

    pub fn order(&self, builder: &Builder) -> Value {
        builder.load(builder.unit().int(32), self.slots[&Name::Order])
    }

    /// An iteration forgets the entries that others used: the real loop will be far from those when it resumes.
    pub fn begin_iteration(&self, builder: &Builder, number: Value) {
        builder.store(call(builder, "farside.runahead.order", &[number]), self.slots[&Name::Order]);
        for section in 0..self.layout.sections.len() {
            let latest = self.slots.get(&Name::Latest(section));
            latest.into_iter().for_each(|&slot| _ = builder.store(builder.unit().int(16).constant(u64::MAX), slot));
        }
    }

    /// What the slice wants from now on comes after all that the inner iteration just suspended will want.
    pub fn pass_inner_iteration(&self, builder: &Builder) {
        let next = builder.binary(Opcode::LLVMAdd, self.order(builder), builder.unit().i32(1));
        builder.store(next, self.slots[&Name::Order]);
    }

    /// The slice's own copy of a cell.
    pub fn cell(&self, cell: Cell) -> Value {
        self.slots[&Name::Cell(cell)]
    }

    /// Computes what does not change, and takes a copy of each variable that the loop keeps in memory.
    pub fn compute_fixed(&mut self, builder: &Builder, main: &Slice, missing: Block) {
        let region = self.region;
        for &value in region.fixed.values.iter().filter(|&&value| main.contains(value)) {
            self.replay(builder, value, missing);
        }
        for load in region.instructions().into_iter().filter(|&load| load.is_load() && main.contains(load)) {
            if let Some(cell) = region.fixed.cell(load).filter(|&cell| !self.slots.contains_key(&Name::Cell(cell))) {
                let address = shift(builder, self.read(builder, cell.base), cell.offset);
                let value = self.load_ahead(builder, load, address, missing);
                builder.store(value, self.slot(Name::Cell(cell), cell.ty));
            }
        }
    }

    /// Writes the loop's state back to the arguments, so that the slice can go on from where it has paused.
    pub fn leave_state(&self, builder: &Builder) {
        for &(phi, offset) in self.arguments.iter().filter(|(value, _)| self.is_state(*value)) {
            let state = builder.freeze(builder.load(phi.ty(), self.slots[&Name::Value(phi)]));
            builder.store(state, shift(builder, self.function.parameters()[1], offset)).aligned(8);
        }
    }

    /// Runs one instruction of the loop. A load that has nothing to give goes to `missing`.
    pub fn replay(&mut self, builder: &Builder, instruction: Value, missing: Block) {
        let value = match self.region.fixed.cell(instruction) {
            None if self.is_digest(instruction) => return,
            Some(cell) if instruction.is_store() => {
                builder.store(self.read(builder, instruction.operand(0)), self.cell(cell));
                return;
            }
            Some(cell) => builder.load(cell.ty, self.cell(cell)),
            None if reads(instruction) => {
                let address = self.read(builder, instruction.operand(0));
                let found = self.load_ahead(builder, instruction, address, missing);
                self.region.swap_before(instruction).map_or(found, |swap| {
                    let [expected, new] = [1, 2].map(|operand| self.read(builder, swap.operand(operand)));
                    builder.select(builder.compare(Predicate::LLVMIntEQ, found, expected), new, found)
                })
            }
            None if is_comparison(instruction) => {
                instruction.ty().constant(self.region.false_alarms.contains(&instruction).into())
            }
            None => {
                let operands = instruction.operands().into_iter().map(|operand| self.read(builder, operand)).collect();
                Self::compute(builder, instruction, operands)
            }
        };
        self.write(builder, instruction, value);
    }

    /// Asks for the line of an access whose value the slice does not need.
    pub fn want(&mut self, builder: &Builder, target: &Access) {
        let address = self.read(builder, target.address());
        let (check, slot, start, _) = self.locate(builder, target, address);
        if target.instruction.is_call() && self.layout.sections[self.layout.checks[check].section].aligned {
            let bytes = builder.freeze(builder.to_i64(self.read(builder, target.length)));
            self.shape(check).want_list(builder, slot, start, self.order(builder), bytes);
        } else {
            self.shape(check).want(builder, slot, start, self.order(builder));
        }
    }

    /// Asks for all the lines of a list. The result says whether they are there.
    pub fn want_list(&mut self, builder: &Builder, list: &List, missing: Block) -> Value {
        let constant = |number: i64| builder.unit().i64(number.cast_unsigned());
        let [from, counter, bound] =
            [list.access.address(), list.counter, list.bound].map(|end| self.first(builder, list, end, missing));
        let steps = builder.binary(Opcode::LLVMSub, builder.to_i64(bound), builder.to_i64(counter));
        let steps = builder.binary(Opcode::LLVMAdd, steps, constant(list.beyond));
        let bytes = builder.freeze(builder.binary(Opcode::LLVMMul, steps, constant(list.scale)));
        let (check, slot, start, _) = self.locate(builder, &list.access, from);
        self.shape(check).want_list(builder, slot, start, self.order(builder), bytes)
    }

    /// Asks for a small block.
    pub fn want_block(&mut self, builder: &Builder, block: &Whole) {
        let pointer = builder.freeze(self.read(builder, block.pointer));
        self.shape(block.check).want(builder, self.access_slot(builder, block.check), pointer, self.order(builder));
    }

    /// Tells an earlier slice where the array of a target starts.
    pub fn note_origin(&mut self, builder: &Builder, origin: &Origin) {
        let (address, offset) =
            (self.read(builder, origin.target.address()), self.scaled(builder, origin.index, -origin.scale));
        let (_, _, start, _) = self.locate(builder, &origin.target, builder.offset(address, offset));
        call(builder, "farside.set_origin", &[self.access_slot(builder, origin.check), start]);
    }

    /// Asks for a line on behalf of a later loop.
    pub fn forecast(&mut self, builder: &Builder, forecast: &Forecast) {
        let slot = self.access_slot(builder, forecast.check);
        let offset = self.scaled(builder, forecast.store.operand(0), forecast.scale);
        let start = builder.offset(call(builder, "farside.origin", &[slot]), offset);
        self.shape(forecast.check).want(builder, slot, start, self.order(builder));
    }

    fn scaled(&mut self, builder: &Builder, index: Value, scale: i64) -> Value {
        let index = builder.to_i64(builder.freeze(self.read(builder, index)));
        builder.binary(Opcode::LLVMMul, index, builder.unit().i64(scale.cast_unsigned()))
    }

    fn access_slot(&self, builder: &Builder, check: usize) -> Value {
        slot(builder, self.function.parameters()[0], check)
    }

    pub fn read(&mut self, builder: &Builder, value: Value) -> Value {
        let value = self.region.resolve(value);
        if !value.is_instruction() && !value.is_argument() {
            value
        } else if self.region.is_known(value) && self.is_cheap(value) {
            let operands = value.operands().into_iter().map(|operand| self.read(builder, operand)).collect();
            Self::compute(builder, value, operands)
        } else if self.region.is_known(value) {
            builder.load(value.ty(), self.slot(Name::Value(value), value.ty()))
        } else {
            value.ty().zero()
        }
    }

    pub fn write(&mut self, builder: &Builder, original: Value, value: Value) {
        builder.store(value, self.slot(Name::Value(original), original.ty()));
        for digest in original.users() {
            if self.is_digest(digest) {
                let operands = digest.operands().into_iter().map(|operand| self.read(builder, operand)).collect();
                self.write(builder, digest, Self::compute(builder, digest, operands));
            }
        }
    }

    /// Whether a value is a loaded vector's comparison with a constant, such as a hash table's test for empty slots. It is computed as
    /// soon as the vector is there, so that contexts need hold only a bit for each lane.
    fn is_digest(&self, value: Value) -> bool {
        let is_own =
            |one| self.region.holds(one) && !self.region.fixed.contains(one) && self.region.resolve(one) == one;
        let condenses = match value.opcode() {
            Some(Opcode::LLVMICmp) => {
                value.ty().lanes().is_some() && value.operand(0).is_load() && value.operand(1).is_constant()
            }
            Some(Opcode::LLVMBitCast) => self.is_digest(value.operand(0)),
            _ => false,
        };
        condenses && is_own(value) && is_own(value.operand(0))
    }

    /// What a value will be in the first iteration of a list's loop.
    fn first(&mut self, builder: &Builder, list: &List, value: Value, missing: Block) -> Value {
        let value = self.region.resolve(value);
        if list.is_input(self.region, value) {
            return self.read(builder, value);
        }
        if value.is_phi() {
            return self.first(builder, list, list.first_of(self.region, value).expect("it was traced"), missing);
        }
        let operands: Vec<_> =
            value.operands().into_iter().map(|one| self.first(builder, list, one, missing)).collect();
        if value.is_load() {
            self.load_ahead(builder, value, operands[0], missing)
        } else {
            Self::compute(builder, value, operands)
        }
    }

    fn compute(builder: &Builder, instruction: Value, mut operands: Vec<Value>) -> Value {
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
            // Breaking one of these is undefined behaviour. Breaking any other promise only makes poison.
            for promise in ["noundef", "dereferenceable", "dereferenceable_or_null"] {
                copy.remove_call_attribute(promise);
            }
        }
        copy
    }

    fn shape(&self, check: usize) -> Shape {
        Shape::new(self.function.unit(), self.layout, &self.layout.checks[check])
    }

    /// The check of an access, its slot, the first byte that it covers, and the access's distance from that.
    fn locate(&self, builder: &Builder, access: &Access, address: Value) -> (usize, Value, Value, i64) {
        let (check, distance) = self.layout.place(access).expect("slots were reserved");
        let (slot, distance) = (self.access_slot(builder, check), i64::from(distance));
        (check, slot, shift(builder, builder.freeze(address), -distance), distance)
    }

    /// Loads what `load` would from `address`, or goes to `missing`.
    fn load_ahead(&mut self, builder: &Builder, load: Value, address: Value, missing: Block) -> Value {
        let (check, slot, start, distance) = match self.layout.ranked_list_of(load) {
            Some(check) => (check, self.access_slot(builder, check), builder.freeze(address), 0),
            None => self.locate(builder, &Access::of(load)[0], address),
        };
        let section = self.layout.checks[check].section;
        let is_traced = self.layout.sections[section].kind == Kind::Gather && !self.layout.sections[section].aligned;
        let latest = is_traced.then(|| self.slot(Name::Latest(section), builder.unit().int(16)));
        let hashed_bytes =
            is_hash(load).then(|| call(builder, "farside.bounded", &[self.read(builder, load.operand(1))]));
        let pointer = if let Some(length) = hashed_bytes {
            let copy = self.prologue.alloca(builder.unit().int(8).array(MAX_WIDTH as u64));
            call(builder, "farside.copy_ahead", &[slot, start, self.order(builder), length, copy])
        } else {
            self.shape(check).load_ahead(builder, slot, start, self.order(builder), latest)
        };
        let found = builder.block().add_after("found");
        builder.branch(builder.compare(Predicate::LLVMIntEQ, pointer, pointer.ty().zero()), missing, found);
        builder.move_to_end(found);
        if let Some(length) = hashed_bytes {
            let seed = self.read(builder, load.operand(2));
            return builder.call(load.callee().expect("a known call"), &[pointer, length, builder.freeze(seed)]);
        }
        if load.opcode() != Some(Opcode::LLVMAtomicCmpXchg) {
            return builder.load(load.ty(), shift(builder, pointer, distance)).aligned(1);
        }
        let expected = self.read(builder, load.operand(1));
        let found = builder.load(expected.ty(), shift(builder, pointer, distance)).aligned(1);
        let succeeds = builder.compare(Predicate::LLVMIntEQ, found, expected);
        builder.insert(builder.insert(load.ty().zero(), 0, found), 1, succeeds)
    }

    /// Whether a value is better computed again at each use than kept, for that would lengthen the saved contexts: a field's
    /// address, or a vector of one number.
    fn is_cheap(&self, value: Value) -> bool {
        let varying = || value.operands().into_iter().filter(|operand| !operand.is_constant()).count();
        let is_simple = match value.opcode() {
            Some(Opcode::LLVMGetElementPtr | Opcode::LLVMInsertElement) => true,
            Some(Opcode::LLVMShuffleVector) => value.operand(0).opcode() == Some(Opcode::LLVMInsertElement),
            _ => false,
        };
        is_simple && varying() == 1 && self.region.covered.defines(value) && self.region.holds(value)
    }

    fn is_state(&self, value: Value) -> bool {
        value.is_phi() && value.block() == Some(self.region.covered.header)
    }

    /// What the real loop has at its header is passed in; the rest starts as zero.
    fn slot(&mut self, name: Name, ty: Type) -> Value {
        if let Some(&slot) = self.slots.get(&name) {
            return slot;
        }
        let slot = self.prologue.alloca(ty);
        let initial = match name {
            Name::Value(value) if !self.region.covered.defines(value) || self.is_state(value) => {
                let offset = self.argument_bytes.cast_signed();
                self.arguments.push((value, offset));
                self.argument_bytes += self.function.unit().stride_bytes(ty).next_multiple_of(8);
                self.prologue.load(ty, shift(&self.prologue, self.function.parameters()[1], offset)).aligned(8)
            }
            _ => ty.zero(),
        };
        self.prologue.store(initial, slot);
        self.slots.insert(name, slot);
        self.typed.push((slot, ty));
        slot
    }
}
