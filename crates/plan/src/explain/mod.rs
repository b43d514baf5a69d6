//! The text of `farside explain`, and of the summary that `farside tune` prints.

mod left_alone;

use crate::scales::NEGLIGIBLE_RATIO;
use crate::{
    AccessPlan, FunctionPlan, Obstacle, Ordinal, Outcome, Pattern, Plan, Remark, Report, SectionKind, SectionRemark,
};
use left_alone::LeftAlone;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::{self, Display, Formatter};

/// How many sites the summary lists, and how many changes a refusal does.
pub(crate) const LISTED: usize = 10;

/// The largest allocation sites of a plan, and how each will be reached.
pub fn summary(plan: &Plan) -> String {
    SiteTable { plan, limit: LISTED }.to_string()
}

/// A paragraph for each loop that no tier can help.
pub fn warnings(report: &Report) -> String {
    let is_chain = |remark: &&Remark| matches!(remark.outcome, Outcome::LeftAlone { obstacle: Obstacle::Chain, .. });
    let places: BTreeSet<_> =
        report.remarks.iter().filter(is_chain).map(|remark| remark.location.to_string()).collect();
    let (reason, advice) = describe(&Obstacle::Chain);
    let warn =
        |place| format!("\nWarning: {place} will wait for a lender at every step,\n  because {reason}.\n  {advice}\n");
    places.into_iter().map(warn).collect::<String>() + &left_as_built(report)
}

/// A paragraph for each piece of code that tuning could not work on at all.
fn left_as_built(report: &Report) -> String {
    let paragraph = |remark: &Remark| {
        let Outcome::LeftAlone { obstacle, .. } = &remark.outcome else { return None };
        let what = match obstacle {
            Obstacle::VectorLibrary { object }
            | Obstacle::Assembly { object }
            | Obstacle::Edited { object }
            | Obstacle::OtherRelease { object }
            | Obstacle::LooseArithmetic { object, has_lto: false }
            | Obstacle::UnrepeatablePasses { object } => object.clone(),
            Obstacle::LooseArithmetic { object, has_lto: true } => format!("all that -flto links with {object}"),
            Obstacle::InvalidRewrite { function } | Obstacle::TooMuchWork { function } => {
                format!("`{}` at {}", demangle(function), remark.location)
            }
            Obstacle::GuardedDepth { functions } => format!("each of {functions} functions"),
            _ => return None,
        };
        let (reason, advice) = describe(obstacle);
        Some(format!("\nWarning: {what} is left as it was,\n  because {reason}.\n  {advice}\n"))
    };
    report.remarks.iter().filter_map(paragraph).collect()
}

/// A tuned program's sites, the sections of each hot loop, and the accesses that no section fetches ahead for.
pub fn explain(report: &Report) -> String {
    format!(
        "{}{}{}{}",
        SiteTable { plan: &report.plan, limit: usize::MAX },
        LoopList::new(report),
        LeftAlone::new(report),
        left_as_built(report)
    )
}

struct SiteTable<'a> {
    plan: &'a Plan,
    limit: usize,
}

impl Display for SiteTable<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let sites = &self.plan.sites;
        if sites.is_empty() {
            return writeln!(
                f,
                "No allocation site held much of the heap. If the real run's heap is large, tune on a larger input. \
                 Only memory that the tuned code allocates counts, and not what its caller does, such as Python."
            );
        }
        let mut kinds = vec![BTreeMap::<SectionKind, f64>::new(); sites.len()];
        for access in self.plan.functions.values().flat_map(|function| function.accesses.values()) {
            *kinds[access.site.index()].entry(main_pattern(access).kind()).or_default() += runs(access);
        }

        let width = sites.iter().take(self.limit).map(|site| site.label.chars().count()).fold(4, usize::max).min(60);
        writeln!(f, "{:width$}  of peak  of time  accesses/byte  sections", "Site")?;
        for (site, kinds) in sites.iter().zip(kinds).take(self.limit) {
            let mut kinds: Vec<_> = kinds.into_iter().filter(|&(kind, _)| kind != SectionKind::Guard).collect();
            kinds.sort_by(|a, b| b.1.total_cmp(&a.1));
            let kinds: Vec<_> = kinds.iter().map(|(kind, _)| kind.name()).collect();
            let kinds = if kinds.is_empty() { "fallback".to_owned() } else { kinds.join(", ") };
            let (peak, time) = (100.0 * site.peak_share, 100.0 * site.lifetime_share);
            write!(f, "{:width$}  {peak:6.1}%  {time:6.0}%  {:13.2}  {kinds}", site.label, site.density)?;
            match site.stripe_width {
                0 => writeln!(f)?,
                pairs => writeln!(f, "; kept on {} lenders for each four cores", 2 * u64::from(pairs))?,
            }
        }
        match sites.len().saturating_sub(self.limit) {
            0 => Ok(()),
            more => writeln!(f, "and {more} smaller sites"),
        }
    }
}

/// A rewritten loop, with what the plan knows about it.
struct Entry<'a> {
    remark: &'a Remark,
    sections: &'a [SectionRemark],
    function: &'a FunctionPlan,
    /// Of all far accesses.
    share: f64,
}

/// Every rewritten loop, hottest first.
struct LoopList<'a> {
    plan: &'a Plan,
    entries: Vec<Entry<'a>>,
}

impl<'a> LoopList<'a> {
    fn new(Report { plan, remarks }: &'a Report) -> Self {
        let total = all_runs(plan);
        let mut entries: Vec<_> = (remarks.iter())
            .filter_map(|remark| {
                let function = plan.functions.get(&remark.function)?;
                let Outcome::Rewritten(sections) = &remark.outcome else { return None };
                // A copy is one access, though its two sides may be in two sections.
                let accesses: BTreeSet<_> = sections.iter().flat_map(|section| &section.accesses).collect();
                let count: f64 =
                    accesses.into_iter().filter_map(|ordinal| function.accesses.get(ordinal)).map(runs).sum();
                Some(Entry { remark, sections, function, share: count / total })
            })
            .collect();
        entries.sort_by(|a, b| b.share.total_cmp(&a.share));
        Self { plan, entries }
    }

    fn heading(f: &mut Formatter<'_>, Entry { remark, function, share, .. }: &Entry) -> fmt::Result {
        write!(f, "\n{}: {} of far accesses", remark.location, percent(*share))?;
        match remark.nest.and_then(|nest| function.loops.get(&nest)) {
            Some(nest) => writeln!(f, ", {} iterations at a time", nest.trip_count()),
            None => writeln!(f),
        }
    }

    fn section(&self, function: &FunctionPlan, section: &SectionRemark) -> Option<String> {
        let access = busiest(function, &section.accesses)?;
        if section.kind == SectionKind::Guard && section.obstacle.is_none() {
            return None;
        }
        let (kind, site) = (section.kind.name(), &self.plan.sites[access.site.index()].label);
        let mut text = format!("  {kind:9} at {}, on {site}: {}", access.location, technique(section, access));
        // The next list has those that are not fetched ahead at all.
        if let Some(obstacle) = section.obstacle.as_ref().filter(|_| left_alone::is_fetched_ahead(section, access)) {
            let (reason, advice) = describe(obstacle);
            text += &format!("\n          It has no buffer, because {reason}.\n          {advice}");
        }
        Some(text)
    }
}

impl Display for LoopList<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(f, "\nRewritten loops: {}", self.entries.len())?;
        let (hot, cold) = self
            .entries
            .split_at(self.entries.partition_point(|entry| entry.share * f64::from(NEGLIGIBLE_RATIO) >= 1.0));
        for entry in hot {
            Self::heading(f, entry)?;
            let mut seen = BTreeSet::new();
            let texts = entry.sections.iter().filter_map(|section| self.section(entry.function, section));
            texts.filter(|text| seen.insert(text.clone())).try_for_each(|text| writeln!(f, "{text}"))?;
        }
        mention_cold(f, cold.len())
    }
}

fn mention_cold(f: &mut Formatter<'_>, count: usize) -> fmt::Result {
    if count == 0 { Ok(()) } else { writeln!(f, "\n({count} that hardly ran are not listed.)") }
}

fn percent(share: f64) -> String {
    if share < 0.001 { "under 0.1%".to_owned() } else { format!("{:.1}%", 100.0 * share) }
}

/// How many far accesses the profiled run made, and at least one.
fn all_runs(plan: &Plan) -> f64 {
    plan.functions.values().flat_map(|function| function.accesses.values()).map(runs).sum::<f64>().max(1.0)
}

fn planned<'a>(function: &'a FunctionPlan, accesses: &'a [Ordinal]) -> impl Iterator<Item = &'a AccessPlan> {
    accesses.iter().filter_map(|ordinal| function.accesses.get(ordinal))
}

fn runs(access: &AccessPlan) -> f64 {
    if access.inferred { 0.0 } else { access.count as f64 }
}

fn busiest<'a>(function: &'a FunctionPlan, accesses: &'a [Ordinal]) -> Option<&'a AccessPlan> {
    planned(function, accesses).max_by_key(|access| access.count)
}

/// For a copy to local memory, that of its source.
fn main_pattern(access: &AccessPlan) -> Pattern {
    access.source_pattern.filter(|_| access.pattern == Pattern::Guard).unwrap_or(access.pattern)
}

/// What a section does for its loop.
fn technique(section: &SectionRemark, access: &AccessPlan) -> String {
    let selected: u64 = section.fields.iter().map(|&(_, width)| u64::from(width)).sum();
    match (section.kind, main_pattern(access)) {
        (SectionKind::Guard, _) => "mapped by page faults".to_owned(),
        (SectionKind::Tile, Pattern::Tile { random: true, .. } | Pattern::Gather { .. } | Pattern::Scatter) => {
            "pinned if it fits, else fetched a page at a time".to_owned()
        }
        (SectionKind::Tile, Pattern::Tile { range_share, .. }) if range_share > 0.0 => {
            format!(
                "a moving range of {:.2}% of the heap is mapped by page faults, or ahead if it is swept",
                100.0 * range_share
            )
        }
        (SectionKind::Tile, _) => "mapped ahead and retired behind".to_owned(),
        (SectionKind::Stream, _) => "read ahead into a ring".to_owned(),
        (SectionKind::Fields, Pattern::Fields { stride }) => {
            format!("only {selected} bytes in each {stride} are moved")
        }
        (SectionKind::Fields, _) => format!("only {selected} bytes of each record are moved"),
        (SectionKind::Combining, Pattern::Combining { count: count @ 2.. }) => {
            format!("appends at about {count} places are sent on, and nothing is fetched")
        }
        (SectionKind::Combining, _) => "appends are sent on, and nothing is fetched".to_owned(),
        (SectionKind::Growth, _) => {
            "appends are stored in batches, and vectors that grow are moved in batches".to_owned()
        }
        (SectionKind::Gather, _) if section.obstacle.is_some() => {
            "pinned if it fits, else fetched one record at a time".to_owned()
        }
        (SectionKind::Gather, Pattern::Gather { writes: true, .. }) => {
            "pinned if it fits, else fetched and written back in batches".to_owned()
        }
        (SectionKind::Gather, _) => "pinned if it fits, else fetched ahead in batches".to_owned(),
        (SectionKind::Scatter, _) => "pinned if it fits, else stored in batches".to_owned(),
        (SectionKind::Shared, _) => "pinned if it fits, else in the cache that all threads share".to_owned(),
    }
}

/// A reason, to follow "because", and a sentence on what the user could change.
fn describe(obstacle: &Obstacle) -> (String, &'static str) {
    let (reason, advice) = match obstacle {
        Obstacle::NoLoop => (
            "it is in no loop of its own function",
            "Let the loop that drives it inline it: make the function small, and call it directly.",
        ),
        Obstacle::ShortLoop => (
            "the loop ends after a few iterations",
            "Give it thousands of elements at a time, or let the loop around it inline it.",
        ),
        Obstacle::OpaqueCall { callee } => {
            let callee = if callee.is_empty() {
                "a function through a pointer".to_owned()
            } else {
                format!("`{}`", demangle(callee))
            };
            let advice =
                "Move the call out of the loop, make it rare, or build the callee with Farside so that it is inlined.";
            return (format!("the loop often calls {callee}, which might touch any memory"), advice);
        }
        Obstacle::Synchronises => (
            "the loop often takes a lock, orders memory, or calls something that might",
            "Synchronise once for each batch, or use relaxed atomics where they are enough.",
        ),
        Obstacle::Atomic => (
            "the access is atomic or volatile",
            "Give each thread a range of its own, so that plain loads and stores will do.",
        ),
        Obstacle::Unpredictable => (
            "its address cannot be computed ahead of the loop",
            "Compute a batch of indices in one loop, and use them in the next.",
        ),
        Obstacle::Chain => (
            "the loop is a single chain of dependent loads: each address comes from the last load",
            "Follow thousands of shorter chains in one loop, or give the job enough local memory for this object.",
        ),
        Obstacle::IrregularStride => (
            "the address does not advance by a constant, or the fields overlap",
            "Index the records by the loop's counter, and read and write whole fields.",
        ),
        Obstacle::VectorLibrary { .. } => (
            "it calls a library of vector functions, and compiling it again could change how they round",
            "Move those calls to a file of their own, or build this one without -fveclib.",
        ),
        Obstacle::Assembly { .. } => (
            "its assembly reads files or is in Intel's syntax, and compiling it again could change it",
            "Move that assembly to a file of its own.",
        ),
        Obstacle::Edited { .. } => (
            "it was edited, or joined with others by `-r`, after it was compiled, and compiling it again would undo that",
            "Move its loops to a file that is linked as it was compiled.",
        ),
        Obstacle::OtherRelease { .. } => (
            "another release of Farside compiled it, and its bitcode may not do what its machine code does",
            "Build the program again from clean.",
        ),
        Obstacle::UnrepeatablePasses { .. } => (
            "options such as -mllvm steered its compilation, and another could change the last bits of its arithmetic",
            "Build it without those, or move its floating-point arithmetic to a file of its own.",
        ),
        Obstacle::LooseArithmetic { .. } => (
            "-ffast-math, `omp simd` or their like let the compiler choose its results, and tuning would change those",
            "Build it without them, or move the arithmetic that needs them to a file of its own, without -flto.",
        ),
        Obstacle::GuardedDepth { .. } => (
            "the program may measure the depth of its stack below it, and a tuned frame is larger",
            "Move its loops to functions that call neither that check nor anything through a pointer.",
        ),
        Obstacle::InvalidRewrite { .. } => (
            "Farside could not rewrite it correctly",
            "That is a bug in Farside: please report it. The function gets its data by page faults.",
        ),
        Obstacle::TooMuchWork { .. } => (
            "rewriting it would take too long",
            "Split it, and keep the parts apart with `noinline`. The function gets its data by page faults.",
        ),
        Obstacle::Unsupported { what } => {
            return (
                format!("the loop holds {what}"),
                "Move that out of the loop, or into a function that is seldom called.",
            );
        }
    };
    (reason.to_owned(), advice)
}

/// A symbol as its Rust or C++ source spells it.
pub fn demangle(symbol: &str) -> String {
    let cpp =
        || cpp_demangle::Symbol::new(symbol).ok()?.demangle(&cpp_demangle::DemangleOptions::new().no_params()).ok();
    // A C++ name may pass for a Rust one, which then prints the same way.
    let rust = rustc_demangle::try_demangle(symbol).ok().map(|name| format!("{name:#}"));
    rust.or_else(|| symbol.starts_with("_Z").then(cpp)?).unwrap_or_else(|| symbol.to_owned())
}

#[cfg(test)]
mod tests {
    #[test]
    fn callees_are_named_as_in_their_source() {
        let names =
            ["_ZN5lists13List$LT$T$GT$7reserve17h146777d2082f2f86E", "_ZN5Table4growEm", "f"].map(super::demangle);
        assert_eq!(names, ["lists::List<T>::reserve", "Table::grow", "f"]);
    }
}
