//! A plan as it is kept for a later build, with enough about the code to tell whether it still fits.
//!
//! A plan names instructions by their positions, so it means nothing for a function that has changed. It would still give
//! right answers, but the program would be as slow as an untuned one, or slower, and nobody would know why.

use crate::document::Document;
use crate::explain::LISTED;
use crate::{CallOutline, FunctionId, GeneralPlan, Outline, Plan, Scope, demangle};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, HashMap};
use std::fmt;

/// One function of a canonical program.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Code {
    /// Its name in profiles and plans.
    pub symbol: String,
    /// A digest of its instructions.
    pub fingerprint: u64,
}

/// What `farside tune --keep` writes, and `--plan` reads.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct KeptPlan {
    plan: Plan,
    /// The part of the program that was canonicalised, unless all of it was.
    pub scope: Option<Scope>,
    /// The functions that the plan names, as they were.
    code: Vec<Code>,
}

/// Why a kept plan is refused.
#[derive(Debug, PartialEq, thiserror::Error)]
pub struct Misfit {
    /// The planned functions that have changed, by their names in the source.
    changed: Vec<String>,
    /// Those that are not in the program.
    missing: Vec<String>,
    planned: usize,
}

impl fmt::Display for Misfit {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let count = self.changed.len() + self.missing.len();
        write!(out, "it was made for other code: {count} of its {} functions no longer match", self.planned)?;
        let changed = self.changed.iter().map(|name| (name, "has changed"));
        for (name, how) in changed.chain(self.missing.iter().map(|name| (name, "is not in the program"))).take(LISTED) {
            write!(out, "\n  {name} {how}")?;
        }
        if count > LISTED {
            write!(out, "\n  and {} more", count - LISTED)?;
        }
        write!(out, "\nRun `farside tune` without --plan to make a new one.")
    }
}

impl KeptPlan {
    /// Keeps a plan for the program whose functions are `code`.
    pub fn new(plan: Plan, scope: Option<Scope>, code: &[Code]) -> Self {
        let has = |id| plan.functions.contains_key(&id) || plan.general.contains_key(&id);
        let is_named = |one: &&Code| has(FunctionId::new(&one.symbol));
        Self { code: code.iter().filter(is_named).cloned().collect(), plan, scope }
    }

    /// The plan for the program whose functions are `code` now, if all that it names are as they were.
    pub fn fit(self, code: &[Code]) -> Result<Plan, Misfit> {
        let mut by_stem = HashMap::<_, Vec<_>>::new();
        code.iter().for_each(|now| by_stem.entry(FunctionId::stem(&now.symbol)).or_default().push(now));
        let mut misfit = Misfit { changed: Vec::new(), missing: Vec::new(), planned: self.code.len() };
        let mut new_ids = BTreeMap::new();
        for then in &self.code {
            // An edit elsewhere may have changed the suffix that makes a local function's name unique.
            let namesakes = by_stem.get(&FunctionId::stem(&then.symbol)).map_or(&[][..], Vec::as_slice);
            let must_match = names_instructions(&self.plan, FunctionId::new(&then.symbol));
            let same: Vec<_> =
                namesakes.iter().filter(|now| !must_match || now.fingerprint == then.fingerprint).collect();
            let has_its_name = same.iter().any(|now| now.symbol == then.symbol);
            let heirs = same.iter().filter(|now| !has_its_name || now.symbol == then.symbol);
            new_ids.insert(FunctionId::new(&then.symbol), heirs.map(|now| FunctionId::new(&now.symbol)).collect());
            if same.is_empty() && must_match {
                let list = if namesakes.is_empty() { &mut misfit.missing } else { &mut misfit.changed };
                list.push(demangle(&then.symbol));
            }
        }
        if !misfit.changed.is_empty() || !misfit.missing.is_empty() {
            return Err(misfit);
        }
        let mut plan = self.plan;
        plan.functions = renamed(plan.functions, &new_ids);
        plan.general = renamed(plan.general, &new_ids);
        Ok(plan)
    }
}

/// Gives a plan that [fits](KeptPlan::fit) the lines at which its accesses and sites are now.
pub fn with_new_lines(mut plan: Plan, outlines: &[Outline]) -> Plan {
    let (mut has_moved, mut allocations) = (false, Vec::new());
    for outline in outlines.iter().flat_map(|outline| &outline.functions) {
        let Some(function) = plan.functions.get_mut(&outline.id()) else { continue };
        for now in &outline.accesses {
            let Some(access) = function.accesses.get_mut(&now.ordinal) else { continue };
            has_moved |= std::mem::replace(&mut access.location, now.location.clone()) != now.location;
        }
        let site_of = |call: &CallOutline| function.calls.get(&call.ordinal)?.site;
        allocations.extend(outline.calls.iter().filter_map(|call| Some((site_of(call)?, &call.location))));
    }
    for (site, location) in allocations {
        // A call in a library's code is labelled with its caller's line too, which only a profile can find again.
        let (label, is_whole) = (&mut plan.sites[site.index()].label, location.users_lines().next().is_some());
        if is_whole || has_moved {
            *label = location.label(location.users_lines());
        }
    }
    plan
}

/// A function that is only to be copied for the general tier may change freely.
fn names_instructions(plan: &Plan, id: FunctionId) -> bool {
    let names_loops = |general: &GeneralPlan| !general.governed_loops.is_empty() || !general.long_loops.is_empty();
    plan.functions.contains_key(&id) || plan.general.get(&id).is_some_and(names_loops)
}

fn renamed<T: Clone>(
    old: BTreeMap<FunctionId, T>,
    new_ids: &BTreeMap<FunctionId, Vec<FunctionId>>,
) -> BTreeMap<FunctionId, T> {
    let copies = |(id, planned): (FunctionId, T)| {
        new_ids.get(&id).cloned().unwrap_or(vec![id]).into_iter().map(move |id| (id, planned.clone()))
    };
    old.into_iter().flat_map(copies).collect()
}

impl Document for KeptPlan {
    const KIND: &'static str = "plan file";

    fn validate(&self) -> Result<(), String> {
        self.plan.validate()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::FunctionPlan;

    fn fit(now: &[(&str, u64)]) -> Result<Plan, Misfit> {
        let code = |list: &[(&str, u64)]| -> Vec<_> {
            list.iter().map(|&(symbol, fingerprint)| Code { symbol: symbol.into(), fingerprint }).collect()
        };
        let functions = [(FunctionId::new("probe.llvm.11"), FunctionPlan::default())].into();
        let kept =
            KeptPlan::new(Plan { functions, ..Plan::default() }, None, &code(&[("probe.llvm.11", 1), ("usage", 2)]));
        KeptPlan::from_bytes(&kept.to_bytes()).unwrap().fit(&code(now))
    }

    #[test]
    fn a_plan_follows_its_functions_through_edits_elsewhere() {
        let plan = fit(&[("probe.llvm.22", 1), ("probe.3", 5), ("usage", 9)]).unwrap();
        assert_eq!(plan.functions.into_keys().collect::<Vec<_>>(), [FunctionId::new("probe.llvm.22")]);
    }

    #[test]
    fn a_refusal_names_what_changed() {
        assert!(fit(&[("probe.llvm.11", 7)]).unwrap_err().to_string().contains("has changed"));
        assert!(fit(&[("main", 1)]).unwrap_err().to_string().contains("is not in the program"));
    }
}
