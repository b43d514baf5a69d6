//! Why a place in a program is slow, and what its user can do about that. `docs/slow-jobs.md` says the same at more length.

use farside_launch::Overhead;

use crate::os::tools;

/// For each of [`Overhead::parts`].
const CAUSES: [&str; 5] = [
    "waiting for page faults",
    "waiting for data that was not fetched ahead",
    "waiting for lenders",
    "looking ahead",
    "copying to and from the network",
];

/// What most of the `overhead` is.
pub fn cause(overhead: &Overhead) -> &'static str {
    CAUSES[largest(overhead)]
}

/// Advice on the `overhead` at a `site`, for the user of this installation.
pub fn remedy(site: &str, overhead: &Overhead) -> String {
    advise(site, overhead, tools::beside_us(tools::TUNER).is_ok_and(|tuner| tuner.exists()))
}

fn advise(site: &str, overhead: &Overhead, can_tune: bool) -> String {
    let is_python = site.contains(".py:") || site.contains(".cpython-") || site.contains(".abi3.so");
    let has_source = site.rsplit_once(':').is_some_and(|(_, line)| line.parse::<u32>().is_ok());
    let advice = match largest(overhead) {
        2 => {
            "The link or the lenders' cores are the limit. Add lenders, or move fewer bytes (narrower types, fewer passes)"
        }
        4 => "Move fewer bytes (narrower types, fewer passes)",
        _ if is_python && has_source || site.ends_with("interpreter") => {
            "Nothing can prefetch for Python's own objects. Keep this data in arrays"
        }
        0 if is_python && can_tune => "Rebuild its libraries with `farside tune --packages`, or sort the data first",
        0 if has_source && can_tune => {
            "Run `farside tune` on a typical input; if you have, `farside explain` says why nothing prefetches here"
        }
        0 if is_python || has_source => {
            "Access the data in order, or install the package farside-compiler to tune this code"
        }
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
        let advice = |site, can_tune| advise(site, &Overhead { fault_seconds: 1.0, ..Overhead::default() }, can_tune);
        assert!(advice("job.c:3", true).contains("`farside tune` on"));
        assert!(advice("job.py:3 (merge in pandas)", true).contains("`farside tune --packages`"));
        for (site, can_tune) in
            [("job.c:3", false), ("job.py:3 (merge in pandas)", false), ("job.py:3", true), ("main in job", true)]
        {
            assert!(!advice(site, can_tune).contains("`farside"), "{site}");
        }
    }
}
