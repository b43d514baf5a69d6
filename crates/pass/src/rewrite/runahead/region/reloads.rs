//! Finds what an inner loop only loads again.
//!
//! In `for (i = 0; i < lists[u].size(); i++) counts[lists[u][i]]++`, a compiler reloads the list's two ends after each store, and
//! may carry them round in phis. The inner loop's state then seems to depend on all that the loop gathers, so a slice could not
//! go on to the next element while one is waiting. The slice takes each such value to be the one from before the loop.

use super::Region;
use super::fixed::place;
use crate::analysis::{address::DEPTH_LIMIT, induction::is_expression, loops::Loops};
use crate::ir::Value;
use std::collections::{HashMap, HashSet};

impl Region<'_> {
    pub(super) fn alias_reloads(&mut self, loops: &Loops) {
        let instructions = self.instructions();
        // Plain accesses, by their offsets from their pointers.
        let mut fields = HashMap::<_, Vec<_>>::new();
        for (&access, cell) in instructions.iter().filter_map(|one| Some((one, place(*one)?))) {
            fields.entry(cell.offset).or_default().push((access, cell.base));
        }
        let mut firsts = HashSet::new();
        for &load in instructions.iter().filter(|one| one.is_load()) {
            let inner = load.block().and_then(|block| loops.innermost(block));
            let Some((inner, cell)) = inner.filter(|inner| inner.id != self.covered.id).zip(place(load)) else {
                continue;
            };
            let others = fields[&cell.offset].iter().filter(|(_, base)| self.are_same(*base, cell.base, DEPTH_LIMIT));
            let others: Vec<_> = others.map(|&(other, _)| other).collect();
            let comes_before = |other: &&Value| {
                other.ty() == load.ty()
                    && other.block().is_some_and(|at| !inner.contains(at) && loops.cfg.dominates(at, inner.header))
            };
            if let Some(&first) = others.iter().find(comes_before)
                && others.iter().all(|other| other.is_load())
                && self.resolve(load) == load
                && !self.fixed.contains(load)
            {
                firsts.insert(self.resolve(first));
                self.aliases.insert(load, first);
            }
        }
        for &phi in instructions.iter().filter(|one| one.is_phi() && !firsts.is_empty()) {
            let source = self.only_source(phi).filter(|source| firsts.contains(source));
            self.aliases.extend(source.map(|source| (phi, source)));
        }
    }

    /// Whether two values are one computation, of the same loads.
    fn are_same(&self, left: Value, right: Value, depth: u32) -> bool {
        let (left, right) = (self.resolve(left), self.resolve(right));
        let shape = |value: Value| (value.opcode(), value.ty(), value.operand_count());
        left == right
            || depth > 0
                && is_expression(left)
                && !left.is_load()
                && shape(left) == shape(right)
                && left.operands().into_iter().zip(right.operands()).all(|(a, b)| self.are_same(a, b, depth - 1))
    }

    /// The one value that reaches a phi within an iteration, through whatever other phis.
    fn only_source(&self, phi: Value) -> Option<Value> {
        let (mut seen, mut pending, mut source) = (HashSet::new(), vec![phi], None);
        while let Some(value) = pending.pop().map(|value| self.resolve(value)) {
            if !seen.insert(value) {
            } else if value.is_phi() && self.holds(value) && value.block() != Some(self.covered.header) {
                pending.extend(self.incoming(value).into_iter().map(|(value, _)| value));
            } else if source.replace(value).is_some() {
                return None;
            }
        }
        source
    }
}
