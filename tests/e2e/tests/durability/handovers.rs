//! One thread's bytes reach the next, whichever route wrote them and whichever reads them.

use farside_e2e::{Cluster, Program, Run};

#[test]
fn every_route_sees_the_appends_and_the_zeros_of_every_other() {
    let (program, cluster) = (Program::compile("relay_race.cpp", &["-w"]), Cluster::start(4, "400MiB"));
    let (tuned, arguments) = (program.tune(&["24", "150", "1"]), ["48", "150", "13"]);
    let mut job = cluster.run(&["--local-memory", "64MiB", "--without", "governor"], tuned);
    assert_eq!(job.args(arguments).success(), program.stock_output(&arguments));
}
