//! How often each rewrite fired, and how often what it made moved data. Agreement means little if neither happens.

use std::collections::BTreeMap;
use std::fmt;

use anyhow::{Context, Result};
use farside_launch::Stats;
use farside_plan::{Document, Outcome, Report};
use object::{Object, ObjectSection};

use crate::generate::Family;

/// The kinds of section that move data, and the one rewrite that makes no section. A guard only checks.
const KINDS: [&str; 8] = ["tile", "stream", "fields", "combining", "gather", "scatter", "shared", CHUNKS];
/// Ranking runs in about one program of five, if the governor's timed trials favour it; and programs of loops get a growth log
/// only from a random plan. So only a long campaign of them must have these.
const RARE_KINDS: [&str; 2] = ["ranking", "growth"];
/// A campaign of so many programs of a family fails unless these kinds were made and used.
const DEMANDS: [(Family, u64, &[&str]); 3] =
    [(Family::Loops, 16, &KINDS), (Family::Loops, 200, &RARE_KINDS), (Family::Shapes, 10, &["growth"])];
const CHUNKS: &str = "chunks";
/// A generated program imports this only if the pass has lengthened its OpenMP chunks.
const CHUNKS_IMPORT: &[u8] = b"__kmpc_bound_num_threads";

#[derive(Clone, Copy, Default)]
struct Counts {
    fired: u64,
    ran: u64,
    moved_bytes: u64,
}

/// Counts for each kind of section.
#[derive(Default)]
pub struct Coverage(BTreeMap<String, Counts>);

impl Coverage {
    /// Counts the sections that the pass put in a tuned executable.
    pub fn add_program(&mut self, executable: &[u8]) -> Result<()> {
        let file = object::File::parse(executable)?;
        let report = file.section_by_name(Report::ELF_SECTION).context("the tuned program has no report")?;
        for remark in Report::from_bytes(report.data()?)?.remarks {
            let Outcome::Rewritten(sections) = remark.outcome else { continue };
            for section in sections {
                self.0.entry(format!("{:?}", section.kind).to_lowercase()).or_default().fired += 1;
            }
        }
        let has_chunks = file.imports()?.iter().any(|import| import.name() == CHUNKS_IMPORT);
        self.0.entry(CHUNKS.into()).or_default().fired += u64::from(has_chunks);
        Ok(())
    }

    /// Counts a run in which OpenMP got longer chunks than the program asked for.
    pub fn add_chunks(&mut self, were_lengthened: bool) {
        self.0.entry(CHUNKS.into()).or_default().ran += u64::from(were_lengthened);
    }

    /// Counts the sections that moved data in a run.
    pub fn add_run(&mut self, stats: Stats) {
        for section in stats.sections {
            let moved_bytes = section.fetched_bytes + section.written_bytes;
            let counts = self.0.entry(section.kind).or_default();
            counts.ran += u64::from(moved_bytes > 0);
            counts.moved_bytes += moved_bytes;
        }
    }

    /// The sum of two.
    pub fn merge(mut self, other: Self) -> Self {
        for (kind, more) in other.0 {
            let counts = self.0.entry(kind).or_default();
            counts.fired += more.fired;
            counts.ran += more.ran;
            counts.moved_bytes += more.moved_bytes;
        }
        self
    }

    /// The kinds that never ran, of those that so many programs should use.
    pub fn gaps(&self, family: Family, programs: u64) -> Vec<&'static str> {
        let demands = DEMANDS.into_iter().filter(|&(of, fewest, _)| of == family && programs >= fewest);
        let kinds = demands.flat_map(|(.., kinds)| kinds).copied();
        kinds.filter(|&kind| self.0.get(kind).is_none_or(|counts| counts.ran == 0)).collect()
    }
}

impl fmt::Display for Coverage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{:10}{:>10}{:>10}{:>12}", "section", "fired", "ran", "moved MiB")?;
        self.0.iter().try_for_each(|(kind, Counts { fired, ran, moved_bytes })| {
            writeln!(f, "{kind:10}{fired:10}{ran:10}{:12}", moved_bytes >> 20)
        })
    }
}
