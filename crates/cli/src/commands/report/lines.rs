//! The table of what each source line has cost.

use std::fmt::{Result, Write};

use farside_launch::Stats;

use super::charts::{bar, legend};
use super::figures::{cell, escape, percent, show_time};

/// In the order of `Overhead::parts`.
const PARTS: [&str; 5] = ["page faults", "misses", "waiting for lenders", "looking ahead", "in the runtime"];
/// The statistics file has them all.
const MAX_ROWS: usize = 25;

pub fn table(html: &mut String, stats: &Stats) -> Result {
    writeln!(html, "<h2>Costs by source line</h2>")?;
    let Some(longest) = stats.lines.first().map(|line| line.overhead.seconds()) else {
        return writeln!(html, "<p>No cost was sampled.</p>");
    };
    let (overhead, program) = (stats.overhead.seconds(), stats.program_seconds);
    let (share, program) = (percent(overhead, overhead + program), show_time(program));
    writeln!(html, "<p>Far memory took {share} of the threads' time. The program's own code ran for {program}.</p>")?;
    let name = |(name, seconds)| format!("{name}: {}", show_time(seconds));
    legend(html, PARTS.into_iter().zip(stats.overhead.parts()).map(name))?;
    let header =
        "<th>Source<th class=n>Faults<th class=n>Misses<th class=n>Fetch rounds<th class=n>Time<th class=plot>";
    writeln!(html, "<div class=\"scroll\"><table><tr>{header}")?;
    for line in stats.lines.iter().take(MAX_ROWS) {
        write!(html, "<tr><td><code>{}</code>", escape(&line.site))?;
        for count in [line.faults, line.misses, line.fetch_rounds] {
            cell(html, (count > 0).then(|| count.to_string()))?;
        }
        let seconds = line.overhead.seconds();
        cell(html, (seconds > 0.0).then(|| show_time(seconds)))?;
        html.push_str("<td>");
        bar(html, &line.overhead.parts(), longest)?;
    }
    html.push_str("</table></div><p class=\"note\">");
    if stats.lines.len() > MAX_ROWS {
        writeln!(html, "{} cheaper lines are not shown.", stats.lines.len() - MAX_ROWS)?;
    }
    writeln!(
        html,
        "Each line's share is estimated from samples. A library's costs are charged to the line that called it.</p>"
    )
}
