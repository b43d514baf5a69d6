//! Why a place in a program is slow, and what its user can do about that. `docs/jobs/slow-jobs.md` says the same at more length.

use farside_cluster::values::show_size;
use farside_launch::{Build, LineStats, Overhead};
use farside_wire::JobId;

use crate::os::tools;

/// For each of [`Overhead::parts`].
const CAUSES: [&str; 5] = [
    "waiting for page faults",
    "waiting for data that was not fetched ahead",
    "waiting for lenders",
    "looking ahead",
    "copying to and from the network",
];

/// The Python packages for which `farside tune --packages` has recipes. It leaves other wheels as they are.
const TUNABLE_PACKAGES: [&str; 3] = ["numpy", "pandas", "scipy"];
/// The libraries of numpy's that a script calls with no Python frame between.
const TUNABLE_LIBRARY: &str = "_multiarray_umath";

/// What most of the `overhead` is.
pub fn cause(overhead: &Overhead) -> &'static str {
    CAUSES[largest(overhead)]
}

/// Advice on a slow `line`, for the user of this installation.
pub fn remedy(line: &LineStats) -> String {
    advise(line, tools::beside_us(tools::TUNER).is_ok_and(|tuner| tuner.exists()))
}

/// The last sentence of a warning, if the `job`'s pagers know what they lack.
pub(crate) fn more_memory(job: JobId, shortfall_bytes: u64) -> String {
    if shortfall_bytes == 0 {
        return String::new();
    }
    // A budget keeps a twentieth free, and a sixteenth for pages that are on their way out.
    let mib = (shortfall_bytes + shortfall_bytes / 8).div_ceil(1 << 20);
    format!(
        ": about {} more for the whole job would end this, as by `farside budget {job} +{mib}MiB`",
        show_size(mib << 20)
    )
}

fn advise(line: &LineStats, can_tune: bool) -> String {
    let &LineStats { ref site, ref overhead, build, .. } = line;
    let is_python = site.contains(".py:") || site.contains(".cpython-") || site.contains(".abi3.so");
    let has_source = site.rsplit_once(':').is_some_and(|(_, line)| line.parse::<u32>().is_ok());
    let callee = site.split_once(" (").map_or(site.as_str(), |(_, callee)| callee);
    let has_recipe = is_python && TUNABLE_PACKAGES.iter().chain([&TUNABLE_LIBRARY]).any(|name| callee.contains(name));
    let is_tunable = has_recipe || matches!(build, Build::FromSource | Build::Tunable);
    let advice = match largest(overhead) {
        2 => {
            "The link or the lenders' cores are the limit. Add lenders, or move fewer bytes (narrower types, fewer passes)"
        }
        4 => "Move fewer bytes (narrower types, fewer passes)",
        _ if is_python && has_source || site.ends_with("interpreter") => {
            "Nothing can prefetch for Python's own objects. Keep this data in arrays"
        }
        0 if is_python && build == Build::Tuned => {
            "The tuned packages do not prefetch here. Sort or partition the data first"
        }
        0 if is_python && !is_tunable => {
            "Tuning leaves published wheels of this library as they are. Sort or partition the data first"
        }
        0 if build == Build::Tuned && can_tune => "`farside explain` says why its tuning does not prefetch here",
        0 if !is_tunable => "Nothing prefetches for this code. Access the data in order",
        0 if !can_tune => "Access the data in order, or install the package farside-compiler to tune this code",
        0 if build == Build::FromSource && !has_recipe => {
            "Access the data in order, or rebuild this code with Farside's compilers and run `farside tune`"
        }
        0 if is_python => "Rebuild its libraries with `farside tune --packages`, or else sort the data first",
        0 => "Run `farside tune` on a typical input",
        _ if !has_source => "This code does not prefetch well. Access the data in order",
        1 => "Its addresses cannot be computed ahead. Keep this data in an array",
        _ => "Compute a batch of indices in one loop, and use them in the next",
    };
    format!("{advice}. More --local-memory helps too")
}

fn largest(overhead: &Overhead) -> usize {
    let parts = overhead.parts();
    (0..parts.len()).max_by(|&a, &b| parts[a].total_cmp(&parts[b])).unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_commands_that_can_help_and_are_installed_are_advised() {
        let advice = |site: &str, build, can_tune| {
            let overhead = Overhead { fault_seconds: 1.0, ..Overhead::default() };
            advise(&LineStats { site: site.into(), build, overhead, ..LineStats::default() }, can_tune)
        };
        assert!(advice("job.c:3", Build::Tunable, true).contains("`farside tune` on"));
        assert!(advice("job.c:3", Build::FromSource, true).contains("rebuild this code"));
        assert!(advice("job.c:3", Build::Tuned, true).starts_with("`farside explain`"));
        assert!(advice("job.py:3 (merge in pandas)", Build::Stock, true).contains("`farside tune --packages`"));
        for (site, build, can_tune) in [
            ("job.c:3", Build::Tunable, false),
            ("job.c:3", Build::Tuned, false),
            ("gc.c:3", Build::Stock, true),
            ("numpy_job.py:3 (collect in polars)", Build::Stock, true),
            ("job.py:3 (merge in pandas)", Build::Stock, false),
            ("job.py:3 (merge in pandas)", Build::Tuned, true),
            ("job.py:3", Build::Stock, true),
            ("main in job", Build::Stock, true),
        ] {
            assert!(!advice(site, build, can_tune).contains("`farside"), "{site}");
        }
    }
}
