//! Finds the loops that are one long chain of dependent loads, so that the user can be told.
//!
//! When each address comes from the last load, there is nothing to run ahead to. Short chains are followed side by side,
//! and a linked list is served by [`list_ranking`]. Any other costs a round trip for each load.

use super::advice::{Advice, PlannedAccess};
use super::list_ranking;
use super::sections::is_random;
use crate::analysis::{access::Access, loops::Loop, loops::Loops, numbering::location};
use crate::ir::Function;
use farside_plan::scales::BATCH_ITERATIONS;
use farside_plan::{FunctionId, Obstacle, Outcome, Remark};
use std::collections::HashSet;

/// A remark for each such load of a function.
pub fn remarks(function: Function, loops: &Loops, advice: &Advice) -> Vec<Remark> {
    let remark = |(access, planned): (Access, PlannedAccess)| {
        let around = loops.innermost(access.instruction.block()?)?;
        let runs = advice.runs(around);
        let is_chain = is_random(planned.pattern)
            && runs.trip_count() >= BATCH_ITERATIONS
            && 2 * planned.count > runs.iterations
            && feeds_itself(&access, around)
            && list_ranking::offset(loops, advice, &access).is_none();
        is_chain.then(|| Remark {
            function: FunctionId::new(&function.name()),
            nest: advice.loop_ordinal(around),
            location: location(access.instruction),
            outcome: Outcome::LeftAlone { accesses: vec![planned.ordinal], obstacle: Obstacle::Chain },
        })
    };
    advice.planned_in(loops.cfg.blocks()).into_iter().filter_map(remark).collect()
}

fn feeds_itself(access: &Access, around: &Loop) -> bool {
    let (mut seen, mut pending) = (HashSet::new(), vec![access.address()]);
    while let Some(value) = pending.pop() {
        if around.defines(value) && seen.insert(value) {
            pending.extend(value.operands());
        }
    }
    seen.contains(&access.instruction)
}
