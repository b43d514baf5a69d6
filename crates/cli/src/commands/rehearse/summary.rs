//! What a rehearsal prints: the slowdown in each budget, what to ask for, and the costliest lines with a remedy for each.

use std::fmt::{self, Display, Formatter};

use farside_launch::Stats;

use super::curve::{Bounds, Point, TARGETS, least_budget};
use super::take::Take;
use crate::table;
use farside_cluster::values::show_size;
use farside_supervisor::remedy::{cause, remedy};

const LINES_SHOWN: usize = 3;
const BAR_CHARACTERS: u8 = 30;

pub struct Summary<'a> {
    pub local: &'a Take,
    pub points: &'a [Point],
    /// Of the last far run.
    pub stats: &'a Stats,
    /// The most that a far run which ended had on the lenders.
    pub reserved_bytes: u64,
}

impl Display for Summary<'_> {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let needs = self.local.needs();
        let (data, code) = (show_size(needs.data_bytes), show_size(needs.code_bytes + needs.input_bytes));
        writeln!(f, "All local: {:.2} s, with {data} of data and {code} of code and mapped files", self.local.seconds)?;
        writeln!(f, "\nSlowdown: from one run in each budget, with the lenders on this machine's cores")?;
        self.chart(f)?;
        // The figures end with the first process, and a step that outlives it may grow afterwards.
        let has_traffic = self.stats.fetched_bytes + self.stats.written_bytes > 0;
        if !has_traffic && self.reserved_bytes <= self.stats.peak_reserved_bytes {
            return writeln!(f, "\nThe job never used far memory. Try a larger input.");
        }
        writeln!(f)?;
        if self.points.len() > 1 {
            TARGETS.into_iter().try_for_each(|target| self.least_budget(f, target))?;
        }
        if self.reserved_bytes > 0 {
            writeln!(f, "This input needs --reserve {}MiB.", self.reserved_bytes.div_ceil(1 << 20))?;
        }
        if !needs.is_telling() {
            writeln!(f, "This rehearsal cannot tell how a larger input would fare: it is too small.")?;
        }
        if has_traffic { self.costliest_lines(f) } else { Ok(()) }
    }
}

impl Summary<'_> {
    fn chart(&self, f: &mut Formatter) -> fmt::Result {
        let row = |point: &Point| {
            let sign = if point.was_stopped { "over " } else { "" };
            [
                show_size(point.budget_bytes),
                format!("{:.0}%", self.local.needs().local_percent(point.budget_bytes)),
                format!("{sign}{:.2} s", point.slowdown * self.local.seconds),
                format!("{sign}{:.2}x", point.slowdown),
            ]
        };
        let table = table::render(["BUDGET", "DATA LOCAL", "TIME", "SLOWDOWN"], 0, self.points.iter().map(row));
        let step = self.points.iter().map(|it| it.slowdown).fold(TARGETS[1], f64::max) / f64::from(BAR_CHARACTERS);
        let length = |point: &Point| (0..BAR_CHARACTERS).filter(|&at| f64::from(at) * step < point.slowdown).count();
        let bars = std::iter::once(0).chain(self.points.iter().map(length)).map(|length| "#".repeat(length));
        table.lines().zip(bars).try_for_each(|(line, bar)| writeln!(f, "{}", format!("{line}  {bar}").trim_end()))
    }

    fn least_budget(&self, f: &mut Formatter, target: f64) -> fmt::Result {
        let show = |bytes| format!("{} ({:.0}%)", show_size(bytes), self.local.needs().local_percent(bytes));
        let Bounds { too_little_bytes, enough_bytes } = least_budget(self.points, target);
        let finding = match (enough_bytes.map(show), too_little_bytes.map(show)) {
            (Some(enough), Some(too_little)) => format!("{enough} is enough, and {too_little} is not"),
            (Some(enough), None) => format!("{enough} is enough, and less may be"),
            (None, _) => format!("it takes more than {}", show(self.points[0].budget_bytes)),
        };
        writeln!(f, "For {target}x, {finding}.")
    }

    fn costliest_lines(&self, f: &mut Formatter) -> fmt::Result {
        let stats = self.stats;
        let [budget, read, written] =
            [stats.local_memory_bytes, stats.fetched_bytes, stats.written_bytes].map(show_size);
        writeln!(
            f,
            "\nIn {budget} it read {read}, and wrote {written}. The lines that took most of far memory's time:"
        )?;
        let costly = stats.lines.iter().filter(|line| line.overhead.seconds() > 0.0);
        (1..).zip(costly.take(LINES_SHOWN)).try_for_each(|(rank, line)| {
            let share = 100.0 * line.overhead.seconds() / stats.overhead.seconds();
            let (cause, remedy) = (cause(&line.overhead), remedy(line));
            writeln!(f, "{rank}. {}: {share:.0}%, mostly {cause}\n   {remedy}.", line.site)
        })
    }
}
