//! What a rehearsal prints: the slowdown, and the costliest source lines with a remedy for each.

use std::fmt::{self, Write};

use farside_launch::Stats;

use super::take::Take;
use crate::remedy::{cause, remedy};
use crate::values::show_size;

const LINES_SHOWN: usize = 3;

pub fn render(local: &Take, far: &Take, stats: &Stats) -> Result<String, fmt::Error> {
    let mut text = String::new();
    let (peak, budget) = (show_size(local.peak_bytes), show_size(stats.local_memory_bytes));
    let share = 100.0 * stats.local_memory_bytes as f64 / local.peak_bytes as f64;
    let (read, written) = (show_size(stats.fetched_bytes), show_size(stats.written_bytes));
    writeln!(text, "All local: {:.2} s, with a peak of {peak}", local.seconds)?;
    writeln!(text, "Far:       {:.2} s, in {budget} ({share:.0}% of that); read {read}, wrote {written}", far.seconds)?;
    writeln!(
        text,
        "Slowdown:  {:.2}x, from one run of each, with the lenders on this machine's cores",
        far.seconds / local.seconds
    )?;
    if stats.fetched_bytes + stats.written_bytes == 0 {
        writeln!(
            text,
            "\nThe job never used far memory. Try a larger input; and note that child processes stay local."
        )?;
        return Ok(text);
    }
    writeln!(text, "\nThe costliest lines, by their share of the time that far memory took:")?;
    let costly = stats.lines.iter().filter(|line| line.overhead.seconds() > 0.0);
    for (rank, line) in (1..).zip(costly.take(LINES_SHOWN)) {
        let share = 100.0 * line.overhead.seconds() / stats.overhead.seconds();
        let (cause, remedy) = (cause(&line.overhead), remedy(&line.site, &line.overhead));
        writeln!(text, "{rank}. {}: {share:.0}%, mostly {cause}\n   {remedy}.", line.site)?;
    }
    Ok(text)
}
