//! Finds loops whose iterations begin in the middle of their work.
//!
//! A flattening iterator first goes on with the list that it has, and only then gathers the next one's start. So the
//! loop's state depends on gathered values, though no gathered value depends on an earlier one. Its runahead slice takes each
//! iteration from the *turn*, where the next start is sought, round through the header and back to the turn.

use super::region::{Lag, Region};
use super::slice::Slice;
use crate::analysis::{access::Access, loops::Loops};
use crate::ir::{Block, Value};

/// `stuck` is all the state that depends on gathered values. `None` unless some of `sought` needs what lags.
pub fn find(loops: &Loops, region: &Region, stuck: &[Value], sought: &[Value]) -> Option<Lag> {
    let (covered, latch) = (region.covered, region.covered.latch()?);
    let slice_of = |value: Value, block: Block| {
        let mut slice = Slice::new(region, covered);
        slice.demand(value, block);
        slice
    };
    let (mut phis, mut blocks) = (Vec::new(), Vec::new());
    for phi in covered.header.phis().into_iter().filter(|phi| stuck.contains(phi)) {
        let next = slice_of(phi.incoming_from(latch)?, latch);
        if !stuck.iter().any(|&state| next.contains(state)) {
            phis.push(phi);
            let varies = |&value: &Value| !region.fixed.contains(value) && !covered.header.phis().contains(&value);
            blocks.extend(next.iter().filter(varies).filter_map(Value::block));
        }
    }
    let needs_one = |access: Access| {
        let slice = access.instruction.block().map(|block| slice_of(access.address(), block));
        slice.is_some_and(|slice| phis.iter().any(|&phi| slice.contains(phi)))
    };
    // An innermost loop may get a copy for its strips, which would not pass the turn.
    let is_needed = !covered.children.is_empty()
        && sought.iter().filter(|&&access| region.holds(access)).flat_map(|&access| Access::of(access)).any(needs_one);
    let joins = std::iter::successors(Some(covered.header), |&block| Some(region.join(block))).skip(1);
    let turns = joins.take_while(|&block| is_needed && block != covered.header).filter(|&turn| {
        loops.innermost(turn).is_some_and(|around| around.id == covered.id)
            && blocks.iter().all(|&block| loops.cfg.dominates(turn, block))
    });
    Some(Lag { turn: turns.last()?, phis })
}
