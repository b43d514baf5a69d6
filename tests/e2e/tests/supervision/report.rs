//! `farside report`'s page as a real browser lays it out.

use std::path::Path;

use farside_e2e::{Cluster, Program, Run, command, scratch};
use farside_launch::{SectionStats, Stats};
use serde::Deserialize;

/// Run in the page, to replace it by a [`Seen`].
const INSPECTOR: &str = include_str!("report.js");

#[derive(Debug, Deserialize)]
struct Seen {
    text: String,
    /// Whatever is cut off, overlaps, is too faint to read, or needs another file.
    flaws: Vec<String>,
    /// How much of the chart's area its bands cover.
    chart_share: f64,
    /// The last table's rows: their first cell, and their bars' width in pixels.
    lenders: Vec<(String, f64)>,
}

/// Makes the page, and insists that it has no flaw on a wide screen, on a narrow one, or in the dark.
fn inspect(stats: &Path) -> Seen {
    let browser = ["chromium-headless-shell", "chromium"].into_iter().find_map(|name| which::which(name).ok());
    let browser = browser.expect("Chromium is installed: run `make browser`");
    command("farside").arg("report").arg(stats).success();
    let page = stats.with_extension("html");
    std::fs::write(&page, std::fs::read_to_string(&page).unwrap() + &format!("<script>{INSPECTOR}</script>")).unwrap();

    let views = [(500, "Light"), (1200, "Dark"), (1200, "Light")].map(|(width, scheme)| {
        // The sandbox cannot be had as root or in a container, and the page is our own.
        let mut browse = command(&browser);
        browse.args(["--headless", "--no-sandbox", "--disable-gpu", "--disable-background-networking", "--dump-dom"]);
        browse.arg(format!("--window-size={width},900"));
        browse.arg(format!("--blink-settings=preferredColorScheme={}", u8::from(scheme == "Light")));
        browse.arg(format!("--user-data-dir={}", stats.with_file_name("browser").display()));
        let document = browse.arg(format!("file://{}", page.display())).success();
        let seen: Seen = serde_json::from_str(document.split("\n@@\n").nth(1).expect("the script ran")).unwrap();
        assert!(seen.flaws.is_empty(), "{width} pixels, {scheme}: {:#?}", seen.flaws);
        seen
    });
    let [.., wide] = views;
    wide
}

#[test]
fn a_real_run_shows_its_budget_stalls_prefetches_and_lenders() {
    let (cluster, folder) = (Cluster::start(4, "128MiB"), scratch());
    let (tuned, file) =
        (Program::job("rollup").tune(&["--mb", "32", "--threads", "2"]), folder.path().join("run.json"));
    let options = ["--local-memory=48MiB", "--stats", file.to_str().unwrap()];
    cluster.run(&options, tuned).args(["--mb", "128", "--threads", "2"]).success();
    let stats: Stats = serde_json::from_slice(&std::fs::read(&file).unwrap()).unwrap();

    let seen = inspect(&file);
    for words in ["The local budget over time", "--local-memory 48.0 MiB", "rollup.cpp:", "used in time", "wasted"] {
        assert!(seen.text.contains(words), "no {words:?} in {}", seen.text);
    }
    assert!((0.05..1.0).contains(&seen.chart_share), "{seen:#?}");
    assert_eq!(seen.lenders.len(), stats.lenders.len());
    let bars = stats.lenders.iter().map(|lender| {
        let (_, pixels) = seen.lenders.iter().find(|(address, _)| *address == lender.address).unwrap();
        (*pixels, (lender.fetched_bytes + lender.written_bytes) as f64)
    });
    let bars: Vec<_> = bars.collect();
    let (most_pixels, most_bytes) = bars.iter().copied().max_by(|a, b| a.1.total_cmp(&b.1)).unwrap();
    assert!(most_pixels > 200.0, "{bars:?}");
    assert!(bars.iter().all(|(pixels, bytes)| (pixels - most_pixels * bytes / most_bytes).abs() < 2.0), "{bars:?}");
}

#[test]
fn a_long_run_with_long_and_hostile_names_still_fits() {
    let name = format!("<img src=x>{}", "long".repeat(60));
    let sample = |hour| farside_launch::BudgetSample {
        at_seconds: 3600.0 * f64::from(hour),
        mapped_bytes: 600 << 30,
        ..Default::default()
    };
    let stats = Stats {
        program: name.clone(),
        local_memory_bytes: 700 << 30,
        fetched_bytes: u64::MAX,
        stall_seconds: 1e6,
        sections: vec![SectionStats { site: name.clone(), stall_seconds: 1e6, misses: u64::MAX, ..Default::default() }],
        budget: (0..24).map(sample).collect(),
        ..Stats::default()
    };
    let folder = scratch();
    stats.write(&folder.path().join("run.json")).unwrap();
    assert!(inspect(&folder.path().join("run.json")).text.contains(&name));
}
