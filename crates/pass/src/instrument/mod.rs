//! Instruments a canonical module for profiling, and tags the allocation sites of a tuned one.
//!
//! Both name instructions by their ordinals in the canonical module, so each must come before any other change to it.

mod coverage;
mod probes;
mod sites;
mod survey;

pub use coverage::cover;
pub use sites::{mark_sites, tag_sites};

use crate::frames::plain;
use crate::ir::{Function, Value};
use crate::module::Module;
use farside_plan::Outline;
use std::collections::HashSet;
use survey::Survey;

/// Makes every function report to the profiler, and returns the key to what it will report.
///
/// The module must go straight to code generation: its functions' attributes no longer tell the truth about memory.
pub fn instrument(module: &Module) -> Outline {
    plain::unpin(module.unit());
    let mut outline = Outline::default();
    let mut files = survey::Files::default();
    for function in reporters(module) {
        let survey = Survey::new(function, &mut files);
        if !survey.is_empty() {
            probes::insert(function, &survey);
            outline.functions.push(survey.outline);
        }
    }
    outline
}

/// The functions that can call the profiler.
fn reporters(module: &Module) -> Vec<Function> {
    let too_early = run_by_the_loader(module);
    let can_report = |function: &Function| {
        function.attribute("naked").is_none() && !too_early.contains(function) && !plain::is_copy(*function)
    };
    module.unit().definitions().into_iter().filter(can_report).collect()
}

/// Resolvers and what they call. They run before the program has been bound to the profiler.
fn run_by_the_loader(module: &Module) -> HashSet<Function> {
    let (mut found, mut pending) = (HashSet::new(), module.unit().resolvers());
    while let Some(function) = pending.pop() {
        if found.insert(function) {
            pending.extend(function.instructions().into_iter().filter_map(Value::callee));
        }
    }
    found
}

#[cfg(test)]
mod tests {
    use super::*;
    use farside_plan::{AccessKind, CallPlan, FunctionId, FunctionPlan, Plan, SiteId, SitePlan};

    const PROGRAM: &str = "
        declare ptr @grow(ptr)
        declare i32 @personality(...)
        define ptr @run(ptr %table, ptr %indices, i64 %count) personality ptr @personality {
        entry:
          %local = alloca i64
          br label %loop
        loop:
          %at = phi i64 [0, %entry], [%next, %latch]
          %slot = getelementptr i64, ptr %indices, i64 %at
          %index = load i64, ptr %slot
          store i64 %index, ptr %local
          %cell = getelementptr i32, ptr %table, i64 %index
          %old = atomicrmw add ptr %cell, i32 1 release
          %full = icmp eq i32 %old, 0
          br i1 %full, label %rare, label %latch
        rare:
          %grown = invoke ptr @grow(ptr %table) to label %latch unwind label %pad
        latch:
          %last = phi ptr [%grown, %rare], [%table, %loop]
          %next = add i64 %at, 1
          %more = icmp ult i64 %next, %count
          br i1 %more, label %loop, label %done
        pad:
          %caught = landingpad { ptr, i32 } cleanup
          resume { ptr, i32 } %caught
        done:
          %result = musttail call ptr @run(ptr %last, ptr %indices, i64 %count)
          ret ptr %result
        }";

    #[test]
    fn the_outline_has_the_heap_accesses_and_whatever_synchronises() {
        let module = Module::parse(PROGRAM.as_bytes()).unwrap();
        let outline = instrument(&module).functions.remove(0);
        module.verify().unwrap();

        let accesses: Vec<_> =
            outline.accesses.iter().map(|access| (access.kind, access.width, &access.feeders[..])).collect();
        assert_eq!(accesses, [(AccessKind::Load, Some(8), &[][..]), (AccessKind::AtomicUpdate, Some(4), &[0])]);
        let calls: Vec<_> = outline.calls.iter().map(|call| (call.callee, call.within, call.synchronises)).collect();
        let [grow, run] = ["grow", "run"].map(|symbol| Some(FunctionId::new(symbol)));
        assert_eq!(calls, [(None, Some(0), true), (grow, Some(0), true), (run, None, true)]);
    }

    #[test]
    fn a_tag_is_restored_on_the_calls_own_edges_and_nowhere_else() {
        let outline = instrument(&Module::parse(PROGRAM.as_bytes()).unwrap()).functions.remove(0);
        let tagged = CallPlan { site: Some(SiteId(0)), ..CallPlan::default() };
        let calls = outline.calls.iter().map(|call| (call.ordinal, tagged.clone())).collect();
        let functions = [(outline.id(), FunctionPlan { calls, ..FunctionPlan::default() })].into();
        let plan = Plan { sites: vec![SitePlan::default()], functions, ..Plan::default() };

        let module = Module::parse(PROGRAM.as_bytes()).unwrap();
        mark_sites(&module, &plan);
        tag_sites(&module, &plan);
        module.verify().unwrap();
        let text = module.to_text();
        let swapping = text.split("\n\n").filter(|block| block.contains("call i32 @farside_site_swap"));
        let labels: Vec<_> = swapping.filter_map(|block| block.split(':').next()).collect();
        assert_eq!(labels, ["rare", "farside.untag", "pad"]);
        assert!(text.contains("call i32 @farside_sites("));
    }
}
