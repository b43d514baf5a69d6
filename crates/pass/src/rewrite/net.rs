//! Rewrites a module function by function, and names those whose rewrite cannot be used: it takes too much work, it panics, or its
//! code is not valid.

use std::borrow::Cow;

use super::general::Twins;
use super::general::comparators::{self, Comparator};
use super::{announce_start_of_rust, fast_paths, remarks, rewrite_function};
use crate::analysis::effects::Defines;
use crate::frames::plain;
use crate::ir::{Function, Unit};
use crate::module::Module;
use crate::{effort, shield};
use farside_plan::{FunctionId, FunctionPlan, Location, Obstacle, Outcome, Plan, Remark};

/// A module that must be thrown away. A fresh copy can be rewritten by a plan that leaves these functions out.
#[derive(Debug, Default)]
pub struct Spoilt {
    /// Each with the reason. If there is none, no plan will do better.
    pub functions: Vec<Remark>,
    /// What went wrong, if that is a bug of the pass.
    pub complaint: Option<String>,
}

/// A function that the plan names, with what is known of it before it is changed.
struct Planned<'a> {
    function: Function,
    plan: &'a FunctionPlan,
    name: String,
    start: Location,
}

impl Planned<'_> {
    fn left_out(&self, obstacle: Obstacle) -> Remark {
        let outcome = Outcome::LeftAlone { accesses: Vec::new(), obstacle };
        Remark { function: FunctionId::new(&self.name), nest: None, location: self.start.clone(), outcome }
    }
}

impl Spoilt {
    fn by<'a>(culprits: impl IntoIterator<Item = &'a Planned<'a>>, complaint: String) -> Self {
        let remark = |one: &Planned| one.left_out(Obstacle::InvalidRewrite { function: one.name.clone() });
        Self { functions: culprits.into_iter().map(remark).collect(), complaint: Some(complaint) }
    }
}

/// Rewrites a canonical module as the plan asks, and says what became of each nest. The module still has to be
/// optimised. `defines` tells which symbols the program defines itself, so that its own `malloc` is not trusted.
/// `finish` makes the caller's own changes, which run no pass, before the module is verified.
pub fn rewrite(module: &Module, plan: &Plan, defines: Defines, finish: impl FnOnce()) -> Result<Vec<Remark>, Spoilt> {
    rewrite_within(effort::BUDGET_STEPS, module, plan, defines, finish)
}

fn rewrite_within(
    budget_steps: u64,
    module: &Module,
    plan: &Plan,
    defines: Defines,
    finish: impl FnOnce(),
) -> Result<Vec<Remark>, Spoilt> {
    let (unit, no_plan) = (module.unit(), FunctionPlan::default());
    plain::unpin(unit);
    announce_start_of_rust(unit);
    let mut plan = Cow::Borrowed(plan);
    let comparators = comparators::find(unit, &mut plan);
    let plan = &*plan;
    let planned = |function: Function| {
        let id = FunctionId::new(&function.name());
        let plan = plan.functions.get(&id).or_else(|| plan.general.contains_key(&id).then_some(&no_plan))?;
        Some(Planned { function, plan, name: function.name(), start: remarks::start(function) })
    };
    let (planned, kept): (Vec<_>, Vec<_>) =
        unit.definitions().into_iter().filter_map(planned).partition(|one| plain::may_grow(one.function));
    let mut remarks: Vec<_> = kept.iter().map(|one| remarks::kept_small(one.function, one.plan)).collect();
    let rewritten = shield::run(|| {
        if !planned.is_empty() {
            remarks.extend(rewrite_each(budget_steps, unit, &planned, plan, &comparators, defines)?);
        }
        finish();
        module.verify().map_err(|complaint| Spoilt::by(culprits(unit, &planned), complaint.to_string()))
    });
    rewritten.unwrap_or_else(|panic| Err(Spoilt::by(&planned, panic))).map(|()| remarks)
}

fn rewrite_each(
    budget_steps: u64,
    unit: Unit,
    planned: &[Planned],
    plan: &Plan,
    comparators: &[Comparator],
    defines: Defines,
) -> Result<Vec<Remark>, Spoilt> {
    crate::settle::note_negations(unit);
    fast_paths::link(unit);
    let twins = Twins::new(unit, plan, defines);
    let scanned = plan.scanned_records();
    let (mut remarks, mut too_large) = (Vec::new(), Vec::new());
    for one @ &Planned { function, plan, .. } in planned {
        let targets = function.computed_targets();
        let work = || {
            let remarks = rewrite_function(function, plan, &scanned, &twins, defines);
            let made = [function].into_iter().chain(twins.twin(function));
            made.for_each(|one| effort::spend_on_compiling(fast_paths::blocks_when_inlined(one)));
            remarks
        };
        match shield::run(|| effort::within(budget_steps, work)).map_err(|panic| Spoilt::by([one], panic))? {
            None => too_large.push(one.left_out(Obstacle::TooMuchWork { function: one.name.clone() })),
            // LLVM's verifier does not notice if a label's address and the jump to it have come apart.
            Some(_) if function.computed_targets() != targets => {
                return Err(Spoilt::by([one], format!("a computed jump of `{}` has lost a target", one.name)));
            }
            Some(more) => remarks.extend(more),
        }
    }
    if !too_large.is_empty() {
        return Err(Spoilt { functions: too_large, complaint: None });
    }
    for comparator in comparators {
        comparator.add_steps(&twins);
    }
    twins.register(unit);
    Ok(remarks)
}

/// The planned functions that are not valid, or for which something invalid was made. All of them, if that is none.
fn culprits<'a>(unit: Unit, planned: &'a [Planned<'a>]) -> Vec<&'a Planned<'a>> {
    let invalid: Vec<_> = unit.definitions().into_iter().filter(|one| !one.is_valid()).map(Function::name).collect();
    let is_culprit = |one: &&Planned| {
        let mut rests = invalid.iter().filter_map(|other| other.strip_prefix(&one.name));
        rests.any(|rest| rest.is_empty() || rest.starts_with('.'))
    };
    let culprits: Vec<_> = planned.iter().filter(is_culprit).collect();
    if culprits.is_empty() { planned.iter().collect() } else { culprits }
}

#[cfg(test)]
mod tests {
    use super::*;
    use farside_plan::{AccessPlan, GeneralPlan, LoopPlan, Pattern, SiteId};

    fn left_out(outcome: Result<Vec<Remark>, Spoilt>) -> Vec<Obstacle> {
        let obstacle = |remark: Remark| match remark.outcome {
            Outcome::LeftAlone { obstacle, .. } => obstacle,
            Outcome::Rewritten(_) => panic!("it was not left out"),
        };
        outcome.unwrap_err().functions.into_iter().map(obstacle).collect()
    }

    fn plan_for(names: &[&str], function: &FunctionPlan) -> Plan {
        Plan {
            functions: names.iter().map(|name| (FunctionId::new(name), function.clone())).collect(),
            ..Plan::default()
        }
    }

    #[test]
    fn only_a_function_that_exceeds_the_budget_is_left_out() {
        let stores: String = (0..2000).map(|step| format!("store volatile i64 {step}, ptr %to\n")).collect();
        let text = format!("define void @short() {{ ret void }}\n define void @long(ptr %to) {{\n{stores} ret void }}");
        let plan = plan_for(&["short", "long"], &FunctionPlan::default());
        let within = |steps| rewrite_within(steps, &Module::parse(text.as_bytes()).unwrap(), &plan, &|_| false, || ());
        within(effort::BUDGET_STEPS).unwrap();
        assert_eq!(left_out(within(10_000)), [Obstacle::TooMuchWork { function: "long".into() }]);
    }

    #[test]
    fn the_blocks_that_checks_will_add_count_against_it() {
        let access = |step| format!("store volatile i64 {step}, ptr %to\n store i64 {step}, ptr %to\n");
        let text = format!("define void @long(ptr %to) {{\n{} ret void }}", (0..4000).map(access).collect::<String>());
        let plan = plan_for(&["long"], &FunctionPlan { shares: true, ..FunctionPlan::default() });
        let outcome = rewrite(&Module::parse(text.as_bytes()).unwrap(), &plan, &|_| false, || ());
        assert_eq!(left_out(outcome), [Obstacle::TooMuchWork { function: "long".into() }]);
    }

    #[test]
    fn a_recursion_that_can_have_no_plain_copy_is_promised_no_twin() {
        let text = "
            define void @other() { ret void }
            define void @format(ptr %text, ...) {
              call void (ptr, ...) @format(ptr %text)
              ret void
            }";
        let module = Module::parse(text.as_bytes()).unwrap();
        crate::frames::limit_frames(&module);
        let called = |name| (FunctionId::new(name), GeneralPlan { is_called: true, ..GeneralPlan::default() });
        let plan = Plan { general: ["other", "format"].map(called).into(), ..Plan::default() };
        rewrite(&module, &plan, &|_| false, || ()).unwrap();
        assert!(module.to_text().contains("@other.twin") && !module.to_text().contains("@format.twin"));
    }

    #[test]
    fn only_a_function_whose_rewrite_panics_is_left_out() {
        let text = "
            declare i64 @strlen(ptr)
            define void @good() { ret void }
            define i64 @bad(ptr %text) {
              %length = call i64 @strlen(ptr %text)
              ret i64 %length
            }";
        let plan = plan_for(&["good", "bad"], &FunctionPlan { shares: true, ..FunctionPlan::default() });
        let outcome = rewrite(&Module::parse(text.as_bytes()).unwrap(), &plan, &|_| panic!("planted"), || ());
        assert!(outcome.as_ref().unwrap_err().complaint.as_ref().unwrap().contains("planted"));
        assert_eq!(left_out(outcome), [Obstacle::InvalidRewrite { function: "bad".into() }]);
    }

    #[test]
    fn so_is_one_that_the_last_changes_spoil() {
        let module = Module::parse(b"define void @good() { ret void }\n define void @bad() { ret void }").unwrap();
        let spoil = || _ = module.unit().function("bad").unwrap().add_block("endless");
        let outcome = rewrite(&module, &plan_for(&["good", "bad"], &FunctionPlan::default()), &|_| false, spoil);
        assert_eq!(left_out(outcome), [Obstacle::InvalidRewrite { function: "bad".into() }]);
    }

    /// The steps that it takes to rewrite a loop with one gather, and so many running maxima of what that finds.
    fn steps_for_maxima(count: usize) -> u64 {
        let phi = |at| format!("%best{at} = phi i64 [0, %entry], [%kept{at}, %test{count}]\n");
        let update = |at| {
            format!(
                "%score{at} = mul i64 %value, {at}1
                 %is_better{at} = icmp ugt i64 %score{at}, %best{at}
                 br i1 %is_better{at}, label %better{at}, label %test{next}
                 better{at}:
                 %where{at} = getelementptr i64, ptr %where, i64 {at}
                 store i64 %row, ptr %where{at}
                 br label %test{next}
                 test{next}:
                 %kept{at} = phi i64 [%best{at}, %test{at}], [%score{at}, %better{at}]\n",
                next = at + 1
            )
        };
        let (phis, updates): (String, String) = (0..count).map(|at| (phi(at), update(at))).unzip();
        let text = format!(
            "define void @report(ptr %table, ptr %where, i64 %rows) {{
             entry:
             br label %test0
             test0:
             %row = phi i64 [0, %entry], [%next, %test{count}]
             {phis}
             %hash = mul i64 %row, 2654435761
             %index = urem i64 %hash, %rows
             %cell = getelementptr i64, ptr %table, i64 %index
             %value = load i64, ptr %cell
             {updates}
             %next = add i64 %row, 1
             %more = icmp ult i64 %next, %rows
             br i1 %more, label %test0, label %done
             done:
             ret void
             }}"
        );
        let gather = AccessPlan {
            pattern: Pattern::Gather { writes: false, line_bytes: 8 },
            source_pattern: None,
            site: SiteId(0),
            group: 0,
            source_group: 1,
            count: 1 << 24,
            inferred: false,
            density: 1.0,
            obstacle: None,
            location: Location::default(),
        };
        let accesses = [(u32::try_from(count).unwrap() + 5, gather)].into();
        let loops = [(1, LoopPlan { entries: 1, iterations: 1 << 24, nest: true, ..LoopPlan::default() })].into();
        let plan = FunctionPlan { entries: 1, accesses, loops, ..FunctionPlan::default() };
        let (module, nothing) = (Module::parse(text.as_bytes()).unwrap(), Plan::default());
        fast_paths::link(module.unit());
        let (function, twins) =
            (module.unit().function("report").unwrap(), Twins::new(module.unit(), &nothing, &|_| false));
        let before = effort::steps_left();
        let remarks = rewrite_function(function, &plan, &Default::default(), &twins, &|_| false);
        assert!(matches!(&remarks[0].outcome, Outcome::Rewritten(sections) if sections[0].obstacle.is_none()));
        before - effort::steps_left()
    }

    #[test]
    fn twice_the_branches_and_carried_values_take_about_four_times_the_work() {
        let (narrow, wide) = (steps_for_maxima(40), steps_for_maxima(80));
        assert!(wide < 5 * narrow, "{wide} steps after {narrow}");
    }
}
