//! A loop that locks, counts and grows lists at random is right through slivers, whenever a signal may come.

use farside_e2e::{Cluster, Program, Run, command};

#[test]
fn a_group_by_survives_handlers_that_touch_its_lines() {
    let program = Program::compile("slivers.c", &["-pthread"]);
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
