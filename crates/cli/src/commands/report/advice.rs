//! What stands out in a run, and what to do about it. `docs/jobs/slow-jobs.md` says the same at more length.

use farside_launch::{PrefetchStats, Stats};

use super::figures::{escape, percent, show_time};
use farside_supervisor::remedy::remedy;

/// A run whose threads together waited for less than this share of its time needs no advice.
const HARMLESS_STALL_SHARE: f64 = 0.1;
/// More than this share of the reads by faults, or of the prefetches late or wasted, is worth a word.
const NOTABLE_SHARE: f64 = 0.25;
/// A job that reads its heap this many times over is probably short of local memory.
const MANY_PASSES: u64 = 20;

/// Sentences in HTML, the most useful first.
pub fn advise(stats: &Stats) -> Vec<String> {
    if stats.stall_seconds <= HARMLESS_STALL_SHARE * stats.elapsed_seconds && stats.thrashing_seconds == 0.0 {
        return Vec::new();
    }
    let notable = |part: u64, whole: f64| (part as f64 > NOTABLE_SHARE * whole).then(|| percent(part as f64, whole));
    let PrefetchStats { late_bytes, wasted_bytes, .. } = stats.prefetch;
    let passes = stats.fetched_bytes.checked_div(stats.peak_far_bytes).filter(|&passes| passes >= MANY_PASSES);
    let sentences = [
        (stats.thrashing_seconds > 0.0)
            .then(|| format!("The job was thrashing for {}.", show_time(stats.thrashing_seconds))),
        worst_line(stats),
        notable(stats.fault_bytes, stats.fetched_bytes as f64)
            .map(|share| format!("{share} of the reads came by page faults, the slow way.")),
        passes.map(|passes| {
            format!(
                "The job read {passes} times its peak size. If its work does not call for that, something that it uses \
                 over and over does not fit: raise <code>--local-memory</code>."
            )
        }),
        notable(wasted_bytes, stats.fetched_bytes as f64).map(|share| {
            format!(
                "{share} of the reads were prefetched and never used. Tuning on an input more like this one may help."
            )
        }),
        notable(late_bytes, stats.fetched_bytes as f64).map(|share| {
            format!(
                "{share} of the reads were prefetched, but came late. The lenders' cores or the link are the limit."
            )
        }),
    ];
    sentences.into_iter().flatten().collect()
}

fn worst_line(stats: &Stats) -> Option<String> {
    let worst = stats.lines.first().filter(|line| line.overhead.seconds() > 0.0)?;
    let (share, site) = (percent(worst.overhead.seconds(), stats.overhead.seconds()), escape(&worst.site));
    let remedy = remedy(worst);
    let as_html =
        |(index, piece): (usize, &str)| if index % 2 == 1 { format!("<code>{piece}</code>") } else { piece.into() };
    let remedy: String = remedy.split('`').enumerate().map(as_html).collect();
    Some(format!("{share} of the time that far memory took was at <code>{site}</code>. {remedy}."))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn faults_are_mentioned_only_if_the_job_waited() {
        let stats = Stats { fetched_bytes: 100, fault_bytes: 90, elapsed_seconds: 10.0, ..Stats::default() };
        assert_eq!(advise(&stats), [""; 0]);
        let advice = advise(&Stats { stall_seconds: 5.0, ..stats });
        assert!(matches!(&advice[..], [only] if only.starts_with("90.0% of the reads came by page faults")));
    }
}
