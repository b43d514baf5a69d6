//! `farside report`: one run's statistics as an HTML page that needs no script, no network and no other file.

mod advice;
mod charts;
mod figures;
mod lines;

use std::cmp::Reverse;
use std::fmt::Write;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use farside_launch::{BudgetSample, Stats};

use charts::{Band, bar, legend, stacked_areas};
use farside_cluster::values::show_size;
use figures::{cell, escape, percent, show_time};

const STYLE: &str = include_str!("style.css");

/// For a reader who has not read ARCHITECTURE.md. Only the kinds that a run used are shown.
const KINDS: [(&str, &str); 10] = [
    ("pinned", "kept local while it is in use"),
    ("tile", "a moving range, mapped ahead of the loop"),
    ("stream", "read in order, ahead of the loop"),
    ("fields", "only the used columns of each row move"),
    ("combining", "appended to, so nothing is fetched"),
    ("gather", "random reads, fetched thousands at a time"),
    ("scatter", "random writes, sent thousands at a time"),
    ("shared", "the cache that all threads share, for the general tier and for updates under locks or atomics"),
    ("ranking", "the links of a long list, followed from thousands of places at once"),
    ("fallback", "page faults, for all that no tuned loop asked for"),
];

const EXAMPLES: &str = "\
Example:
  farside run --local-memory 512MiB --stats run.json -- ./job.tuned
  farside report run.json             (writes run.html)";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Options {
    /// The file that `farside run --stats` wrote
    stats: PathBuf,
    /// Where to write the page [default: beside the statistics, ending in .html]
    #[arg(short, long, value_name = "FILE")]
    output: Option<PathBuf>,
}

pub fn run(options: &Options) -> Result<()> {
    let input = options.stats.display();
    let json = std::fs::read(&options.stats).with_context(|| format!("cannot read {input}"))?;
    ensure!(!json.is_empty(), "{input} is empty: its job could not write it. Is its folder writable?");
    let foreign = || format!("{input} is not from `farside run --stats`");
    let stats: Stats = serde_json::from_slice(&json).with_context(foreign)?;
    // Every key is optional, so any JSON object parses.
    ensure!(stats.local_memory_bytes > 0, foreign());
    let output = options.output.clone().unwrap_or_else(|| options.stats.with_extension("html"));
    ensure!(output != options.stats, "the page would overwrite {input}. Name another file with -o");
    std::fs::write(&output, page(&stats)?).with_context(|| format!("cannot write {}", output.display()))?;
    if stats.cut_short {
        eprintln!("{}", cut_short(&stats));
    }
    eprintln!("Wrote {}; open it in a browser.", output.display());
    Ok(())
}

fn cut_short(stats: &Stats) -> String {
    let time = show_time(stats.elapsed_seconds);
    format!("This run was cut short, or is still going on. The figures are those of its first {time}.")
}

fn page(stats: &Stats) -> Result<String, std::fmt::Error> {
    let program = escape(&stats.program);
    let mut html = String::from("<!DOCTYPE html>\n<html lang=\"en\"><head><meta charset=\"utf-8\">\n");
    writeln!(html, "<meta name=\"viewport\" content=\"width=device-width, initial-scale=1\">")?;
    writeln!(html, "<title>{program} on Farside</title><style>\n{STYLE}</style></head>")?;
    writeln!(html, "<body><h1>{program} <small>on Farside</small></h1>")?;
    for part in [summary, lines::table, budget, sections, prefetches, lenders] {
        part(&mut html, stats)?;
    }
    Ok(html + "</body></html>\n")
}

fn summary(html: &mut String, stats: &Stats) -> std::fmt::Result {
    let (local, far) = (show_size(stats.local_memory_bytes), show_size(stats.peak_far_bytes));
    let by_faults = percent(stats.fault_bytes as f64, stats.fetched_bytes as f64);
    let (longest, p99) = (show_time(stats.stall_max_seconds), show_time(stats.stall_p99_seconds));
    let end = if stats.cut_short { "the last record" } else { "exit" };
    let figures = [
        ("Run time", show_time(stats.elapsed_seconds), format!("from start to {end}")),
        ("Local memory", local, format!("for a peak of {far}")),
        ("Read", show_size(stats.fetched_bytes), format!("{by_faults} of it by faults")),
        ("Written", show_size(stats.written_bytes), "counting both copies".to_owned()),
        ("Stalled, all threads", show_time(stats.stall_seconds), format!("p99 {p99}<br>longest {longest}")),
    ];
    html.push_str("<dl>");
    for (name, figure, note) in figures {
        writeln!(html, "<div><dt>{name}</dt><dd><b>{figure}</b>{note}</dd></div>")?;
    }
    writeln!(html, "</dl>")?;
    let advice: Vec<_> = stats.cut_short.then(|| cut_short(stats)).into_iter().chain(advice::advise(stats)).collect();
    if !advice.is_empty() {
        writeln!(html, "<ul class=\"advice\"><li>{}</ul>", advice.join("\n<li>"))?;
    }
    Ok(())
}

fn budget(html: &mut String, stats: &Stats) -> std::fmt::Result {
    writeln!(html, "<h2>The local budget over time</h2>")?;
    if stats.budget.len() < 2 {
        return writeln!(html, "<p>The run was too short to be sampled.</p>");
    }
    let band = |name, bytes: fn(&BudgetSample) -> u64| Band { name, bytes: stats.budget.iter().map(bytes).collect() };
    let bands = [
        band("code, stacks, metadata, page tables and sockets", |sample| {
            sample.other_bytes + sample.page_table_bytes + sample.socket_bytes
        }),
        band("pinned objects", |sample| sample.pinned_bytes),
        band("loops' buffers", |sample| sample.buffer_bytes),
        band("mapped lines", |sample| sample.mapped_bytes),
        band("fallback pages", |sample| sample.fallback_bytes),
    ];
    let times: Vec<_> = stats.budget.iter().map(|sample| sample.at_seconds).collect();
    legend(html, bands.iter().map(|band| band.name.to_owned()))?;
    html.push_str("<div class=\"scroll\">");
    stacked_areas(html, &times, &bands, stats.local_memory_bytes)?;
    writeln!(html, "</div>")
}

fn sections(html: &mut String, stats: &Stats) -> std::fmt::Result {
    writeln!(html, "<h2>Traffic by section</h2>")?;
    let mut sections: Vec<_> = stats.sections.iter().collect();
    sections.sort_by(|a, b| b.stall_seconds.total_cmp(&a.stall_seconds).then(b.fetched_bytes.cmp(&a.fetched_bytes)));
    let Some(longest) = sections.first().map(|section| section.stall_seconds) else {
        return writeln!(html, "<p>No section was used.</p>");
    };
    let header = "<th>Source<th>Section<th class=n>Line size<th class=n>Read<th class=n>Written<th class=n>Misses\
                  <th class=n>Stalled<th class=plot>";
    writeln!(html, "<div class=\"scroll\"><table><tr>{header}")?;
    for section in &sections {
        write!(html, "<tr><td><code>{}</code><td>{}", escape(&section.site), escape(&section.kind))?;
        for bytes in [section.line_bytes, section.fetched_bytes, section.written_bytes] {
            cell(html, (bytes > 0).then(|| show_size(bytes)))?;
        }
        cell(html, (section.misses > 0).then(|| section.misses.to_string()))?;
        cell(html, (section.stall_seconds > 0.0).then(|| show_time(section.stall_seconds)))?;
        html.push_str("<td>");
        bar(html, &[section.stall_seconds], longest)?;
    }
    html.push_str("</table></div><p class=\"note\">");
    for (kind, meaning) in KINDS.iter().filter(|(kind, _)| sections.iter().any(|section| section.kind == *kind)) {
        writeln!(html, "<b>{kind}</b>: {meaning}.")?;
    }
    writeln!(html, "A <b>miss</b> is an access whose bytes had not been fetched ahead.</p>")
}

fn prefetches(html: &mut String, stats: &Stats) -> std::fmt::Result {
    writeln!(html, "<h2>Prefetches</h2>")?;
    let prefetch = stats.prefetch;
    let parts =
        [("used in time", prefetch.used_bytes), ("late", prefetch.late_bytes), ("wasted", prefetch.wasted_bytes)];
    let total = parts.iter().fold(0, |sum: u64, (_, bytes)| sum.saturating_add(*bytes));
    if total == 0 {
        return writeln!(html, "<p>Nothing was prefetched.</p>");
    }
    html.push_str("<div class=\"fates\">");
    legend(
        html,
        parts
            .iter()
            .map(|&(name, bytes)| format!("{name}: {} ({})", show_size(bytes), percent(bytes as f64, total as f64))),
    )?;
    bar(html, &parts.map(|(_, bytes)| bytes as f64), total as f64)?;
    writeln!(html, "</div>")
}

fn lenders(html: &mut String, stats: &Stats) -> std::fmt::Result {
    writeln!(html, "<h2>Traffic by lender</h2>")?;
    let mut lenders: Vec<_> =
        stats.lenders.iter().map(|each| (each.fetched_bytes.saturating_add(each.written_bytes), each)).collect();
    lenders.sort_by_key(|&(bytes, _)| Reverse(bytes));
    let Some(&(most_bytes, _)) = lenders.first() else { return writeln!(html, "<p>No lender was used.</p>") };
    legend(html, ["read", "written"].map(str::to_owned).into_iter())?;
    writeln!(
        html,
        "<div class=\"scroll\"><table><tr><th>Lender<th class=n>Read<th class=n>Written<th class=\"plot wide\">"
    )?;
    for (_, lender) in lenders {
        let (read, written) = (show_size(lender.fetched_bytes), show_size(lender.written_bytes));
        write!(html, "<tr><td><code>{}</code><td class=n>{read}<td class=n>{written}<td>", escape(&lender.address))?;
        bar(html, &[lender.fetched_bytes as f64, lender.written_bytes as f64], most_bytes as f64)?;
    }
    writeln!(html, "</table></div>")
}

#[cfg(test)]
mod tests {
    use farside_launch::{LenderStats, SectionStats};

    use super::*;

    #[test]
    fn a_run_that_did_nothing_has_a_page_without_holes() {
        let idle = Stats {
            sections: vec![SectionStats::default()],
            lines: vec![farside_launch::LineStats::default()],
            lenders: vec![LenderStats::default()],
            budget: vec![BudgetSample::default(); 2],
            ..Stats::default()
        };
        for stats in [Stats::default(), idle] {
            let html = page(&stats).unwrap();
            assert!(!html.contains("NaN") && !html.contains("inf"), "{html}");
        }
    }

    #[test]
    fn names_from_the_program_cannot_become_markup() {
        let sections = vec![SectionStats { site: "<script>.cpp:1".into(), ..SectionStats::default() }];
        assert!(
            !page(&Stats { program: "<script>".into(), sections, ..Stats::default() }).unwrap().contains("<script")
        );
    }
}
