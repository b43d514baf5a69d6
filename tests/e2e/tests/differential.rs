//! Generated programs print the same on far memory as their stock builds do, whatever their plans say.

use std::process::Stdio;

use farside_e2e::{Cluster, root};

fn campaign(family: &str, first: u64, count: u64) {
    let workers = std::thread::available_parallelism().unwrap().get().div_ceil(2).min(8);
    let cluster = Cluster::start(4, &format!("{}MiB", 192 * workers + 64));
    // Any warning fails a program, and a job rightly warns of a lender that gets no core.
    cluster.prefer_lenders();
    let mut fuzzer = cluster.command("farside-differential");
    fuzzer.args([format!("--first={first}"), format!("--count={count}"), format!("--workers={workers}")]);
    fuzzer.args(["--sanitize-every=7", "--family", family]);
    fuzzer.arg("--folder").arg(root().join(format!("target/differential/{family}-from-{first}")));
    // The fuzzer has its own limit on each step, and a long campaign outlasts that of `Run`.
    assert!(fuzzer.stdin(Stdio::null()).status().unwrap().success());
}

#[test]
fn sixteen_programs_agree_and_use_every_kind_of_section() {
    campaign("loops", 0, 16);
}

/// `journal/differential-fuzzer.md` says which bugs these have shown.
#[test]
fn ten_programs_of_other_shapes_agree() {
    campaign("shapes", 101, 10);
}

#[test]
#[ignore = "takes minutes"]
fn eight_jobs_on_four_cores_call_no_lender_slow() {
    const CROWDED: &str = r#"exec taskset -c "$(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0))[:4], sep=",")')" \
        farside playground --lenders 4 --capacity 1600MiB -- farside-differential --count 8 --workers 8 --folder "$0""#;
    let mut fuzzer = farside_e2e::command("sh");
    fuzzer.args(["-c", CROWDED]).arg(root().join("target/differential/crowded"));
    assert!(fuzzer.stdin(Stdio::null()).status().unwrap().success());
}

#[test]
#[ignore = "takes hours"]
fn five_thousand_programs_agree() {
    let number = |name, default| std::env::var(name).map_or(default, |text| text.parse().expect("a number"));
    let (first, count) = (number("DIFFERENTIAL_FIRST_SEED", 1000), number("DIFFERENTIAL_SEEDS", 5000));
    campaign("loops", first, count);
    campaign("shapes", first, count.div_ceil(2));
}
