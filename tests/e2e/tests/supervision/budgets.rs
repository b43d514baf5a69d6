//! A job keeps to its budget, whatever holds its memory. An order to lower that is met or fails, and never ends the job.

use farside_e2e::{Cluster, Outcome, Program, Run, Running, Signal, command, skip, wait_until};
use farside_launch::memory::process_bytes;
use serde_json::Value;

/// A job that runs `tests/programs/holder.c`.
struct Holder {
    job: Running,
    cluster: Cluster,
}

impl Holder {
    fn start(options: &[&str]) -> Self {
        Self::start_on(Cluster::start(3, "512MiB"), options)
    }

    fn start_on(cluster: Cluster, options: &[&str]) -> Self {
        let job = cluster.run(&[&["--name=holder"], options].concat(), Program::compile("holder.c", &[]).stock).start();
        Self { job, cluster }
    }

    fn hold(&mut self, line: &str) {
        let count = |job: &Running| job.stdout().lines().filter(|it| *it == line).count();
        let before = count(&self.job);
        self.job.send_line(line);
        wait_until(line, || count(&self.job) > before || !self.job.is_running());
        assert!(self.job.is_running(), "{}", self.job.stderr());
    }

    fn order(&self, size: &str) -> Outcome {
        self.cluster.farside(&["budget", "holder", size]).finish()
    }

    fn budget_mib(&self) -> u64 {
        let status: Value = serde_json::from_str(&self.cluster.farside(&["status", "--json"]).success()).unwrap();
        status["jobs"][0]["local_memory_bytes"].as_u64().unwrap() >> 20
    }

    /// Of the program and its children together.
    fn size_mib(&self) -> u64 {
        let output = self.job.stdout();
        let children = output.lines().filter_map(|line| line.strip_prefix("pid ")?.parse().ok());
        let sizes = children.chain([self.job.pid()]).map(|pid| process_bytes(pid, "smaps_rollup", "Pss:").unwrap());
        sizes.sum::<u64>() >> 20
    }

    fn finish_within_its_budget(self) {
        let outcome = self.job.finish();
        assert!(outcome.status == 0 && !outcome.stderr.contains("exceeded"), "{outcome:?}");
    }
}

fn may_pin() -> bool {
    let mut stock = command(Program::compile("holder.c", &[]).stock).start();
    stock.send_line("pinned 100");
    let is_allowed = stock.finish().success() == "pinned 100\n";
    if !is_allowed {
        skip("io_uring may not pin so much");
    }
    is_allowed
}

#[test]
fn a_lowered_budget_is_met_when_the_command_returns_and_small_blocks_keep_to_it() {
    let mut holder = Holder::start(&["--local-memory=4GiB"]);
    holder.hold("table 200");
    holder.order("64MiB").success();
    assert!(holder.size_mib() <= 64);
    holder.hold("blocks 150");
    assert!(holder.size_mib() <= 64);
    holder.finish_within_its_budget();
}

#[test]
fn a_child_that_is_forked_after_a_lowering_keeps_to_the_new_budget() {
    let mut holder = Holder::start(&["--local-memory=2GiB"]);
    holder.hold("table 300");
    holder.order("128MiB").success();
    holder.hold("reader 0");
    wait_until("the parent to make room", || holder.size_mib() <= 128);
    holder.job.finish().success();
}

#[test]
fn an_idle_child_gives_up_what_it_has_read_when_a_raised_budget_falls() {
    let mut holder = Holder::start(&["--local-memory=64MiB"]);
    holder.hold("table 300");
    holder.order("1GiB").success();
    // This ends only if the raised budget has reached the child.
    holder.hold("reader 250");
    holder.order("160MiB").success();
    assert!(holder.size_mib() <= 160);
    holder.finish_within_its_budget();
}

#[test]
fn children_that_read_their_parents_heap_take_their_room_from_its_cache() {
    let mut holder = Holder::start(&["--local-memory=200MiB"]);
    holder.hold("table 300");
    holder.hold("reader 0");
    holder.hold("reader 0");
    wait_until("the job to fit", || holder.size_mib() <= 200);
    holder.job.finish().success();
}

#[test]
fn children_that_keep_reading_a_part_of_their_parents_heap_come_to_hold_it() {
    let mut holder = Holder::start(&["--local-memory=288MiB"]);
    holder.hold("table 400");
    // This ends only when none of them takes faults any more.
    holder.hold("rereaders 4");
    holder.job.finish().success();
}

#[test]
fn a_pool_that_keeps_reading_a_part_of_its_parents_heap_holds_that_once() {
    let mut holder = Holder::start(&["--local-memory=320MiB"]);
    holder.hold("table 400");
    // Eight copies would take 512 MiB.
    holder.hold("pool 8");
    wait_until("the job to fit", || holder.size_mib() <= 320);
    holder.job.finish().success();
}

#[test]
fn a_sleeping_reader_leaves_its_parent_a_table_that_fits() {
    let (cluster, program) = (Cluster::start(4, "400MiB"), Program::compile("workers/sleeping_reader.c", &[]).stock);
    assert_eq!(cluster.run(&["--local-memory=320MiB"], program).success(), "it fits\n");
}

#[test]
fn children_that_have_reread_much_and_now_sleep_give_that_up() {
    let mut holder = Holder::start(&["--local-memory=288MiB"]);
    holder.hold("table 400");
    // Each reads another part, so this ends only once they have gone beyond the budget.
    holder.hold("slices 4");
    wait_until("the job to fit", || holder.size_mib() <= 288);
    holder.job.finish().success();
}

#[test]
fn workers_that_write_over_their_parents_heap_keep_to_the_budget_together() {
    // The workers' copies need as much room again as the table.
    let mut holder = Holder::start_on(Cluster::start(5, "640MiB"), &["--local-memory=640MiB"]);
    holder.hold("table 456");
    holder.hold("writers 12");
    wait_until("the job to fit", || holder.size_mib() <= 640);
    holder.job.finish().success();
}

/// The job holds over 100 MiB in these ways, and cannot evict that.
fn assert_lowering_stops_short(ways: &[&str]) {
    let mut holder = Holder::start(&["--local-memory=1GiB"]);
    for way in ways {
        holder.hold(way);
    }
    holder.hold("table 200");
    holder.order("64MiB").failure(1, &["cannot evict enough"]);
    let budget_mib = holder.budget_mib();
    assert!((100..200).contains(&budget_mib), "{budget_mib}");
    holder.hold("check 0");
    assert!(holder.size_mib() <= budget_mib);
    holder.finish_within_its_budget();
}

#[test]
fn an_order_stops_at_pinned_memory_and_the_job_goes_on() {
    if may_pin() {
        assert_lowering_stops_short(&["pinned 100"]);
    }
}

#[test]
fn an_order_stops_at_what_forked_workers_share() {
    assert_lowering_stops_short(&["table 100", "child 10", "child 11"]);
}

#[test]
fn an_order_to_a_stopped_program_fails_and_can_be_repeated() {
    let mut holder = Holder::start(&["--local-memory=1GiB"]);
    holder.hold("table 200");
    // The program has measured itself once it has met an order.
    holder.order("512MiB").success();
    holder.job.signal(Signal::STOP);
    holder.order("64MiB").failure(1, &["cannot evict enough"]);
    holder.job.signal(Signal::CONT);
    holder.order("64MiB").success();
    holder.finish_within_its_budget();
}

#[test]
fn a_job_warns_when_it_exceeds_a_budget_that_has_been_lowered() {
    let mut holder = Holder::start(&["--local-memory=1GiB"]);
    holder.hold("table 100");
    holder.order("64MiB").success();
    holder.hold("global 100");
    holder.job.wait_for_output("exceeded its --local-memory of 64 MiB");
    holder.job.finish().success();
}

#[test]
fn a_job_that_pins_more_than_its_budget_warns_and_goes_on() {
    if !may_pin() {
        return;
    }
    let mut holder = Holder::start(&["--local-memory=48MiB"]);
    holder.hold("pinned 100");
    holder.hold("table 100");
    holder.job.wait_for_output("pinned for a device");
    assert!(holder.size_mib() <= 148);
    holder.job.finish().success();
}

#[test]
fn under_a_ceiling_a_job_grows_to_hold_what_it_cannot_evict() {
    let mut holder = Holder::start(&["--local-memory=48MiB", "--local-memory-max=1GiB"]);
    holder.hold("global 100");
    wait_until("the budget to hold the job", || holder.size_mib() <= holder.budget_mib());
    holder.job.finish().success();
}
