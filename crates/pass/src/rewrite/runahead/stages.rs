//! Lets a runahead slice see through the short arrays in which one stage of a batch hands values to the next.
//!
//! A loop hashes a few dozen keys into an array, and the next probes the table at those hashes. A batch is far too short
//! to pay for a round trip, and a slice of the loop around both stores nothing. So where the second loop loads element
//! *k*, that slice computes what the first would have stored in its iteration *k*.
//!
//! The computation is copied into the second loop, where nothing uses it, for as long as slices are being written. Like
//! all of a slice it is a guess, and costs at worst a miss.

use crate::analysis::{access::Access, address::Linear, induction, loops::Loop, loops::Loops};
use crate::ir::{Builder, Opcode, Unit, Value};
use crate::rewrite::checks::Layout;
use std::collections::{HashMap, HashSet};

/// A load of what an earlier stage has stored.
pub struct Handover<'a> {
    pub load: Value,
    /// The computed value that a slice uses in place of the load.
    pub value: Value,
    /// The loop that has both stages.
    pub batches: &'a Loop,
    /// Whether each iteration of its stage makes the load.
    is_certain: bool,
    /// The loads that `value` comes from, each with its original.
    loads: Vec<(Value, Value)>,
    /// The instructions that have been added for it, each after those that it uses.
    pub added: Vec<Value>,
}

/// The handovers of a nest.
#[derive(Default)]
pub struct Stages<'a> {
    pub handovers: Vec<Handover<'a>>,
}

/// Copies one computation of the `earlier` loop.
struct Copier<'a> {
    builder: Builder,
    earlier: &'a Loop,
    /// The number of the later loop's iteration.
    number: Value,
    handovers: &'a [Handover<'a>],
    copies: HashMap<Value, Value>,
}

impl<'a> Stages<'a> {
    /// Finds the handovers of `nest`, and gives each copy of a load the slot of its original.
    pub fn add(loops: &'a Loops, nest: &Loop, layout: &mut Layout) -> Self {
        let mut stages = Self::default();
        for load in nest.instructions().into_iter().filter(|load| load.is_load()) {
            let handover = stages.hand_over(loops, nest, load);
            handover.iter().flat_map(|it| &it.loads).for_each(|&(copy, original)| layout.add_copy(copy, original));
            stages.handovers.extend(handover);
        }
        stages
    }

    /// Whether a load is made again, for a later stage, by one of those that are `needed`.
    pub fn is_repeated(&self, load: Value, needed: impl Fn(Value) -> bool) -> bool {
        let mut loads = self.handovers.iter().filter(|handover| handover.is_certain).flat_map(|it| &it.loads);
        loads.any(|&(copy, original)| original == load && needed(copy))
    }

    /// Leaves the nest as it was.
    pub fn remove(self, layout: &mut Layout) {
        layout.forget_copies();
        self.handovers.into_iter().flat_map(|handover| handover.added).rev().for_each(Value::erase);
    }

    fn hand_over(&self, loops: &'a Loops, nest: &Loop, load: Value) -> Option<Handover<'a>> {
        let later = loops.innermost(load.block()?)?;
        let batches = later.parent.map(|id| loops.get(id)).filter(|batches| nest.contains(batches.header))?;
        let (earlier, store) = store_for(loops, batches, later, load)?;
        let (builder, unit, block) = (Builder::before(load), later.header.function().unit(), load.block()?);
        let before = block.instructions();
        let (counter, step) = later.header.phis().into_iter().find_map(|phi| {
            let step = induction::step(unit, later, phi).filter(|&step| step != 0);
            Some((phi, step?))
        })?;
        let [now, first] = [counter, counter.incoming_from(later.preheader?)?].map(|value| builder.to_i64(value));
        let gone = builder.binary(Opcode::LLVMSub, now, first);
        let number = builder.binary(Opcode::LLVMSDiv, gone, unit.i64(step.cast_unsigned()));
        let mut copier = Copier { builder, earlier, number, handovers: &self.handovers, copies: HashMap::new() };
        let value = copier.copy(store.operand(0));
        let added: Vec<_> = block.instructions().into_iter().filter(|one| !before.contains(one)).collect();
        let Some(value) = value else {
            added.into_iter().rev().for_each(Value::erase);
            return None;
        };
        let known: HashMap<_, _> = self.handovers.iter().flat_map(|handover| handover.loads.clone()).collect();
        let copied_loads = copier.copies.into_iter().filter(|(original, _)| original.is_load());
        let loads = copied_loads.map(|(original, copy)| (copy, *known.get(&original).unwrap_or(&original))).collect();
        Some(Handover { load, value, batches, is_certain: loops.runs_every_iteration(later, block), loads, added })
    }
}

/// The last store of an earlier stage that fills, in every iteration, the array that `load` reads in order.
fn store_for<'a>(loops: &'a Loops, batches: &Loop, later: &Loop, load: Value) -> Option<(&'a Loop, Value)> {
    let unit = later.header.function().unit();
    let read = Linear::of(unit, load.operand(0));
    let stride = induction::stride(unit, later, &read).filter(|&stride| stride > 0)?;
    let arrays = sources(unit, read.root?);
    let is_earlier = |stage: &&Loop| loops.cfg.position(stage.header) < loops.cfg.position(later.header);
    let stages = batches.children.iter().map(|&id| loops.get(id)).filter(is_earlier);
    let stores = stages.flat_map(|stage| stage.instructions().into_iter().map(move |store| (stage, store)));
    let fills = |&(stage, store): &(&Loop, Value)| {
        let written = Linear::of(unit, store.operand(1));
        let is_read = |source| arrays.iter().any(|&array| induction::are_alike(array, source));
        store.operand(0).ty() == load.ty()
            && induction::stride(unit, stage, &written) == Some(stride)
            && written.constant.wrapping_sub(read.constant) % stride == 0
            && store.block().is_some_and(|block| loops.runs_every_iteration(stage, block))
            && written.root.is_some_and(|root| sources(unit, root).into_iter().any(is_read))
    };
    let stores = stores.filter(|(_, store)| store.is_store()).filter(fills);
    stores.max_by_key(|(stage, _)| loops.cfg.position(stage.header))
}

/// The pointers that one is derived from, through phis.
pub fn sources(unit: Unit, pointer: Value) -> Vec<Value> {
    let (mut seen, mut pending, mut found) = (HashSet::new(), vec![pointer], Vec::new());
    while let Some(value) = pending.pop() {
        match Linear::of(unit, value).root.filter(|&root| seen.insert(root)) {
            Some(phi) if phi.is_phi() => pending.extend(phi.operands()),
            root => found.extend(root.filter(|root| !root.is_zero())),
        }
    }
    found
}

impl Copier<'_> {
    /// `None` if the value depends on a branch, or on more than the number of its iteration.
    fn copy(&mut self, value: Value) -> Option<Value> {
        let value = self.handovers.iter().find(|it| it.load == value).map_or(value, |handover| handover.value);
        if !self.earlier.defines(value) {
            return Some(value);
        }
        if let Some(&copy) = self.copies.get(&value) {
            return Some(copy);
        }
        let copy = if value.is_phi() {
            self.count(value)?
        } else {
            let is_pure = value.is_load() || Access::of(value).is_empty();
            let operands = value.operands().into_iter().map(|operand| self.copy(operand));
            let operands: Vec<_> = operands.collect::<Option<_>>().filter(|_| is_pure && !value.is_terminator())?;
            let copy = self.builder.copy_bare(value);
            operands.into_iter().enumerate().for_each(|(index, operand)| copy.set_operand(index, operand));
            copy
        };
        self.copies.insert(value, copy);
        Some(copy)
    }

    /// One of the earlier loop's counters, in that iteration.
    fn count(&self, phi: Value) -> Option<Value> {
        let (builder, unit) = (&self.builder, self.builder.unit());
        let (step, first) = (induction::step(unit, self.earlier, phi)?, phi.incoming_from(self.earlier.preheader?)?);
        let gone = builder.binary(Opcode::LLVMMul, self.number, unit.i64(step.cast_unsigned()));
        if phi.ty().is_pointer() {
            return Some(builder.offset(first, gone));
        }
        Some(builder.binary(Opcode::LLVMAdd, first, builder.resize(gone, phi.ty(), true)))
    }
}
