//! Puts what the rewrites did in the terms of `farside explain`.

use super::advice::{Advice, PlannedAccess};
use super::sections::{Member, Section};
use crate::analysis::{access::Access, loops::Loop, numbering::location};
use crate::ir::{Block, Function};
use farside_abi::Kind;
use farside_plan::{FunctionId, FunctionPlan, Location, Obstacle, Outcome, Remark, SectionKind, SectionRemark};

/// Where the user would look for a nest. A loop's own branches often come from an iterator's library, and then its
/// hottest access says more.
pub fn place(nest: &Loop, advice: &Advice) -> Location {
    let branches = nest.latches.iter().chain(&nest.preheader).map(|block| block.terminator());
    let mut planned = advice.planned_in(&nest.blocks);
    planned.sort_by_key(|(_, planned)| std::cmp::Reverse(planned.count));
    let candidates: Vec<_> =
        branches.chain(planned.iter().map(|(access, _)| access.instruction)).map(location).collect();
    let users = candidates.iter().find(|candidate| candidate.users_lines().next().is_some());
    users.or(candidates.iter().find(|candidate| !candidate.0.is_empty())).cloned().unwrap_or_default()
}

/// The first line of a function's own code.
pub fn start(function: Function) -> Location {
    let mut places = function.blocks().into_iter().flat_map(Block::instructions).map(location);
    let first = places.find_map(|place| place.0.last().filter(|outermost| outermost.line != 0).cloned());
    Location(first.into_iter().collect())
}

/// The remark for a recursive function that is left as it was, as it can have no plain copy.
pub fn kept_small(function: Function, plan: &FunctionPlan) -> Remark {
    let what = String::from(match crate::frames::frozen::is_frozen(function) {
        true => "`errno` or a thread-local variable, in a function that is built without optimisation",
        false => "a computed jump, labelled assembly or variable arguments, in a function that recurses",
    });
    Remark {
        function: FunctionId::new(&function.name()),
        nest: None,
        location: start(function),
        outcome: Outcome::LeftAlone {
            accesses: plan.accesses.keys().copied().collect(),
            obstacle: Obstacle::Unsupported { what },
        },
    }
}

/// The remark for a function's planned accesses that no nest holds, if there are any.
pub fn outside_loops(function: Function, planned: &[(Access, PlannedAccess)]) -> Option<Remark> {
    let (hottest, _) = planned.iter().max_by_key(|(_, planned)| planned.count)?;
    let accesses = planned.iter().map(|(_, planned)| planned.ordinal).collect();
    Some(Remark {
        function: FunctionId::new(&function.name()),
        nest: None,
        location: location(hottest.instruction),
        outcome: Outcome::LeftAlone { accesses, obstacle: Obstacle::NoLoop },
    })
}

/// The remark for a section that serves planned accesses.
pub fn section(section: &Section) -> Option<SectionRemark> {
    let kind = match section.kind {
        Kind::Guard | Kind::ListRanking => return None,
        Kind::Tile => SectionKind::Tile,
        Kind::Stream => SectionKind::Stream,
        Kind::Fields => SectionKind::Fields,
        Kind::Combining | Kind::Partition => SectionKind::Combining,
        Kind::Growth => SectionKind::Growth,
        Kind::Gather => SectionKind::Gather,
        Kind::Scatter => SectionKind::Scatter,
        Kind::Shared if section.holds_arguments => return None,
        Kind::Shared => SectionKind::Shared,
    };
    let accesses = section.members.iter().map(|member| member.planned.ordinal).collect();
    let is_unpredicted = |member: &&Member| member.access.reads() && section.unpredicted.contains(&member.access);
    let unpredicted = section.members.iter().filter(is_unpredicted).map(|member| member.planned.ordinal).collect();
    Some(SectionRemark {
        kind,
        accesses,
        unpredicted,
        fields: section.columns.clone(),
        obstacle: section.obstacle.clone(),
    })
}
