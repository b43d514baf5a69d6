//! Groups a nest's planned accesses into sections, and makes each obey the rules of its kind.
//!
//! Accesses whose addresses differ only by constants are a *record*. What cannot be served as planned becomes a tile,
//! which is right for any access, and keeps the reason. No choice made here can change a result: the rules in
//! [`Kind`] are about shapes, and the runtime checks addresses.

use super::advice::Advice;
use super::sections::{Member, Section, is_random, measure};
use super::write::fills;
use super::{gather, growth, list_ranking, shared};
use crate::analysis::effects::{Defines, Effect};
use crate::analysis::waiting::may_be_delayed;
use crate::analysis::{address::Linear, induction, loops::Loop, loops::Loops};
use crate::ir::{Function, Unit};
use farside_abi::{Kind, MAX_COLUMNS, MAX_WIDTH};
use farside_plan::scales::BRIEF_ITERATIONS;
use farside_plan::{Obstacle, Pattern};
use std::mem::discriminant;

/// The sections of a nest, in the order of their first accesses.
pub fn form(loops: &Loops, nest: &Loop, advice: &Advice, defines: Defines) -> Vec<Section> {
    let unit = nest.header.function().unit();
    let members = advice.planned_in(&nest.blocks).into_iter().map(|(access, planned)| Member {
        access,
        planned,
        form: Linear::of(unit, access.address()),
        offset: 0,
    });
    let same_purpose = |left: &Member, right: &Member| {
        (left.planned.object == right.planned.object || left.planned.pattern == Pattern::Growth)
            && discriminant(&left.planned.pattern) == discriminant(&right.planned.pattern)
            && is_random(left.planned.pattern) == is_random(right.planned.pattern)
    };
    let mut groups = partition(members.collect(), same_purpose);
    groups.iter_mut().for_each(|group| list_ranking::prefer_gather(loops, advice, group));
    let mut sections: Vec<_> = groups.into_iter().flat_map(|group| serve(unit, loops, nest, advice, group)).collect();
    let objects: Vec<_> = sections.iter().map(|section| section.members[0].planned.object).collect();
    for (section, object) in sections.iter_mut().zip(&objects) {
        let is_alone = objects.iter().filter(|&other| other == object).count() == 1 && section.kind != Kind::Growth;
        if let Some(local) = fills::recognise(loops, nest, advice, section, defines).filter(|_| is_alone) {
            *section =
                Section { fill: Some(local), ..Section::new(Kind::Combining, std::mem::take(&mut section.members)) };
        }
    }
    // For random accesses even a short batch is far better than faults.
    for section in sections.iter_mut().filter(|section| section.is_buffered() && !section.wants_runahead()) {
        let accesses = section.hottest().map_or(0, |member| member.planned.count);
        if let Some((count, obstacle)) = most_frequent_barrier(loops, nest, advice, defines, section.stores())
            && accesses / BRIEF_ITERATIONS < count
        {
            section.demote(obstacle);
        }
    }
    sections.extend(list_ranking::sections(loops, advice, &sections));
    sections.extend(shared::arguments(nest, advice, defines));
    sections
}

/// The call or atomic that most often disturbs a buffer, and about how often. Loads mostly survive an atomic, but any release
/// drains `stores`.
fn most_frequent_barrier(
    loops: &Loops,
    nest: &Loop,
    advice: &Advice,
    defines: Defines,
    stores: bool,
) -> Option<(u64, Obstacle)> {
    let barriers = nest.instructions().into_iter().filter_map(|instruction| match Effect::of(instruction, defines) {
        Effect::Opaque if instruction.is_call() => {
            let callee = instruction.callee().map(Function::name).unwrap_or_default();
            Some((advice.call_count(instruction), Obstacle::OpaqueCall { callee }))
        }
        Effect::Synchronises if stores && advice.call_count(instruction) > 0 => {
            Some((advice.call_count(instruction), Obstacle::Synchronises))
        }
        Effect::Acquires | Effect::Synchronises => {
            let block = instruction.block()?;
            let around = loops.innermost(block).filter(|around| loops.runs_every_iteration(around, block))?;
            Some((advice.runs(around).iterations, Obstacle::Synchronises))
        }
        _ => None,
    });
    barriers.max_by_key(|(count, _)| *count)
}

/// Splits into classes, each of whose members is `together` with its first.
fn partition(members: Vec<Member>, together: impl Fn(&Member, &Member) -> bool) -> Vec<Vec<Member>> {
    let mut classes: Vec<Vec<Member>> = Vec::new();
    for member in members {
        match classes.iter_mut().find(|class| together(&class[0], &member)) {
            Some(class) => class.push(member),
            None => classes.push(vec![member]),
        }
    }
    classes
}

/// The sections for accesses of one pattern to one object.
fn serve(unit: Unit, loops: &Loops, nest: &Loop, advice: &Advice, group: Vec<Member>) -> Vec<Section> {
    let pattern = group[0].planned.pattern;
    let records = |members| partition(members, Member::shares_record).into_iter();
    let tiles = |members: Vec<Member>, obstacle: Option<Obstacle>| -> Vec<Section> {
        let wanders = matches!(pattern, Pattern::Tile { range_share, .. } if range_share > 0.0) || is_random(pattern);
        if wanders {
            vec![Section::tile(members, obstacle)]
        } else {
            records(members).map(|record| Section::tile(record, obstacle.clone())).collect()
        }
    };
    if matches!(pattern, Pattern::Guard | Pattern::Tile { .. }) {
        return tiles(group, None);
    }
    if pattern == Pattern::Shared {
        return vec![Section::new(Kind::Shared, group)];
    }
    if pattern == Pattern::Growth {
        // The others get guards.
        let is_fit = |Member { access, .. }: &Member| {
            access.writes() && if access.is_narrow() { access.is_plain() } else { growth::is_copy(access.instruction) }
        };
        let fit: Vec<_> = group.iter().filter(|&member| is_fit(member)).cloned().collect();
        let has_store = fit.iter().any(|member| member.access.is_plain());
        return if has_store { vec![Section::new(Kind::Growth, fit)] } else { tiles(group, None) };
    }
    let only_reads = !group.iter().any(|member| member.access.writes());
    let unfitness = |member: &Member| unfitness(loops, nest, member, only_reads);
    let (fit, unfit): (Vec<_>, Vec<_>) = group.iter().cloned().partition(|member| unfitness(member).is_none());
    let mut sections = Vec::new();
    if let Some(obstacle) = unfit.first().and_then(unfitness) {
        // Buffers and mapped access cannot share an object that either of them writes.
        if fit.is_empty() || !only_reads {
            return tiles(group, Some(obstacle));
        }
        sections = tiles(unfit, Some(obstacle));
    }
    match pattern {
        Pattern::Stream { .. } => {
            let cursors = partition(fit, |left, right| {
                left.shares_record(right) || left.shares_element(right, nest) || left.shares_start(right, nest)
            });
            sections.extend(cursors.into_iter().map(|members| Section::new(Kind::Stream, members)));
        }
        Pattern::Fields { stride } => sections.extend(records(fit).map(|record| fields(unit, loops, record, stride))),
        Pattern::Gather { .. } if fit.iter().any(|member| member.access.writes()) => {
            sections.push(gather::for_updates(loops, records(fit).collect()))
        }
        Pattern::Gather { .. } => sections.extend(gather::for_loads(unit, loops, advice, records(fit).collect())),
        Pattern::Combining { .. } if records(fit.clone()).any(|record| has_holes(&record)) => {
            sections.extend(tiles(
                fit,
                Some(Obstacle::Unsupported { what: "a record that is written only in part".into() }),
            ));
        }
        Pattern::Combining { .. } => sections.push(Section::new(Kind::Combining, fit)),
        _ => sections.push(Section::new(Kind::Scatter, fit)),
    }
    sections
}

/// Why an access cannot go through the buffers that its pattern asks for, in a group that `only_reads` or not.
fn unfitness(loops: &Loops, nest: &Loop, member: &Member, only_reads: bool) -> Option<Obstacle> {
    let access = &member.access;
    let what = match member.planned.pattern {
        Pattern::Gather { .. } if gather::is_range(access) || only_reads && access.is_atomic_load() => return None,
        _ if access.instruction.is_call() => "a copy or comparison that is long, or of varying length",
        // The log keeps each element naturally aligned, and stores it whole.
        Pattern::Scatter
            if matches!(access.bytes(), Some(4 | 8)) && may_be_delayed(loops, nest, access.instruction) =>
        {
            return None;
        }
        _ if !access.is_plain() => return Some(Obstacle::Atomic),
        _ if !(1..=MAX_WIDTH as u64).contains(&access.bytes()?) => "a very wide access",
        Pattern::Stream { .. } if access.writes() => "a store to a stream",
        Pattern::Combining { .. } | Pattern::Scatter if access.reads() => "a load from a write-only section",
        _ => return None,
    };
    Some(Obstacle::Unsupported { what: what.into() })
}

/// Whether appending such records skips bytes, so that no store would follow on from the last.
fn has_holes(record: &[Member]) -> bool {
    let mut spans: Vec<_> = record.iter().map(|member| (member.start(), member.end())).collect();
    spans.sort_unstable();
    spans.dedup();
    let written = spans[spans.len() - 1].1.abs_diff(spans[0].0);
    let size = record[0].form.terms.iter().map(|(_, scale)| scale.unsigned_abs()).min().unwrap_or(0);
    spans.windows(2).any(|pair| pair[0].1 < pair[1].0) || written < size
}

fn fields(unit: Unit, loops: &Loops, mut record: Vec<Member>, planned_stride: u32) -> Section {
    let span = measure(&mut record);
    let block = record[0].access.instruction.block().expect("an instruction");
    let strides = loops.around(block).map(|around| induction::stride(unit, around, &record[0].form));
    let stride = strides.into_iter().find(|&stride| stride != Some(0)).flatten().unwrap_or(planned_stride.into());
    match (i32::try_from(stride), columns(&record)) {
        (Ok(stride), Some(columns)) if span <= stride.unsigned_abs() => {
            Section { stride, columns, ..Section::new(Kind::Fields, record) }
        }
        _ => Section::tile(record, Some(Obstacle::IrregularStride)),
    }
}

/// Joins fields that overlap, and neighbours that are only read. None if a store would cover only part of a column.
fn columns(record: &[Member]) -> Option<Vec<(u32, u32)>> {
    let span = |member: &Member| Some((member.offset, member.offset + u32::try_from(member.access.bytes()?).ok()?));
    let stored: Vec<_> = record.iter().filter(|member| member.access.writes()).map(span).collect::<Option<_>>()?;
    let is_stored_edge = |edge| stored.iter().any(|&(start, end)| start == edge || end == edge);
    let mut spans: Vec<_> = record.iter().map(span).collect::<Option<_>>()?;
    spans.sort_unstable();
    let mut joined: Vec<(u32, u32)> = Vec::new();
    for (start, end) in spans {
        match joined.last_mut() {
            Some(last) if start < last.1 || start == last.1 && !is_stored_edge(start) => last.1 = last.1.max(end),
            _ => joined.push((start, end)),
        }
    }
    let fits = joined.len() <= MAX_COLUMNS && joined.iter().all(|(start, end)| (end - start) as usize <= MAX_WIDTH);
    let legal = fits && stored.iter().all(|store| joined.contains(store));
    legal.then(|| joined.into_iter().map(|(start, end)| (start, end - start)).collect())
}
