//! The accesses that no section will fetch ahead for, whether or not their loop was rewritten.
//!
//! Each costs a round trip whenever its bytes are not local, unless the general tier takes its loop over. So these are
//! the first suspects when a job thrashes.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::{self, Display, Formatter};

use super::{all_runs, demangle, describe, main_pattern, mention_cold, percent, runs};
use crate::scales::{MOVES_PER_FAULT, NEGLIGIBLE_RATIO};
use crate::{AccessPlan, FunctionId, Obstacle, Ordinal, Outcome, Pattern, Report, SectionKind, SectionRemark};

/// Lines with a smaller share of the far accesses are only counted. Each of these accesses may cost a fault.
const LEAST_SHARE: f64 = (NEGLIGIBLE_RATIO as f64 * MOVES_PER_FAULT).recip();

const BY_FAULTS: &str = "is served by page faults";
const UNLESS_PINNED: &str = "waits for a lender each time, unless its object fits in local memory";
const BY_GENERAL_TIER: &str = "is left to the general tier, which is several times slower than a section";

/// A source line, the allocation site that it touches, what becomes of its accesses, and why with what to do.
type Key<'a> = (String, &'a str, &'static str, (String, &'static str));

pub(super) struct LeftAlone<'a> {
    /// Each with its share of all far accesses, the hottest first.
    lines: Vec<(Key<'a>, f64)>,
    /// Hot loops, each with a function that it often calls and that no profile saw into.
    calls: BTreeSet<(String, String)>,
}

/// Whether a section asks for an access's bytes before they are needed.
pub(super) fn is_fetched_ahead(section: &SectionRemark, access: &AccessPlan) -> bool {
    match (section.kind, main_pattern(access)) {
        (SectionKind::Tile, Pattern::Tile { random: true, .. } | Pattern::Gather { .. } | Pattern::Scatter) => false,
        (SectionKind::Guard | SectionKind::Gather | SectionKind::Shared, _) => section.obstacle.is_none(),
        _ => true,
    }
}

impl<'a> LeftAlone<'a> {
    pub(super) fn new(Report { plan, remarks }: &'a Report) -> Self {
        let total = all_runs(plan);
        let mut fates = BTreeMap::<(FunctionId, Ordinal), (&AccessPlan, &str, &Obstacle)>::new();
        let mut calls = BTreeSet::new();
        for remark in remarks {
            let Some(function) = plan.functions.get(&remark.function) else { continue };
            let planned = |ordinals: &'a [Ordinal]| {
                ordinals.iter().filter_map(|&ordinal| Some((ordinal, function.accesses.get(&ordinal)?)))
            };
            match &remark.outcome {
                Outcome::LeftAlone { accesses, obstacle } => {
                    for (ordinal, access) in planned(accesses) {
                        let fate = if access.pattern == Pattern::Shared { UNLESS_PINNED } else { BY_FAULTS };
                        fates.insert((remark.function, ordinal), (access, fate, obstacle));
                    }
                }
                Outcome::Rewritten(sections) => {
                    for (section, (ordinal, access)) in
                        sections.iter().flat_map(|section| planned(&section.accesses).map(move |one| (section, one)))
                    {
                        let obstacle = section.obstacle.as_ref().or(access.obstacle.as_ref());
                        let is_gathered = matches!(section.kind, SectionKind::Gather | SectionKind::Shared);
                        if !is_fetched_ahead(section, access) || is_gathered && section.unpredicted.contains(&ordinal) {
                            let fate = if section.kind == SectionKind::Guard { BY_FAULTS } else { UNLESS_PINNED };
                            let obstacle = obstacle.unwrap_or(&Obstacle::Unpredictable);
                            fates.insert((remark.function, ordinal), (access, fate, obstacle));
                        }
                        if let Some(Obstacle::OpaqueCall { callee }) = obstacle
                            && runs(access) / total >= LEAST_SHARE
                            && !callee.is_empty()
                            && !plan.functions.contains_key(&FunctionId::new(callee))
                        {
                            calls.insert((remark.location.to_string(), demangle(callee)));
                        }
                    }
                }
            }
        }
        let mut lines = BTreeMap::<Key, f64>::new();
        for ((function, ordinal), (access, fate, obstacle)) in fates {
            let is_general = plan.functions[&function].general_accesses.contains(&ordinal);
            let fate = if is_general && *obstacle != Obstacle::Chain { BY_GENERAL_TIER } else { fate };
            let key = (access.location.to_string(), &*plan.sites[access.site.index()].label, fate, describe(obstacle));
            *lines.entry(key).or_default() += runs(access) / total;
        }
        let mut lines: Vec<_> = lines.into_iter().collect();
        lines.sort_by(|a, b| b.1.total_cmp(&a.1));
        Self { lines, calls }
    }
}

impl Display for LeftAlone<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let count = self.lines.len() + self.calls.len();
        if count == 0 {
            return writeln!(
                f,
                "\nLeft alone: 0. Look-ahead can still guess wrong: `farside report` shows the misses of a real run."
            );
        }
        write!(f, "\nLeft alone: {count}, which no section fetches ahead for")?;
        match self.lines.iter().map(|(_, share)| share).sum() {
            0.0 => writeln!(f)?,
            share => writeln!(f, ", with {} of far accesses", percent(share))?,
        }
        let (hot, cold) = self.lines.split_at(self.lines.partition_point(|&(_, share)| share >= LEAST_SHARE));
        for ((line, site, fate, (reason, advice)), share) in hot {
            writeln!(f, "\n{line}: {} of far accesses", percent(*share))?;
            writeln!(f, "  The access to {site} {fate},\n  because {reason}.\n  {advice}")?;
        }
        for (line, callee) in &self.calls {
            writeln!(f, "\n{line}: often calls `{callee}`")?;
            writeln!(f, "  The profile did not see what that touches. Whatever is far {BY_FAULTS}.")?;
        }
        mention_cold(f, cold.len())
    }
}
