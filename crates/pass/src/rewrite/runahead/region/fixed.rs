//! What a runahead slice takes to be the same in every iteration, and the variables that a loop keeps in memory.
//!
//! A compiler that cannot rule out aliasing reloads a vector's base again and again, and may carry it round the loop
//! in phis, so that it seems to depend on all that the loop does. The slice loads it once. A fixed address that the
//! loop does store to, such as an iterator's position, is a *cell*, of which the slice keeps a copy of its own.

use super::Region;
use crate::analysis::{access::Access, address::split_offset, cfg::Cfg, induction::are_alike, loops::Loop};
use crate::ir::{Opcode, Type, Value};
use std::collections::{HashMap, HashSet};

/// A place in memory whose address is the same in every iteration.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Cell {
    pub base: Value,
    pub offset: i64,
    pub ty: Type,
}

/// The fixed values and the cells of a region.
#[derive(Default)]
pub struct Fixed {
    /// Instructions of the loop, each after those that it uses.
    pub values: Vec<Value>,
    /// Reloads, and phis of reloads, with the value that each stands for.
    pub aliases: HashMap<Value, Value>,
    members: HashSet<Value>,
    cells: HashMap<Value, Cell>,
    stores: HashMap<Cell, Vec<Value>>,
}

impl Fixed {
    /// A load that `is_gathered` is never fixed, for it may take a round to arrive.
    pub fn find(cfg: &Cfg, region: &Region, is_gathered: impl Fn(Value) -> bool) -> Self {
        let mut fixed = Self::default();
        let mut instructions = region.instructions();
        let stored: Vec<_> =
            instructions.iter().filter(|one| one.is_store()).filter_map(|&store| place(store)).collect();
        let is_stored =
            |cell: Cell| stored.iter().any(|other| other.offset == cell.offset && are_alike(other.base, cell.base));
        instructions.retain(|&one| region.resolve(one) == one && region.is_known(one) && !is_gathered(one));
        let mut first_loads = HashMap::new();
        loop {
            let before = (fixed.values.len(), fixed.aliases.len());
            for &value in instructions.iter().filter(|value| !value.ty().is_void()) {
                if fixed.members.contains(&value) || fixed.aliases.contains_key(&value) {
                    continue;
                }
                let stands_for = match value.opcode() {
                    Some(Opcode::LLVMPHI) => fixed.reloaded_by(region, value),
                    Some(Opcode::LLVMLoad) if place(value).is_some_and(|cell| !is_stored(cell)) => {
                        let address_is_ready = fixed.is_ready(region, value.operand(0));
                        fixed
                            .cell_of(region, value)
                            .filter(|_| address_is_ready)
                            .map(|cell| *first_loads.entry(cell).or_insert(value))
                    }
                    Some(Opcode::LLVMLoad | Opcode::LLVMAtomicRMW | Opcode::LLVMAtomicCmpXchg) => None,
                    _ => value.operands().into_iter().all(|operand| fixed.is_ready(region, operand)).then_some(value),
                };
                match stands_for {
                    Some(other) if other != value => _ = fixed.aliases.insert(value, other),
                    Some(_) => {
                        fixed.values.push(value);
                        fixed.members.insert(value);
                    }
                    None => {}
                }
            }
            if (fixed.values.len(), fixed.aliases.len()) == before {
                break;
            }
        }
        fixed.find_cells(region, &instructions);
        fixed.forward_stores(cfg, &instructions);
        fixed
    }

    /// Whether an instruction of the loop is computed once, before the first iteration.
    pub fn contains(&self, value: Value) -> bool {
        self.members.contains(&value)
    }

    /// The cell that a load or a store uses.
    pub fn cell(&self, instruction: Value) -> Option<Cell> {
        self.cells.get(&instruction).copied()
    }

    /// The stores to a cell whose values the slice can compute.
    pub fn stores_to(&self, cell: &Cell) -> &[Value] {
        self.stores.get(cell).map_or(&[], Vec::as_slice)
    }

    fn find_cells(&mut self, region: &Region, instructions: &[Value]) {
        for &instruction in instructions {
            let is_variable = !self.contains(instruction) && !self.aliases.contains_key(&instruction);
            let Some(cell) = self.cell_of(region, instruction).filter(|_| is_variable) else { continue };
            self.cells.insert(instruction, cell);
            if instruction.is_store() && region.is_known(instruction.operand(0)) {
                self.stores.entry(cell).or_default().push(instruction);
            }
        }
    }

    /// A load that always comes after its cell's only store has that store's value.
    fn forward_stores(&mut self, cfg: &Cfg, instructions: &[Value]) {
        for (place, &load) in instructions.iter().enumerate().filter(|(_, load)| load.is_load()) {
            let Some(&[store]) = self.cell(load).map(|cell| self.stores_to(&cell)) else { continue };
            let dominates = store.block().zip(load.block()).is_some_and(|(first, then)| cfg.dominates(first, then));
            if dominates && instructions[..place].contains(&store) {
                self.aliases.insert(load, store.operand(0));
                self.cells.remove(&load);
            }
        }
    }

    fn resolve(&self, region: &Region, value: Value) -> Value {
        let value = region.resolve(value);
        self.aliases.get(&value).copied().unwrap_or(value)
    }

    fn is_ready(&self, region: &Region, value: Value) -> bool {
        let value = self.resolve(region, value);
        !region.covered.defines(value) || self.contains(value)
    }

    fn cell_of(&self, region: &Region, instruction: Value) -> Option<Cell> {
        let cell = place(instruction).filter(|cell| self.is_ready(region, cell.base))?;
        Some(Cell { base: self.resolve(region, cell.base), ..cell })
    }

    /// The fixed load that a phi always has the value of, through whatever other phis.
    fn reloaded_by(&self, region: &Region, phi: Value) -> Option<Value> {
        let (mut seen, mut pending, mut sources) = (HashSet::new(), vec![phi], Vec::new());
        while let Some(value) = pending.pop().map(|value| self.resolve(region, value)) {
            if !seen.insert(value) {
            } else if value.is_phi() && region.holds(value) {
                pending.extend(region.incoming(value).into_iter().map(|(value, _)| value));
            } else if self.is_ready(region, value) {
                sources.push(value);
            } else {
                return None;
            }
        }
        let load = *sources.iter().find(|source| source.is_load() && self.contains(**source))?;
        sources.iter().all(|&source| are_alike(source, load)).then_some(load)
    }
}

/// The loads of fields that the iteration has just given to a new block, each with that value. A compiler loads a node's key
/// again after any call.
pub fn fresh_fields(cfg: &Cfg, covered: &Loop) -> Vec<(Value, Value)> {
    let instructions = covered.instructions();
    let field = |access: Value| place(access).filter(|cell| covered.defines(cell.base) && cell.base.is_call());
    let stores: Vec<_> =
        instructions.iter().filter(|one| one.is_store()).filter_map(|&one| Some((one, field(one)?))).collect();
    let stored = |(position, &load): (usize, &Value)| {
        let cell = field(load).filter(|_| load.is_load())?;
        let mut own = stores.iter().filter(|(_, other)| *other == cell);
        let &(store, _) = own.next().filter(|_| own.next().is_none())?;
        let is_first = instructions[..position].contains(&store) && cfg.dominates(store.block()?, load.block()?);
        is_first.then(|| (load, store.operand(0)))
    };
    instructions.iter().enumerate().filter_map(stored).collect()
}

/// Where a plain load or store goes.
pub(super) fn place(instruction: Value) -> Option<Cell> {
    let access = Access::of(instruction).pop().filter(Access::is_plain)?;
    let (base, offset) = split_offset(instruction.block()?.function().unit(), access.address());
    let ty = if instruction.is_store() { instruction.operand(0).ty() } else { instruction.ty() };
    Some(Cell { base, offset, ty })
}
