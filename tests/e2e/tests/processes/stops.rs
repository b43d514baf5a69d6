//! A process stops although one of its threads waits for the runtime's.

use farside_e2e::{Cluster, Program, Run};

fn run(source: &str) -> String {
    Cluster::start(3, "256MiB").run(&["--local-memory=64MiB"], Program::compile(source, &[]).stock).success()
}

#[test]
fn a_process_stops_while_a_thread_writes_far_memory_to_a_file() {
    run("process/stops.c");
}
