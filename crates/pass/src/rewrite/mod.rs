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
mod handover;
mod list_ranking;
mod mapped;
mod nests;
mod polls;
mod protocol;
mod remarks;
mod rounding;
mod runahead;
mod sections;
mod shared;
mod standalone;
mod strip;
mod version;
mod write;

pub use mapped::hint_sweeps;
pub use standalone::fit_for_library;

use crate::analysis::effects::Defines;
use crate::analysis::{known::Known, loops::Loop, loops::Loops, numbering::Numbering};
use crate::effort;
use crate::frames::{self, plain};
use crate::ir::{Block, Builder, Function, Unit};
use crate::module::{LlvmError, Module};
use advice::Advice;
use checks::Layout;
use farside_abi::Switching;
use farside_plan::{FunctionId, FunctionPlan, Obstacle, Outcome, Plan, Remark};
use general::Twins;
use polls::Polls;
use protocol::Frame;
use std::collections::HashMap;
use version::General;

/// A module that must be thrown away. A fresh copy can be rewritten by a plan that leaves these functions out.
#[derive(Debug, Default)]
pub struct Spoilt {
    /// At least one, each with the reason.
    pub functions: Vec<Remark>,
    /// What is wrong with the code, if it is not valid. That is a bug of the pass.
    pub complaint: Option<LlvmError>,
}

/// Rewrites a canonical module as the plan asks, and says what became of each nest. The module still has to be
/// optimised. `defines` tells which symbols the program defines itself, so that its own `malloc` is not trusted.
pub fn rewrite(module: &Module, plan: &Plan, defines: Defines) -> Result<Vec<Remark>, Spoilt> {
    rewrite_within(effort::BUDGET_STEPS, module, plan, defines)
}

fn rewrite_within(budget_steps: u64, module: &Module, plan: &Plan, defines: Defines) -> Result<Vec<Remark>, Spoilt> {
    let unit = module.unit();
    plain::unpin(unit);
    announce_start_of_rust(unit);
    let (no_plan, id) = (FunctionPlan::default(), |function: Function| FunctionId::new(&function.name()));
    let planned = |function| {
        let unplanned = || plan.general.contains_key(&id(function)).then_some(&no_plan);
        Some((function, plan.functions.get(&id(function)).or_else(unplanned)?))
    };
    // A frame that is multiplied by a recursion may grow only if there is a plain copy to fall back on.
    let may_grow = |&(function, _): &(Function, _)| {
        !frames::is_in_cycle(function) || function.is_imported() || plain::can_have_copy(function)
    };
    let (functions, kept): (Vec<_>, Vec<_>) = unit.definitions().into_iter().filter_map(planned).partition(may_grow);
    let mut remarks: Vec<_> = kept.into_iter().map(|(function, plan)| remarks::kept_small(function, plan)).collect();
    if functions.is_empty() {
        return Ok(remarks);
    }
    let is_loose = rounding::is_loose(unit);
    fast_paths::link(unit);
    let twins = Twins::new(unit, plan, defines);
    let mut spoilt = Spoilt::default();
    let places: HashMap<_, _> = functions.iter().map(|&(function, _)| (function, remarks::start(function))).collect();
    let left_out = |function: Function, obstacle| Remark {
        function: id(function),
        nest: None,
        location: places[&function].clone(),
        outcome: Outcome::LeftAlone { accesses: Vec::new(), obstacle },
    };
    let mut invalid = Vec::new();
    for &(function, plan) in &functions {
        let targets = function.computed_targets();
        match effort::within(budget_steps, || {
            let remarks = rewrite_function(function, plan, &twins, defines, is_loose);
            let made = [function].into_iter().chain(twins.twin(function));
            made.for_each(|one| effort::spend_on_compiling(one.blocks().len()));
            remarks
        }) {
            None => spoilt.functions.push(left_out(function, Obstacle::TooMuchWork { function: function.name() })),
            // LLVM's verifier does not notice if a label's address and the jump to it have come apart.
            Some(_) if function.computed_targets() != targets => {
                let message = format!("a computed jump of `{}` has lost a target", function.name());
                spoilt.complaint = Some(LlvmError { action: "verify a module", message });
                invalid.push(function);
            }
            Some(more) => remarks.extend(more),
        }
    }
    twins.register(unit);
    if spoilt.functions.is_empty()
        && spoilt.complaint.is_none()
        && let Err(complaint) = module.verify()
    {
        spoilt.complaint = Some(complaint);
        invalid = culprits(unit, functions.iter().map(|&(function, _)| function).collect());
    }
    let remark = |function: Function| left_out(function, Obstacle::InvalidRewrite { function: function.name() });
    spoilt.functions.extend(invalid.into_iter().map(remark));
    if spoilt.functions.is_empty() { Ok(remarks) } else { Err(spoilt) }
}

/// The rewritten functions that are not valid, or for which something invalid was made. All of them, if that is none.
fn culprits(unit: Unit, rewritten: Vec<Function>) -> Vec<Function> {
    let invalid: Vec<_> = unit.definitions().into_iter().filter(|one| !one.is_valid()).map(Function::name).collect();
    let is_culprit = |function: &Function| {
        let name = function.name();
        invalid
            .iter()
            .any(|other| other.strip_prefix(&name).is_some_and(|rest| rest.is_empty() || rest.starts_with('.')))
    };
    if rewritten.iter().any(is_culprit) { rewritten.into_iter().filter(is_culprit).collect() } else { rewritten }
}

/// A program that handles faults buffers nothing, but the runtime excuses the handler of Rust's standard library.
fn announce_start_of_rust(unit: Unit) {
    let starts = unit.functions().into_iter().filter(|one| Known::named(&one.name()) == Some(Known::StartRust));
    for start in starts.flat_map(|start| start.as_value().users()) {
        if Known::called_by(start) == Some(Known::StartRust) {
            Builder::before(start).call(unit.declare("farside_rust_starts", unit.void().function(&[])), &[]);
        }
    }
}

/// Whether compiling a module again could change how its floating-point arithmetic rounds.
pub fn may_round_otherwise(module: &Module) -> bool {
    rounding::is_loose(module.unit())
}

fn rewrite_function(
    function: Function,
    plan: &FunctionPlan,
    twins: &Twins,
    defines: Defines,
    is_loose: bool,
) -> Vec<Remark> {
    let numbering = Numbering::new(function);
    let mut advice = Advice::new(plan, &numbering, &Loops::new(function));
    let plain_copy = (frames::may_recurse(function) && !plain::has_copy(function) && plain::can_have_copy(function))
        .then(|| function.copy("plain"));
    copies::lower(function, &mut advice);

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
    let is_rewritten =
        |nest: &&Loop| nests::obstacle(&loops, nest, &advice).is_none() || governed.contains(&nest.header);
    let copied = headers.iter().filter_map(|&header| loops.headed_by(header)).filter(is_rewritten);
    let copied = copied.chain(governed.iter().filter_map(|&header| loops.headed_by(header)));
    let copied =
        if twins.is_called(function) { function.blocks() } else { copied.flat_map(|one| one.blocks.clone()).collect() };
    // Ask first, as the answer depends on what `rounding` is about to remove.
    let obstacles: Vec<_> =
        headers.iter().map(|&header| nests::obstacle(&loops, loops.headed_by(header)?, &advice)).collect();
    rounding::fix(&copied, is_loose);
    // A sum that still has its one version keeps it, unless the function is seen to recurse.
    let may_be_paired = frames::is_in_cycle(function) || !rounding::has_licence(&function.blocks());
    if let Some(copy) = plain_copy.filter(|_| may_be_paired) {
        [function, copy].into_iter().for_each(|one| rounding::fix(&one.blocks(), is_loose));
    }
    lengthen_chunks(&loops, &[&headers[..], &governed].concat(), &advice, defines);
    let mut versions = twins.prepare(function, &advice, &governed);

    for (header, obstacle) in headers.into_iter().zip(obstacles) {
        // Rewriting one nest adds blocks around the others.
        let loops = Loops::new(function);
        let nest = loops.headed_by(header).expect("nests are disjoint, so each keeps its header");
        let location = remarks::place(nest, &advice);
        let outcome = match obstacle.or_else(|| nests::obstacle(&loops, nest, &advice)) {
            Some(obstacle) => left_alone(nest, &advice, obstacle),
            None => rewrite_nest(&loops, nest, &advice, versions.take(nest), defines, &location.to_string()),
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
        function.forget_promises();
    }
    let tags_a_call = plan.calls.values().any(|call| call.site.is_some() || call.temporary);
    match plain_copy {
        Some(copy) if may_be_paired && (has_changed || tags_a_call && frames::is_in_cycle(function)) => {
            plain::pair(function, copy)
        }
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
    const MOST_PAIRS: usize = 400_000;
    if function.blocks().into_iter().map(|block| block.phis().len().pow(2)).sum::<usize>() > MOST_PAIRS {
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
    defines: Defines,
    place: &str,
) -> Outcome {
    let mut layout = Layout::new(loops, nest, grouping::form(loops, nest, advice, defines), defines);
    let mut runaheads = runahead::build(loops, nest, advice, &mut layout);
    let (barriers, exits) = (protocol::barriers(nest, &layout, defines), nest.exits());
    let may_switch = may_switch(loops, nest, &layout, defines);
    let general = general.filter(|_| may_switch);
    let switching = match (may_switch, &general) {
        (false, _) => Switching::OnEntry,
        (true, None) => Switching::BetweenIterations,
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
        let head = strip::add(&checked, inner, runahead.as_ref().map(|runahead| runahead.slot));
        runahead.into_iter().for_each(|runahead| runahead.header = head);
        heads.insert(inner.header, head);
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_function_that_exceeds_the_budget_is_left_out() {
        let stores: String = (0..2000).map(|step| format!("store volatile i64 {step}, ptr %to\n")).collect();
        let text = format!("define void @short() {{ ret void }}\n define void @long(ptr %to) {{\n{stores} ret void }}");
        let functions = ["short", "long"].map(|name| (FunctionId::new(name), FunctionPlan::default())).into();
        let plan = Plan { functions, ..Plan::default() };
        let within = |steps| rewrite_within(steps, &Module::parse(text.as_bytes()).unwrap(), &plan, &|_| false);
        within(effort::BUDGET_STEPS).unwrap();
        let [remark] = &within(10_000).unwrap_err().functions[..] else { panic!("not one function") };
        let obstacle = Obstacle::TooMuchWork { function: "long".into() };
        assert_eq!(remark.outcome, Outcome::LeftAlone { accesses: Vec::new(), obstacle });
    }
}
