//! Finds the loops that walk along a long linked list.
//!
//! A runahead slice cannot wait for each link in turn. So each such loop gets a section through which the runtime tells its slice
//! the link's value at once. The real loop never uses that section, and loads its links as it was planned to.

use super::advice::Advice;
use super::sections::{Member, Section, is_random};
use crate::analysis::{access::Access, address::split_offset, loops::Loops};
use crate::ir::Block;
use farside_abi::Kind;
use farside_plan::Pattern;
use farside_plan::scales::TINY_SHARE;

/// Shorter lists are walked side by side, by the slice of a loop around them.
pub const MIN_TRIPS: u64 = 48;
/// Shorter ones may go to the general tier too, if that is quicker. They are mostly those of many small hash tables.
const MIN_NEEDY_TRIPS: u64 = 1024;

/// Has a group of accesses gathered, if it was planned as a wide tile and only reads a long list. Most of such a list's
/// nodes are in the order of their allocation, but each of the others would be a fault.
pub fn prefer_gather(loops: &Loops, advice: &Advice, group: &mut [Member]) {
    let is_wide = |member: &Member| matches!(member.planned.pattern, Pattern::Tile { range_share, .. } if range_share > TINY_SHARE);
    if group.iter().any(|member| is_wide(member) && offset(loops, advice, &member.access).is_some())
        && group.iter().all(|member| !member.access.writes())
    {
        group.iter_mut().for_each(|member| member.planned.pattern = Pattern::Gather { writes: false, line_bytes: 1 });
    }
}

/// A section for each link that one of `sections` fetches in rounds.
pub fn sections(loops: &Loops, advice: &Advice, sections: &[Section]) -> Vec<Section> {
    let fetched = sections.iter().filter(|section| matches!(section.kind, Kind::Gather | Kind::Shared));
    let ranked_list = |Member { access, .. }: &Member| {
        let (link, stride) = (Some(access.instruction), offset(loops, advice, access)?);
        Some(Section { link, stride, ..Section::new(Kind::ListRanking, Vec::new()) })
    };
    fetched.flat_map(|section| &section.members).filter_map(ranked_list).collect()
}

/// Whether any of these blocks walks a long list whose nodes lie at random.
pub fn is_needed(loops: &Loops, advice: &Advice, blocks: &[Block]) -> bool {
    let is_long = |access: &Access| {
        let around = access.instruction.block().and_then(|block| loops.innermost(block));
        offset(loops, advice, access)
            .and(around)
            .is_some_and(|around| advice.runs(around).trip_count() >= MIN_NEEDY_TRIPS)
    };
    advice.planned_in(blocks).iter().any(|(access, planned)| is_random(planned.pattern) && is_long(access))
}

/// If an access takes a long loop from one node to the next, where in the node it is.
pub fn offset(loops: &Loops, advice: &Advice, access: &Access) -> Option<i32> {
    let load = Some(access.instruction).filter(|load| load.is_load() && load.ty().is_pointer() && access.is_plain())?;
    let around = loops.innermost(load.block()?).filter(|around| advice.runs(around).trip_count() >= MIN_TRIPS)?;
    let (node, offset) = split_offset(around.header.function().unit(), access.address());
    let is_node = around.header.phis().contains(&node) && node.incoming_from(around.latch()?) == Some(load);
    is_node.then_some(offset)?.try_into().ok()
}
