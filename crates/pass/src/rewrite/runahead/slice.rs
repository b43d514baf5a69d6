//! The instructions and branches of a region that some values depend on.
//!
//! This is aggressive dead-code elimination, run from what the runahead slice looks for instead of from the program's effects.

use super::region::{Region, is_comparison};
use crate::analysis::loops::Loop;
use crate::ir::{Block, Opcode, Value};
use std::collections::HashSet;

/// A backward slice, within one loop of a region.
pub struct Slice<'a> {
    region: &'a Region<'a>,
    pub scope: &'a Loop,
    /// Instructions of the scope, the terminators of branches that matter included.
    live: HashSet<Value>,
    blocks: HashSet<Block>,
    /// Values from outside the scope that the slice uses.
    pub inputs: HashSet<Value>,
    pending: Vec<Value>,
}

impl<'a> Slice<'a> {
    /// An empty slice.
    pub fn new(region: &'a Region<'a>, scope: &'a Loop) -> Self {
        Self {
            region,
            scope,
            live: HashSet::new(),
            blocks: HashSet::new(),
            inputs: HashSet::new(),
            pending: Vec::new(),
        }
    }

    /// Whether the slice runs this instruction.
    pub fn contains(&self, instruction: Value) -> bool {
        self.live.contains(&instruction)
    }

    /// The instructions, in no order.
    pub fn iter(&self) -> impl Iterator<Item = Value> {
        self.live.iter().copied()
    }

    /// Adds what it takes to compute `value` on arriving at `block`.
    pub fn demand(&mut self, value: Value, block: Block) {
        self.pending.push(value);
        self.reach(block);
        while let Some(value) = self.pending.pop() {
            let value = self.region.resolve(value);
            if !self.scope.defines(value) {
                self.inputs.extend((value.is_instruction() || value.is_argument()).then_some(value));
            } else if self.region.is_known(value) && self.region.holds(value) && self.live.insert(value) {
                self.pending.extend(needs(self.region, value));
                if self.region.fixed.contains(value) {
                    continue;
                }
                self.reach(value.block().expect("an instruction"));
                if value.is_phi() {
                    self.region.incoming(value).into_iter().for_each(|(_, from)| self.follow_branch(from));
                }
            }
        }
    }

    fn reach(&mut self, block: Block) {
        if self.scope.contains(block) && self.blocks.insert(block) {
            self.region.deciders(block).iter().for_each(|&decider| self.follow_branch(decider));
        }
    }

    fn follow_branch(&mut self, block: Block) {
        if self.scope.contains(block) {
            self.pending.push(block.terminator());
        }
    }

    /// What one of this slice's loops must still do in an iteration that is given up: compute its own next state,
    /// decide whether it ends, and provide what is used after it.
    pub fn carried_by(&self, inner: &'a Loop) -> Slice<'a> {
        let mut state = Slice::new(self.region, inner);
        for value in self.iter() {
            let lags = self.region.lag.as_ref().is_some_and(|lag| lag.phis.contains(&value));
            let is_state = value.is_store() || value.is_phi() && value.block() == Some(inner.header) && !lags;
            if !inner.defines(value) {
                let used = needs(self.region, value).into_iter().map(|used| self.region.resolve(used));
                used.filter(|&used| inner.defines(used)).for_each(|used| state.demand(used, inner.header));
            } else if is_state {
                state.demand(value, inner.header);
            }
        }
        for &block in self.region.blocks.iter().filter(|&&block| inner.contains(block)) {
            if self.region.successors(block).iter().any(|&target| !inner.contains(target)) {
                state.demand(block.terminator(), block);
            }
        }
        state
    }
}

/// The values that the slice's version of an instruction is computed from.
fn needs(region: &Region, instruction: Value) -> Vec<Value> {
    let block = instruction.block().expect("an instruction");
    match (instruction.opcode(), region.fixed.cell(instruction)) {
        (Some(Opcode::LLVMPHI), _) => region.incoming(instruction).into_iter().map(|(value, _)| value).collect(),
        (Some(Opcode::LLVMLoad), Some(cell)) => [&[cell.base], region.fixed.stores_to(&cell)].concat(),
        (Some(Opcode::LLVMLoad), None) => {
            let swapped = region.swap_before(instruction).into_iter().flat_map(|swap| swap.operands().split_off(1));
            swapped.chain([instruction.operand(0)]).collect()
        }
        (Some(Opcode::LLVMStore | Opcode::LLVMAtomicRMW), _) => vec![instruction.operand(0)],
        (Some(Opcode::LLVMAtomicCmpXchg), _) => instruction.operands()[..2].to_vec(),
        _ if instruction.is_terminator() => {
            instruction.condition().filter(|_| region.successors(block).len() > 1).into_iter().collect()
        }
        _ if is_comparison(instruction) => Vec::new(),
        _ => instruction.operands(),
    }
}
