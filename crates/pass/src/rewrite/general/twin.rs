//! Builds a function's twin: a copy that runs ahead of the program only to find out which addresses it will use.
//!
//! Each value has a bit that says it is *unknown*, because it comes from memory that has not arrived. An access to an
//! unknown address is skipped, and a branch on an unknown condition is guessed.
//!
//! # Why a twin has no effect, whatever values it is given
//!
//! - It reads and writes only where the runtime tells it to, and it is told to write only in a private overlay. Its local
//!   variables are addresses in that overlay. Atomics become plain accesses; volatile ones are left out.
//! - It calls only other twins, the runtime's imitations of library functions, and a few functions that only compute.
//! - It calls no twin with [instructions](instruction_set) that this processor may lack.
//! - Divisors are made safe, and any value is frozen before it decides an address, a branch or a call.
//! - Every cycle and every call spends fuel, and every call checks the stack's depth.
//!
//! Values that cross blocks live in stack slots, so that the twin can start at any loop. The optimiser removes the slots,
//! and with them all that decides neither an address nor a stored value.

use super::flow::{self, Flow};
use super::guesses::{Guesses, Policy};
use super::{Callee, Twins, instruction_set, library};
use crate::analysis::loops::Loop;
use crate::ir::{Block, Builder, Function, Opcode, Predicate, Type, Unit, Value};
use crate::rewrite::fast_paths::call;
use farside_abi::SECTOR_BYTES;
use farside_abi::general::{HISTORIES, Library};
use farside_plan::FunctionId;
use std::collections::HashMap;

/// The twin's counterpart of a value.
#[derive(Clone, Copy)]
struct Guess {
    value: Value,
    unknown: Value,
}

struct Twin<'a> {
    twins: &'a Twins<'a>,
    flow: &'a Flow,
    guesses: &'a Guesses<'a>,
    is_hot: bool,
    unit: Unit,
    function: Function,
    builder: Builder,
    episode: Value,
    /// The start of this call's local variables, and the bytes of those seen so far.
    variables: (Value, u64),
    blocks: HashMap<Block, Block>,
    /// The block that returns an unknown result.
    give_up: Block,
    /// The slots of the values that cross blocks, and those in which phis get their next values.
    slots: HashMap<Value, Guess>,
    incoming: HashMap<Value, Guess>,
    /// What the current block has computed or loaded.
    current: HashMap<Value, Guess>,
    next_site: u64,
}

/// Gives `twin` its body.
pub fn build(twins: &Twins, real: Function, twin: Function, flow: &Flow, guesses: &Guesses, is_hot: bool) {
    let (unit, episode, start) = (real.unit(), twin.parameters()[0], twin.add_block("start"));
    let builder = Builder::at_end(start);
    let top = call(&builder, "farside.twin.variables", &[episode]);
    let variables = builder.load(unit.pointer(), top);
    let bytes =
        real.instructions().into_iter().filter_map(Value::variable_bytes).map(rounded).fold(0, u64::wrapping_add);
    builder.store(builder.offset(variables, unit.i64(bytes)), top);
    let mut twin = Twin {
        twins,
        flow,
        guesses,
        is_hot,
        unit,
        function: twin,
        builder,
        episode,
        variables: (variables, 0),
        give_up: twin.add_block("give_up"),
        blocks: flow.blocks.iter().map(|&block| (block, twin.add_block("ahead"))).collect(),
        slots: HashMap::new(),
        incoming: HashMap::new(),
        current: HashMap::new(),
        next_site: FunctionId::new(&real.name()).0,
    };
    twin.start(real);
    flow.blocks.iter().for_each(|&block| twin.translate(block));
    twin.builder.move_to_end(twin.give_up);
    twin.finish(twin.flag(true));
}

/// Variables take whole sectors, which is more than most need to be aligned to.
fn rounded(bytes: u64) -> u64 {
    bytes.checked_next_multiple_of(SECTOR_BYTES as u64).unwrap_or(0)
}

/// Whether a shift to the right leaves only an integer's sign.
fn takes_sign(shift: Value) -> bool {
    shift.ty().int_bits().is_some_and(|bits| bits > 1 && shift.operand(1).as_int() == Some(i64::from(bits) - 1))
}

impl Twin<'_> {
    fn flag(&self, is_set: bool) -> Value {
        self.unit.int(1).constant(is_set.into())
    }

    fn unknown(&self, ty: Type) -> Guess {
        Guess { value: ty.zero(), unknown: self.flag(true) }
    }

    fn either(&self, left: Value, right: Value) -> Value {
        self.builder.binary(Opcode::LLVMOr, left, right)
    }

    fn helper(&self, name: &str, arguments: &[Value]) -> Value {
        call(&self.builder, name, &[&[self.episode], arguments].concat())
    }

    /// Goes on in a new block if `condition` holds.
    fn require(&self, condition: Value) {
        let rest = self.builder.block().add_after("on");
        self.builder.branch(condition, rest, self.give_up);
        self.builder.move_to_end(rest);
    }

    fn finish(&self, is_unknown: Value) {
        self.builder.store(self.variables.0, self.helper("farside.twin.variables", &[]));
        self.builder.ret(Some(is_unknown));
    }

    fn new_slots(&self, ty: Type) -> Guess {
        Guess { value: self.function.add_stack_slot(ty), unknown: self.function.add_stack_slot(self.unit.int(1)) }
    }

    fn slots_of(&mut self, value: Value) -> Guess {
        let slots = self.slots.get(&value).copied().unwrap_or_else(|| self.new_slots(value.ty()));
        *self.slots.entry(value).or_insert(slots)
    }

    fn incoming_of(&mut self, phi: Value) -> Guess {
        let slots = self.incoming.get(&phi).copied().unwrap_or_else(|| self.new_slots(phi.ty()));
        *self.incoming.entry(phi).or_insert(slots)
    }

    fn save(&self, guess: Guess, slots: Guess) {
        self.builder.store(guess.value, slots.value);
        self.builder.store(guess.unknown, slots.unknown);
    }

    fn restore(&self, ty: Type, slots: Guess) -> Guess {
        Guess { value: self.builder.load(ty, slots.value), unknown: self.builder.load(self.unit.int(1), slots.unknown) }
    }

    fn get(&mut self, value: Value) -> Guess {
        if !value.is_instruction() && !value.is_argument() {
            return Guess { value, unknown: self.flag(false) };
        }
        if let Some(&guess) = self.current.get(&value) {
            return guess;
        }
        let slots = self.slots_of(value);
        self.restore(value.ty(), slots)
    }

    /// The address of a value that is handed over.
    fn place(&self, offset: u64) -> Value {
        self.builder.offset(self.helper("farside.twin.values", &[]), self.unit.i64(offset))
    }

    /// Takes in the values that were handed over, and jumps to the entry that was asked for.
    fn start(&mut self, real: Function) {
        let (unknown_arguments, entry) = (self.function.parameters()[1], self.function.parameters()[2]);
        self.require(self.helper("farside.twin.has_stack", &[]));
        let loops = self.flow.entries.iter().map(|entry| (entry.header, entry.live.clone()));
        for (number, (block, values)) in (0..).zip([(real.entry(), real.parameters())].into_iter().chain(loops)) {
            let [chosen, other] = ["entry", "other"].map(|name| self.function.add_block(name));
            self.builder.branch(
                self.builder.compare(Predicate::LLVMIntEQ, entry, self.unit.i32(number)),
                chosen,
                other,
            );
            self.builder.move_to_end(chosen);
            for (index, (&value, place)) in values.iter().zip(flow::places(self.unit, &values).0).enumerate() {
                let guess = place.map_or(self.unknown(value.ty()), |place| {
                    let bit = self.unit.i64(if number == 0 { 1 << index.min(63) } else { 0 });
                    let own = self.builder.binary(Opcode::LLVMAnd, unknown_arguments, bit);
                    let unknown = self.builder.compare(Predicate::LLVMIntNE, own, self.unit.i64(0));
                    Guess { value: self.builder.load(value.ty(), self.place(place)).aligned(1), unknown }
                });
                let is_own_phi = value.is_phi() && value.block() == Some(block);
                let slots = if is_own_phi { self.incoming_of(value) } else { self.slots_of(value) };
                self.save(guess, slots);
            }
            self.builder.jump(self.blocks[&block]);
            self.builder.move_to_end(other);
        }
        self.builder.jump(self.give_up);
    }

    fn translate(&mut self, block: Block) {
        self.builder.move_to_end(self.blocks[&block]);
        self.current.clear();
        if let Some(found) = self.flow.loops.headed_by(block).filter(|_| self.flow.steps.contains(&block)) {
            self.begin_iteration(found);
        } else if self.flow.steps.contains(&block) || block == self.flow.blocks[0] {
            self.require(self.helper("farside.twin.step", &[]));
        }
        for instruction in block.instructions() {
            let result = match instruction.is_terminator() && !instruction.is_call() {
                true => None,
                false => self.compute(instruction),
            };
            if !instruction.ty().is_void() {
                let guess = result.unwrap_or(self.unknown(instruction.ty()));
                self.current.insert(instruction, guess);
                if instruction.users().iter().any(|user| user.is_phi() || user.block() != Some(block)) {
                    let slots = self.slots_of(instruction);
                    self.save(guess, slots);
                }
            }
        }
        self.leave(block);
    }

    /// Tells the runtime of a loop's header. If that refuses the step, the twin leaves the loop, with nothing known of its results.
    fn begin_iteration(&mut self, found: &Loop) {
        let depth = |block| self.flow.loops.around(block).count();
        self.helper("farside.twin.header", &[self.unit.i64(depth(found.header) as u64)]);
        // Its loops would seem to be as shallow as its caller's.
        self.function.add_attribute("noinline");
        let goes_on = self.helper("farside.twin.step", &[]);
        let kept = found.blocks.iter().filter(|block| self.blocks.contains_key(block));
        let edges = kept.flat_map(|&from| flow::successors(from).into_iter().map(move |to| (from, to)));
        let exit = edges.filter(|&(_, to)| !found.contains(to)).max_by_key(|&(_, to)| depth(to));
        let Some((from, to)) = exit.filter(|_| self.is_hot) else { return self.require(goes_on) };
        let [rest, escape] = ["on", "escape"].map(|name| self.builder.block().add_after(name));
        self.builder.branch(goes_on, rest, escape);
        self.builder.move_to_end(escape);
        let is_result = |value: &Value| value.users().into_iter().any(|user| !found.defines(user));
        for result in found.instructions().into_iter().filter(is_result) {
            let slots = self.slots_of(result);
            self.save(self.unknown(result.ty()), slots);
        }
        for phi in to.phis() {
            let (guess, slots) = (self.get(phi.incoming_from(from).expect("an edge")), self.incoming_of(phi));
            self.save(guess, slots);
        }
        self.builder.jump(self.blocks[&to]);
        self.builder.move_to_end(rest);
    }

    /// `None` if there is no result, or it is never known.
    fn compute(&mut self, instruction: Value) -> Option<Guess> {
        use Opcode::*;
        match instruction.opcode()? {
            _ if instruction.is_volatile() => None,
            LLVMPHI => {
                let slots = self.incoming_of(instruction);
                Some(self.restore(instruction.ty(), slots))
            }
            LLVMAlloca => {
                let (start, used) = self.variables;
                self.variables.1 = used.wrapping_add(rounded(instruction.variable_bytes()?));
                Some(Guess { value: self.builder.offset(start, self.unit.i64(used)), unknown: self.flag(false) })
            }
            LLVMLoad => {
                if library::starts_list(instruction) {
                    self.imitate(Library::WalkList, [instruction.operand(0), self.unit.i64(0), self.unit.i64(0)]);
                }
                self.load(instruction.ty(), instruction.operand(0))
            }
            LLVMStore => {
                let value = self.get(instruction.operand(0));
                self.store(value, instruction.operand(1))
            }
            LLVMAtomicRMW => self.update(instruction),
            LLVMAtomicCmpXchg => self.exchange(instruction),
            LLVMCall | LLVMInvoke => self.call(instruction),
            LLVMFence | LLVMVAArg | LLVMLandingPad => None,
            LLVMSelect if instruction.operand(0).ty().lanes().is_none() => {
                let (test, [yes, no]) =
                    (self.condition(instruction), [1, 2].map(|index| self.get(instruction.operand(index))));
                let choice = self.builder.freeze(test.value);
                let unknown = self.either(test.unknown, self.builder.select(choice, yes.unknown, no.unknown));
                Some(Guess { value: self.builder.select(choice, yes.value, no.value), unknown })
            }
            opcode @ (LLVMZExt | LLVMSExt) if instruction.operand(0).ty().int_bits() == Some(1) => {
                let Guess { value, unknown } = self.condition(instruction);
                Some(Guess { value: self.builder.cast(opcode, value, instruction.ty()), unknown })
            }
            // This is LLVM's form of `order < 0` as a number.
            opcode @ (LLVMLShr | LLVMAShr) if takes_sign(instruction) => {
                let Guess { value, unknown } = self.get(instruction.operand(0));
                let value = self.builder.compare(Predicate::LLVMIntSLT, value, value.ty().zero());
                let Guess { value, unknown } = self.for_cursor(instruction, Guess { value, unknown });
                let widening = if opcode == LLVMLShr { LLVMZExt } else { LLVMSExt };
                Some(Guess { value: self.builder.cast(widening, value, instruction.ty()), unknown })
            }
            opcode @ (LLVMUDiv | LLVMURem | LLVMSDiv | LLVMSRem) => {
                let ty = Some(instruction.ty()).filter(|ty| ty.int_bits().is_some())?;
                let [left, right] = [0, 1].map(|index| self.get(instruction.operand(index)));
                let (divisor, is_signed) = (self.builder.freeze(right.value), matches!(opcode, LLVMSDiv | LLVMSRem));
                let above = if is_signed { Predicate::LLVMIntSGT } else { Predicate::LLVMIntUGT };
                let is_safe = self.builder.compare(above, divisor, ty.zero());
                let value =
                    self.builder.binary(opcode, left.value, self.builder.select(is_safe, divisor, ty.constant(1)));
                Some(Guess { value, unknown: self.either(left.unknown, right.unknown) })
            }
            _ => Some(self.replay(instruction)),
        }
    }

    /// The condition that an instruction takes as its first operand.
    fn condition(&mut self, user: Value) -> Guess {
        let test = self.get(user.operand(0));
        self.for_cursor(user, test)
    }

    /// A test whose user moves a cursor is guessed, as a branch would be.
    fn for_cursor(&mut self, user: Value, test: Guess) -> Guess {
        if !self.guesses.moves_cursor(user) {
            return test;
        }
        let site = self.new_site();
        Guess { value: self.helper("farside.twin.toss", &[test.value, test.unknown, site]), unknown: self.flag(false) }
    }

    /// The number of a history.
    fn new_site(&mut self) -> Value {
        self.next_site = self.next_site.wrapping_add(1);
        self.unit.i64(self.next_site % HISTORIES as u64)
    }

    /// Copies an instruction that only computes.
    fn replay(&mut self, instruction: Value) -> Guess {
        let operands: Vec<_> = instruction.operands().into_iter().map(|operand| self.get(operand)).collect();
        let value = self.builder.copy_bare(instruction);
        operands.iter().enumerate().for_each(|(index, operand)| value.set_operand(index, operand.value));
        Guess { value, unknown: operands.iter().fold(self.flag(false), |any, one| self.either(any, one.unknown)) }
    }

    /// Finds the bytes of an access, by one of the two helpers that do so.
    fn locate(&mut self, helper: &str, ty: Type, address: Value, more: &[Value]) -> Option<Value> {
        let bytes = self.unit.store_bytes(ty);
        if !address.ty().is_pointer() || !(1..=SECTOR_BYTES as u64).contains(&bytes) {
            return None;
        }
        let Guess { value, unknown } = self.get(address);
        let range =
            [self.builder.to_i64(value), unknown, self.unit.i64(bytes), self.unit.i64(u64::MAX >> (64 - bytes))];
        let found = self.helper(helper, &[&range, more].concat());
        found.add_call_attribute(if self.is_hot { "alwaysinline" } else { "noinline" });
        Some(found)
    }

    fn load(&mut self, ty: Type, address: Value) -> Option<Guess> {
        let found = self.locate("farside.twin.load", ty, address, &[])?;
        let value = self.builder.load(ty, self.builder.extract(found, 0)).aligned(1);
        Some(Guess { value, unknown: self.builder.extract(found, 1) })
    }

    fn store(&mut self, stored: Guess, address: Value) -> Option<Guess> {
        let found = self.locate("farside.twin.store", stored.value.ty(), address, &[stored.unknown])?;
        self.builder.store(stored.value, found).aligned(1);
        None
    }

    /// Only a sum or a swap is followed: cursors and locks are made of those.
    fn update(&mut self, instruction: Value) -> Option<Guess> {
        use crate::ir::Update::*;
        let (old, operand) = (self.load(instruction.ty(), instruction.operand(0))?, self.get(instruction.operand(1)));
        let combined = |opcode| Guess {
            value: self.builder.binary(opcode, old.value, operand.value),
            unknown: self.either(old.unknown, operand.unknown),
        };
        let new = match instruction.update() {
            LLVMAtomicRMWBinOpXchg => operand,
            LLVMAtomicRMWBinOpAdd => combined(Opcode::LLVMAdd),
            LLVMAtomicRMWBinOpSub => combined(Opcode::LLVMSub),
            LLVMAtomicRMWBinOpOr => combined(Opcode::LLVMOr),
            _ => self.unknown(instruction.ty()),
        };
        self.store(new, instruction.operand(0));
        Some(old)
    }

    fn exchange(&mut self, instruction: Value) -> Option<Guess> {
        let old = self.load(instruction.operand(1).ty(), instruction.operand(0))?;
        let [expected, new] = [1, 2].map(|index| self.get(instruction.operand(index)));
        // One that swaps a constant for a constant takes a lock. Its holder would never let go, for as long as a twin can see.
        if [1, 2].iter().all(|&index| instruction.operand(index).is_constant()) {
            let pair = self.builder.insert(
                self.builder.insert(instruction.ty().zero(), 0, expected.value),
                1,
                self.flag(true),
            );
            self.store(new, instruction.operand(0));
            return Some(Guess { value: pair, unknown: self.flag(false) });
        }
        let unknown = self.either(old.unknown, expected.unknown);
        let succeeds = self.builder.compare(Predicate::LLVMIntEQ, old.value, expected.value);
        let value = self.builder.select(succeeds, new.value, old.value);
        self.store(Guess { value, unknown: self.either(unknown, new.unknown) }, instruction.operand(0));
        let pair = self.builder.insert(self.builder.insert(instruction.ty().zero(), 0, old.value), 1, succeeds);
        Some(Guess { value: pair, unknown })
    }

    fn call(&mut self, instruction: Value) -> Option<Guess> {
        for (function, operands) in library::preludes(instruction) {
            self.imitate(function, operands);
        }
        let unknown = match self.twins.callee(instruction) {
            Callee::Twin(twin) if !instruction_set::may_call(self.function, twin) => return None,
            Callee::Twin(twin) => {
                let unknown_arguments = self.hand_over(&instruction.arguments());
                self.builder.call(twin, &[self.episode, unknown_arguments, self.unit.i32(0)])
            }
            Callee::Elsewhere => {
                let target = self.get(instruction.called_value());
                let unknown_arguments = self.hand_over(&instruction.arguments());
                let own_set = self.unit.i64(instruction_set::of(self.function));
                self.helper("farside.twin.call", &[target.value, target.unknown, unknown_arguments, own_set])
            }
            Callee::Library => return self.call_library(instruction),
            Callee::Unknown => return None,
        };
        let place = flow::places(self.unit, &[instruction]).0[0]?;
        Some(Guess { value: self.builder.load(instruction.ty(), self.place(place)).aligned(1), unknown })
    }

    /// Returns a bit for each value that is unknown.
    fn hand_over(&mut self, values: &[Value]) -> Value {
        let mut unknown = self.unit.i64(0);
        for (index, (&value, place)) in values.iter().zip(flow::places(self.unit, values).0).enumerate() {
            let (Some(place), guess) = (place, self.get(value)) else { continue };
            self.builder.store(guess.value, self.place(place)).aligned(1);
            let bit = self.builder.select(guess.unknown, self.unit.i64(1 << index.min(63)), self.unit.i64(0));
            unknown = self.either(unknown, bit);
        }
        unknown
    }

    fn call_pure(&mut self, instruction: Value) -> Option<Guess> {
        let callee = instruction.callee().filter(|_| !instruction.is_terminator() && !instruction.ty().is_void())?;
        let takes_byte = library::classifies_a_byte(instruction);
        let is_speculatable = callee.attribute("speculatable").is_some() && callee.attribute("memory") == Some(0);
        if !(callee.is_intrinsic() && is_speculatable || takes_byte || library::only_computes(instruction)) {
            return None;
        }
        let copy = self.replay(instruction);
        ["noundef", "dereferenceable"].into_iter().for_each(|promise| copy.value.remove_call_attribute(promise));
        let before = Builder::before(copy.value);
        for (index, argument) in copy.value.arguments().into_iter().enumerate().filter(|_| !callee.is_intrinsic()) {
            let frozen = before.freeze(argument);
            let byte = || before.binary(Opcode::LLVMAnd, frozen, frozen.ty().constant(u8::MAX.into()));
            copy.value.set_operand(index, if takes_byte { byte() } else { frozen });
        }
        Some(copy)
    }

    fn imitate(&mut self, function: Library, operands: [Value; 3]) -> Value {
        let (mut arguments, mut is_skipped) = (vec![self.unit.i32(function as u32)], self.flag(false));
        for operand in operands {
            let Guess { value, unknown } = self.get(operand);
            arguments.push(self.builder.select(unknown, self.unit.i64(0), self.builder.to_i64(value)));
            if !operand.ty().is_pointer() && function != Library::Allocate {
                is_skipped = self.either(is_skipped, unknown);
            }
        }
        self.helper("farside.twin.library", &[&arguments[..], &[is_skipped]].concat())
    }

    fn call_library(&mut self, instruction: Value) -> Option<Guess> {
        let Some((function, operands)) = library::imitation(instruction) else {
            return self.call_pure(instruction);
        };
        let answer = self.imitate(function, operands);
        let (ty, word) = (Some(instruction.ty()).filter(|&ty| library::is_word(ty))?, self.builder.extract(answer, 0));
        let value = match ty.is_pointer() {
            true => self.builder.cast(Opcode::LLVMIntToPtr, word, ty),
            false => self.builder.resize(word, ty, true),
        };
        let unknown = self.builder.compare(Predicate::LLVMIntNE, self.builder.extract(answer, 1), self.unit.i64(0));
        Some(Guess { value, unknown })
    }

    /// Translates a block's terminator.
    fn leave(&mut self, block: Block) {
        let (terminator, successors) = (block.terminator(), flow::successors(block));
        for phi in successors.iter().flat_map(|next| next.phis()) {
            let (guess, slots) = (self.get(phi.incoming_from(block).expect("an edge")), self.incoming_of(phi));
            self.save(guess, slots);
        }
        match (terminator.opcode(), &successors[..]) {
            (Some(Opcode::LLVMRet), _) => {
                let unknown = self.hand_over(&terminator.operands());
                self.finish(self.builder.compare(Predicate::LLVMIntNE, unknown, self.unit.i64(0)));
            }
            (_, []) => _ = self.builder.jump(self.give_up),
            (_, [only]) => _ = self.builder.jump(self.blocks[only]),
            (Some(Opcode::LLVMBr), &[yes, no]) => {
                let test = self.get(terminator.condition().expect("it has two successors"));
                let outcome = self.decide(block, test);
                self.builder.branch(outcome, self.blocks[&yes], self.blocks[&no]);
            }
            (_, [first, ..]) => {
                let Guess { value, .. } = self.get(terminator.operand(0));
                let value = self.builder.freeze(value);
                let switch = self.builder.copy_bare(terminator);
                switch.set_operand(0, value);
                for (index, next) in terminator.successors().iter().enumerate() {
                    switch.set_successor(index, self.blocks[if successors.contains(next) { next } else { first }]);
                }
            }
        }
    }

    /// The outcome of a two-way branch, which is guessed if need be.
    fn decide(&mut self, block: Block, test: Guess) -> Value {
        let (site, (policy, is_flipped)) = (self.new_site(), self.guesses.of_branch(block));
        let flip = |value| self.builder.binary(Opcode::LLVMXor, value, self.flag(is_flipped));
        flip(match policy {
            Policy::Majority => self.helper("farside.twin.branch", &[flip(test.value), test.unknown, site]),
            Policy::Toss => self.helper("farside.twin.toss", &[test.value, test.unknown, site]),
            Policy::StayAWhile => self.helper("farside.twin.stays", &[flip(test.value), test.unknown, site]),
            Policy::Stay => self.builder.freeze(self.builder.select(test.unknown, self.flag(true), flip(test.value))),
        })
    }
}
