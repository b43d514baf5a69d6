//! Rewrites the loop nests that a plan names.
//!
//! For each nest: [`grouping`] forms its [`sections`], [`checks`] decides what is checked, [`runahead`] builds the code that
//! runs ahead of it, and [`protocol`] versions it and inserts the calls. Then [`strip`] takes the
//! checks out of its innermost loops, [`polls`] count iterations, and [`shared`] sends accesses through sectors.
//! Beside all that, [`general`] gives hot loops a version that needs no plan.
//!
//! **Invariant:** a plan decides only speed. So does every analysis, apart from
//! [`Effect`](crate::analysis::effects::Effect) and the functions that call themselves exact.
//!
//! Every rewrite keeps to these rules:
//!
//! - Whatever leads to a block, an edge or its address, still leads to that block's first instruction. Code that holds a
//!   computed jump is never copied.
//! - A pointer that the plan takes for far may be local. So an access moves only past what cannot touch its bytes,
//!   wherever they are.

mod advice;
mod chains;
mod checks;
mod chunks;
mod copies;
mod descriptor;
mod fast_paths;
mod gather;
mod general;
mod grouping;
mod growth;
mod handover;
mod list_ranking;
mod nests;
mod net;
mod picked;
mod polls;
mod protocol;
mod remarks;
mod runahead;
mod sections;
mod shared;
mod standalone;
mod strip;
mod texts;
mod version;
mod write;

pub use growth::is_copy as is_plain_copy;
pub use net::{Spoilt, rewrite};
pub use standalone::fit_for_library;

use crate::analysis::effects::Defines;
use crate::analysis::{known::Known, loops::Loop, loops::Loops, numbering::Numbering};
use crate::frames::{self, plain};
use crate::ir::{Block, Builder, Function, Unit};
use advice::Advice;
use checks::Layout;
use farside_abi::Switching;
use farside_plan::{FunctionId, FunctionPlan, Obstacle, Outcome, Remark, SiteId};
use general::Twins;
use polls::Polls;
use protocol::Frame;
use std::collections::{BTreeMap, HashMap};
use version::General;

/// A program that handles faults buffers nothing, but the runtime excuses the handler of Rust's standard library.
fn announce_start_of_rust(unit: Unit) {
    let starts = unit.functions().into_iter().filter(|one| Known::named(&one.name()) == Some(Known::StartRust));
    for start in starts.flat_map(|start| start.as_value().users()) {
        if Known::called_by(start) == Some(Known::StartRust) {
            Builder::before(start).call(unit.declare("farside_rust_starts", unit.void().function(&[])), &[]);
        }
    }
}

fn rewrite_function(
    function: Function,
    plan: &FunctionPlan,
    scanned: &BTreeMap<SiteId, u32>,
    twins: &Twins,
    defines: Defines,
) -> Vec<Remark> {
    let numbering = Numbering::new(function);
    let mut advice = Advice::new(plan, scanned, &numbering, &Loops::new(function));
    let plain_copy = (frames::may_recurse(function) && !plain::has_copy(function) && plain::can_have_copy(function))
        .then(|| function.copy("plain"));
    picked::correct(&Loops::new(function), &mut advice);
    copies::lower(function, &mut advice);
    let text_loops = texts::lower(function, &mut advice, defines);

    if plan.shares {
        shared::mark(&function.blocks(), &advice);
    }

    let loops = Loops::new(function);
    let headers = nests::choose(&loops, &advice);
    let in_nest = |block| loops.around(block).any(|around| headers.contains(&around.header));
    let outside: Vec<_> = loops.cfg.blocks().iter().copied().filter(|&block| !in_nest(block)).collect();
    if shared::is_wanted(&outside, &advice) {
        shared::mark(&outside, &advice);
    }
    let (mut remarks, chains) = (Vec::new(), chains::remarks(function, &loops, &advice));
    let (ranges, single): (Vec<_>, Vec<_>) =
        advice.planned_in(&outside).into_iter().partition(|(access, _)| access.bytes().is_none());
    remarks.extend(remarks::outside_loops(function, &single));
    for (range, _) in &ranges {
        let builder = Builder::before(range.instruction);
        let writes = function.unit().i32(range.writes().into());
        fast_paths::call(&builder, "farside.expect", &[range.address(), builder.to_i64(range.length), writes]);
    }

    let governed = twins.governed(&loops, &advice, &headers);
    // What a pragma says of a loop's accesses does not hold for their checks.
    let ends = function.blocks().into_iter().map(Block::terminator);
    ends.filter(|end| end.asks_to_vectorise()).for_each(|end| end.remove_metadata("llvm.loop"));
    let obstacles: Vec<_> =
        headers.iter().map(|&header| nests::obstacle(&loops, loops.headed_by(header)?, &advice, defines)).collect();
    lengthen_chunks(&loops, &[&headers[..], &governed].concat(), &advice, defines);
    let mut versions = twins.prepare(function, &advice, &governed);
    text_loops.turn_on();

    for (header, obstacle) in headers.into_iter().zip(obstacles) {
        // Rewriting one nest adds blocks around the others.
        let loops = Loops::new(function);
        let nest = loops.headed_by(header).expect("nests are disjoint, so each keeps its header");
        let location = remarks::place(nest, &advice);
        let outcome = match obstacle.or_else(|| nests::obstacle(&loops, nest, &advice, defines)) {
            Some(obstacle) => left_alone(nest, &advice, obstacle),
            None => {
                rewrite_nest(&loops, nest, &advice, versions.take(nest), &text_loops, defines, &location.to_string())
            }
        };
        remarks.push(Remark {
            function: FunctionId::new(&function.name()),
            nest: advice.loop_ordinal(nest),
            location,
            outcome,
        });
    }
    let is_bulky = versions.is_bulky;
    let has_general_versions = versions.link(function, protocol::govern_unplanned);
    let has_changed = shared::translate(function, defines)
        || has_general_versions
        || !ranges.is_empty()
        || remarks.iter().any(|remark| matches!(remark.outcome, Outcome::Rewritten(_)));
    if has_changed {
        copies::cut_uneven_moves(function);
        function.forget_promises();
        function.set_string_attribute(crate::settle::HAS_VERSIONS, "true");
    }
    let tags_a_call = plan.calls.values().any(|call| call.site.is_some() || call.temporary);
    match plain_copy {
        Some(copy) if has_changed || tags_a_call && frames::is_in_cycle(function) => plain::pair(function, copy),
        unused => unused.into_iter().for_each(Function::erase),
    }
    if is_bulky {
        general::keep_checks_out_of_line(function);
    }
    spare_vectorisers(function);
    [remarks, chains].concat()
}

/// LLVM tries each pair of a block's phis for a vector. Every version of a loop that carries hundreds of values takes it seconds.
fn spare_vectorisers(function: Function) {
    const MAX_PAIRS: usize = 400_000;
    if function.blocks().into_iter().map(|block| block.phis().len().pow(2)).sum::<usize>() > MAX_PAIRS {
        function.add_attribute("noimplicitfloat");
    }
}

/// Once for each dynamic loop, however many nests it has.
fn lengthen_chunks(loops: &Loops, headers: &[Block], advice: &Advice, defines: Defines) {
    let nests = headers.iter().filter_map(|&header| loops.headed_by(header));
    let mut found: Vec<_> = nests.filter_map(|nest| chunks::find(loops, nest, advice, defines)).collect();
    while let Some((begin, factor)) = found.pop() {
        if found.iter().all(|&(other, _)| other != begin) {
            chunks::lengthen(begin, factor);
        }
    }
}

fn left_alone(nest: &Loop, advice: &Advice, obstacle: Obstacle) -> Outcome {
    if shared::is_wanted(&nest.blocks, advice) {
        shared::mark(&nest.blocks, advice);
    }
    Outcome::LeftAlone {
        accesses: advice.planned_in(&nest.blocks).iter().map(|(_, planned)| planned.ordinal).collect(),
        obstacle,
    }
}

/// Whether a nest's versions can hand over to each other while it runs. A single loop that [only sweeps](polls::only_sweeps)
/// cannot. That goes by its code, as a profile may take random addresses for a sweep.
fn may_switch(loops: &Loops, nest: &Loop, layout: &Layout, defines: Defines) -> bool {
    !polls::only_sweeps(loops, nest, defines) || layout.sections.iter().any(sections::Section::wants_runahead)
}

fn rewrite_nest(
    loops: &Loops,
    nest: &Loop,
    advice: &Advice,
    general: Option<General>,
    text_loops: &texts::Switches,
    defines: Defines,
    place: &str,
) -> Outcome {
    let mut layout = Layout::new(loops, nest, grouping::form(loops, nest, advice, defines), defines);
    let mut runaheads = text_loops.for_slices(|| runahead::build(loops, nest, advice, &mut layout));
    let (barriers, exits) = (protocol::barriers(nest, &layout, defines), nest.exits());
    let may_switch = may_switch(loops, nest, &layout, defines);
    let general = general.filter(|_| may_switch);
    let switching = match (may_switch, &general) {
        (false, _) => Switching::OnEntry,
        (true, None) => Switching::BetweenIterations,
        (true, Some(_)) if advice.runs(nest).is_paged_first => Switching::FromOriginal,
        (true, Some(_)) => Switching::WithGeneral,
    };
    let descriptor = descriptor::emit(nest.header.function().unit(), &layout, runaheads.len(), switching, place);

    let stripped = strip::candidates(loops, nest, advice, defines);
    let launches: Vec<_> = runaheads.iter().map(|runahead| runahead.header).collect();
    let polls = Polls::new(loops, nest, &layout, &launches, defines);
    let mut inner = polls.places.clone();
    inner.retain(|&block| block != nest.header && block.landing_pad().is_none());
    let mut may_crawl = inner.clone();
    may_crawl.retain(|&block| loops.headed_by(block).is_none_or(|found| !polls::only_sweeps(loops, found, defines)));

    let frame = Frame::enter(nest, &layout, descriptor, &polls.places, may_switch, general.as_ref());
    let handovers = general.map(|general| handover::prepare(loops, nest, &general, &inner)).unwrap_or_default();
    for header in may_crawl {
        handovers.get(&header).into_iter().for_each(|handover| frame.hand_over_from_original(handover, header));
    }
    if shared::is_wanted(&nest.blocks, advice) {
        shared::mark(&nest.blocks, advice);
    } else {
        shared::mark_picked_strings(nest, advice);
    }
    let calls = frame.check_accesses(nest, &layout);
    let checked = strip::Checked { loops, layout: &layout, advice, frame: &frame, calls: &calls };
    // The block that has a loop's phis, once it runs in strips.
    let mut heads = HashMap::new();
    for inner in stripped {
        let runahead = runaheads.iter_mut().find(|runahead| runahead.header == inner.header);
        heads.insert(inner.header, strip::add(&checked, inner, runahead));
    }
    for runahead in runaheads.iter_mut().filter(|runahead| launches.contains(&runahead.header)) {
        let covered = loops.headed_by(runahead.header);
        runahead.strips_prefetch = covered.is_some_and(|covered| strip::prefetch_without_strips(&checked, covered));
    }
    for place in &polls.places {
        let head = *heads.get(place).unwrap_or(place);
        handovers.get(place).into_iter().for_each(|handover| frame.hand_over(handover, head));
        frame.poll(head, *place == nest.header);
    }
    runaheads.iter().for_each(|runahead| runahead.launch(&frame));
    polls.leave_when_long(&frame);
    frame.bracket(&layout, &barriers, &exits);
    Outcome::Rewritten(layout.sections.iter().filter_map(remarks::section).collect())
}
