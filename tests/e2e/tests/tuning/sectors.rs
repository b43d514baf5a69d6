//! A loop that locks, counts and grows lists at random is right through sectors, whenever a signal may come.

use farside_e2e::{Cluster, Program, Run, command, scratch};
use farside_launch::Stats;

#[test]
fn a_group_by_survives_handlers_that_touch_its_lines() {
    let program = Program::compile("sectors.c", &["-pthread"]);
    let tuned = program.tune(&["100000"]);
    let explanation = command("farside").arg("explain").arg(&tuned).success();
    let is_shared = explanation.lines().any(|line| line.trim_start().starts_with("shared"));
    assert!(is_shared, "no section is shared, so this test would prove nothing:\n{explanation}");

    let cluster = Cluster::start(4, "256MiB");
    let output = cluster.run(&["--local-memory", "48MiB"], &tuned).arg("700000").finish().success_within(48);
    assert_eq!(output, program.stock_output(&["700000"]));
}

#[test]
fn a_handler_that_calls_rewritten_code_stays_within_its_small_stack() {
    let tuned = Program::compile("handlers.c", &[]).tune(&["2000000", "400000"]);
    let cluster = Cluster::start(4, "256MiB");
    let run = cluster.run(&["--local-memory", "48MiB"], &tuned).args(["12000000", "100000"]).finish();
    assert_eq!(run.success_within(48).trim(), "12200000");
}

#[test]
fn mutexes_among_shared_data_exclude_the_c_library_too() {
    const ROWS: u64 = 2_000_000;
    let (program, rows, folder) = (Program::compile("mutexes.c", &[]), ROWS.to_string(), scratch());
    let (tuned, stats) = (program.tune(&["400000"]), folder.path().join("stats.json"));
    let cluster = Cluster::start(4, "256MiB");
    let options = ["--local-memory", "48MiB", "--stats", stats.to_str().unwrap()];
    let output = cluster.run(&options, &tuned).arg(&rows).finish().success_within(48);
    assert_eq!(output, program.stock_output(&[&rows]));
    let stats: Stats = serde_json::from_slice(&std::fs::read(stats).unwrap()).unwrap();
    assert!(stats.faults < ROWS / 8, "{} faults: the mutexes were not in sectors", stats.faults);
}
