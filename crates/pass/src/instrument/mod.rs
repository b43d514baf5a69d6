//! Instruments a canonical module for profiling, and tags the allocation sites of a tuned one.
//!
//! Both name instructions by their ordinals in the canonical module, so each must come before any other change to it.

mod probes;
mod sites;
mod survey;

pub use sites::{mark_sites, tag_sites};

use crate::module::Module;
use farside_plan::Outline;
use survey::Survey;

/// Makes every function report to the profiler, and returns the key to what it will report.
///
/// The module must go straight to code generation: its functions' attributes no longer tell the truth about memory.
pub fn instrument(module: &Module) -> Outline {
    let mut outline = Outline::default();
    let mut files = survey::Files::default();
    for function in module.unit().definitions().into_iter().filter(|function| function.attribute("naked").is_none()) {
        let survey = Survey::new(function, &mut files);
        if !survey.is_empty() {
            probes::insert(function, &survey);
            outline.functions.push(survey.outline);
        }
    }
    outline
}
