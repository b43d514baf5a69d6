//! Chooses the lines that gathers fetch.
//!
//! A line that is exactly a record's fields moves the fewest bytes. But each new line that an iteration depends on
//! costs its runahead slice a round, so loads that stay near one another share aligned lines instead.

use super::advice::Advice;
use super::list_ranking;
use super::sections::{Member, Section, measure};
use crate::analysis::{access::Access, address::Linear, induction, loops::Loop, loops::Loops};
use crate::ir::{Opcode, Unit, Value};
use farside_abi::{Kind, MAX_WIDTH};
use farside_plan::Pattern;
use farside_plan::scales::SMALL_RECORD_BYTES;
use std::ops::Range;

/// Since each record has a fixed cost, a list is best covered by two or three records.
const USUAL_LINE_BYTES: u64 = SMALL_RECORD_BYTES as u64;
/// A shorter loop is a probe of a hash table, and a longer one no search.
const SEARCH_TRIPS: Range<u64> = 6..list_ranking::MIN_TRIPS;

/// The sections for the records of one object, which the nest only reads.
pub fn for_loads(unit: Unit, loops: &Loops, advice: &Advice, records: Vec<Vec<Member>>) -> Vec<Section> {
    let is_run =
        |record: &Vec<Member>| record.iter().any(|member| is_range(&member.access)) || is_scan(unit, loops, record);
    let (scans, others): (Vec<_>, Vec<_>) = records.into_iter().partition(is_run);
    let count = |records: &[Vec<Member>]| records.iter().flatten().map(|member| member.planned.count).sum::<u64>();
    // Lists that are mostly scanned are in the scans' lines anyway, for whoever else looks at them.
    if count(&scans) / 4 > count(&others) {
        return vec![aligned([scans, others].concat().concat())];
    }
    // The first steps of all searches meet in a few records, which an index keeps; and the last ones share a line.
    if others.iter().any(|record| is_search(unit, loops, advice, record)) {
        let section = aligned([scans, others].concat().concat());
        return vec![Section { line_bytes: section.line_bytes.max(SMALL_RECORD_BYTES), ..section }];
    }
    let (mut nodes, mut lookups): (Vec<_>, Vec<_>) = others.into_iter().partition(|record| is_node(loops, record));
    let is_walked = nodes.iter().any(|record| is_walk(loops, advice, record));
    if nodes.len() == 1 && !is_walked {
        lookups.append(&mut nodes);
    }
    let mut sections: Vec<_> = lookups.into_iter().flat_map(record_gathers).collect();
    sections.extend((!nodes.is_empty()).then(|| node_gather(nodes.concat())));
    sections.extend((!scans.is_empty()).then(|| aligned(scans.concat())));
    sections
}

/// The one section for all records of an object that the nest also stores to.
pub fn for_updates(loops: &Loops, mut records: Vec<Vec<Member>>) -> Section {
    if records.iter().filter(|record| is_pointed_at(loops, record)).count() > 1 {
        return node_gather(records.concat());
    }
    records.iter_mut().for_each(|record| narrow_to_fields(record));
    aligned(records.concat())
}

/// The plan asks for an array's whole element, as it cannot tell which accesses go together. But each byte of a line is fetched, marked
/// and sent to two lenders, so the line need only hold the fields that are used.
fn narrow_to_fields(record: &mut [Member]) {
    let Some(element_bytes) = record[0].form.terms.iter().map(|(_, scale)| scale.unsigned_abs()).min() else { return };
    let first = record.iter().map(Member::start).min().unwrap_or(0);
    let last = record.iter().map(|member| member.end() - 1).max().unwrap_or(0);
    // Unless the elements are aligned like the line, the fields lie elsewhere in each.
    let needed = 1_u64.checked_shl(u64::BITS - (first ^ last).leading_zeros());
    let Some(needed) = needed.filter(|&bytes| element_bytes.is_multiple_of(bytes)) else { return };
    for member in record {
        // A longer line is for the elements after this one, as in a probe.
        if let Pattern::Gather { line_bytes, .. } = &mut member.planned.pattern
            && u64::from(*line_bytes) <= element_bytes.next_power_of_two()
        {
            *line_bytes = u32::try_from(needed).map_or(*line_bytes, |needed| needed.min(*line_bytes));
        }
    }
}

/// Whether a call reads these bytes, and would do as well with a copy of them.
pub fn is_range(access: &Access) -> bool {
    let call = access.instruction;
    let is_volatile = || call.arguments().get(3).is_some_and(|volatile| !volatile.is_zero());
    call.is_call() && !access.writes() && !is_volatile() && !call.is_must_tail()
}

/// Whether a loop goes on from each random address to the records after it, as along a short list.
fn is_scan(unit: Unit, loops: &Loops, record: &[Member]) -> bool {
    let block = record[0].access.instruction.block().expect("an instruction");
    let is_constant =
        loops.innermost(block).is_none_or(|around| induction::stride(unit, around, &record[0].form) == Some(0));
    let span =
        record.iter().map(Member::end).max().unwrap_or(0).abs_diff(record.iter().map(Member::start).min().unwrap_or(0));
    let runs_on = |member: &Member| matches!(member.planned.pattern, Pattern::Gather { line_bytes, .. } if u64::from(line_bytes) >= 4 * span);
    // Rows that an index picks may lie close together, and yet the next is no step away.
    let is_picked = loops.innermost(block).is_some_and(|around| is_picked(around, &record[0].form));
    !is_constant && !is_picked && record.iter().any(runs_on)
}

/// Whether a loop jumps from record to record many times, in a way that each one decides.
fn is_search(unit: Unit, loops: &Loops, advice: &Advice, record: &[Member]) -> bool {
    let Member { form, access, .. } = &record[0];
    access.instruction.block().and_then(|block| loops.innermost(block)).is_some_and(|around| {
        SEARCH_TRIPS.contains(&advice.runs(around).trip_count())
            && around.parent.is_some()
            && induction::stride(unit, around, form).is_none()
            && !is_picked(around, form)
    })
}

/// Whether an index comes straight from another array.
fn is_picked(around: &Loop, form: &Linear) -> bool {
    form.terms.iter().any(|&(term, _)| term.is_load() && !induction::is_invariant(around, term))
}

/// Whether a record is small, and the loop has found a pointer to it.
fn is_node(loops: &Loops, record: &[Member]) -> bool {
    is_pointed_at(loops, record) && record.iter().all(|member| member.end() <= i64::from(SMALL_RECORD_BYTES))
}

/// Whether a record is at the start of whatever a pointer that the loop has found points to.
fn is_pointed_at(loops: &Loops, record: &[Member]) -> bool {
    let Member { form, access, .. } = &record[0];
    let is_found = |root| {
        let mut around = access.instruction.block().into_iter().flat_map(|block| loops.around(block));
        around.any(|around| !induction::is_invariant(around, root))
    };
    let picks_field = |&(term, _): &(Value, i64)| {
        term.opcode() == Some(Opcode::LLVMSelect) && term.operands()[1..].iter().all(|arm| arm.as_int().is_some())
    };
    form.root.is_some_and(is_found)
        && form.terms.iter().all(picks_field)
        && record.iter().all(|member| member.start() >= 0)
}

/// Whether a long loop goes from each of these records to one that it points to.
fn is_walk(loops: &Loops, advice: &Advice, record: &[Member]) -> bool {
    let Member { form, access, .. } = &record[0];
    access.instruction.block().and_then(|block| loops.innermost(block)).is_some_and(|around| {
        let next = form
            .root
            .filter(|root| root.is_phi())
            .zip(around.latch())
            .and_then(|(node, latch)| node.incoming_from(latch));
        advice.runs(around).trip_count() >= list_ranking::MIN_TRIPS && next.is_some_and(Value::is_load)
    })
}

/// A walk reads a node's link, key and value at different places in its code. One line for all saves a round for each.
fn node_gather(members: Vec<Member>) -> Section {
    let end = members.iter().map(Member::end).max().and_then(|end| u32::try_from(end).ok()).unwrap_or(1);
    let section = aligned(members);
    Section { line_bytes: section.line_bytes.max(end.min(SMALL_RECORD_BYTES).next_power_of_two()), ..section }
}

/// One gather for each cluster of a record's fields.
fn record_gathers(mut record: Vec<Member>) -> Vec<Section> {
    record.sort_by_key(Member::start);
    let mut clusters: Vec<Vec<Member>> = Vec::new();
    for member in record {
        let is_near = |cluster: &&mut Vec<Member>| {
            member.end().abs_diff(cluster[0].start()) <= MAX_WIDTH as u64
                && cluster
                    .iter()
                    .any(|other| member.start() <= other.end().saturating_add(i64::from(SMALL_RECORD_BYTES)))
        };
        match clusters.last_mut().filter(is_near) {
            Some(cluster) => cluster.push(member),
            None => clusters.push(vec![member]),
        }
    }
    let gather = |mut cluster: Vec<Member>| {
        let line_bytes = measure(&mut cluster);
        Section { line_bytes, columns: vec![(0, line_bytes)], ..Section::new(Kind::Gather, cluster) }
    };
    clusters.into_iter().map(gather).collect()
}

/// With aligned lines, neighbouring addresses share a line, and a load finds the byte that a store has changed.
fn aligned(members: Vec<Member>) -> Section {
    let line = |member: &Member| {
        let planned = if let Pattern::Gather { line_bytes, .. } = member.planned.pattern { line_bytes } else { 1 };
        if member.access.instruction.is_call() {
            return u64::from(planned).clamp(USUAL_LINE_BYTES / 2, USUAL_LINE_BYTES);
        }
        let width = member.access.bytes().unwrap_or(1).next_power_of_two();
        // An access that straddles two lines takes the slow path, so one that may be misaligned needs a longer line.
        let room = if u64::from(member.access.instruction.alignment()) < width {
            (4 * width).min(USUAL_LINE_BYTES).max(2 * width)
        } else {
            width
        };
        room.max(u64::from(planned / 2).clamp(u64::from(planned).min(USUAL_LINE_BYTES), 2 * USUAL_LINE_BYTES))
            .min(MAX_WIDTH as u64)
    };
    let line_bytes = members.iter().map(line).max().and_then(|bytes| u32::try_from(bytes).ok()).unwrap_or(1);
    Section { line_bytes, aligned: true, ..Section::new(Kind::Gather, members) }
}
