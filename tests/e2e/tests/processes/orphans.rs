//! A forked child does not depend on its parent's being alive or running.

use farside_e2e::{Cluster, Outcome, Program, Run, Running, Signal, processes_with, scratch, signal, wait_until};

const RIGHT: &str = "0 wrong\n";
const FIRST_PROCESS: &str = "exec \"$0\" $1";
const STEP: &str = "\"$0\" $1 | cat";
const WORKER: &str = "exec \"$0\" $1 worker";

/// A job that runs `orphans.c`.
struct Family {
    job: Running,
    mark: tempfile::TempDir,
}

impl Family {
    /// Returns once the child has checked its table.
    fn start(cluster: &Cluster, options: &[&str], script: &str, fate: &str) -> Self {
        let (mut job, mark) = (cluster.run(&[&["--local-memory=64MiB"], options].concat(), "sh"), scratch());
        job.args(["-c", script]).arg(Program::compile("orphans.c", &[]).far).arg(fate).env("MARK", mark.path());
        let family = Self { job: job.start(), mark };
        assert_eq!(family.line(0), RIGHT, "{fate}: {}", family.job.stderr());
        family
    }

    fn processes(&self) -> Vec<u32> {
        processes_with(self.mark.path().to_str().unwrap())
    }

    /// It is empty if the job has ended without it.
    fn line(&self, index: usize) -> String {
        let line = || self.job.stdout().split_inclusive('\n').nth(index).map(str::to_owned);
        wait_until("the child's answer", || line().is_some() || !self.job.is_running() && self.processes().is_empty());
        line().unwrap_or_default()
    }

    fn ask(&mut self, what: &str) -> String {
        let index = self.job.stdout().lines().count();
        self.job.send_line(what);
        self.line(index)
    }

    /// The one of Farside's own that has this name.
    fn process(&self, name: &str) -> u32 {
        self.processes().into_iter().find(|&id| is_named(id, name)).unwrap()
    }

    /// Kills the guardian at a moment when its agent has notes of all that it knows, and returns its id.
    fn kill_guardian_without_waiting(&self) -> u32 {
        let (guardian, agent) = (self.process("guardian"), self.process("agent"));
        let state = || std::fs::read_to_string(format!("/proc/{guardian}/stat")).unwrap_or_default();
        wait_until("the guardian's notes", || {
            signal(guardian, Signal::STOP);
            std::thread::sleep(std::time::Duration::from_millis(5));
            let is_noted = state().contains(") T ") && has_current_notes(agent) && state().contains(") T ");
            signal(guardian, if is_noted { Signal::KILL } else { Signal::CONT });
            is_noted
        });
        guardian
    }

    /// Likewise, but it waits for the next.
    fn kill_guardian(&self) {
        let guardian = self.kill_guardian_without_waiting();
        wait_until("another guardian", || {
            self.processes().iter().any(|&id| id != guardian && is_named(id, "guardian"))
        });
    }

    /// The next agent cannot replace the present guardian.
    fn replace_agent(&self) -> u32 {
        let old = self.process("agent");
        signal(old, Signal::KILL);
        let is_new = |id: &u32| *id != old && is_named(*id, "agent");
        wait_until("another agent", || self.processes().iter().any(is_new));
        self.processes().into_iter().find(is_new).unwrap()
    }

    fn await_end(&self) {
        wait_until("the job's processes to go", || self.processes().is_empty());
    }

    fn finish(self) -> Outcome {
        let outcome = self.job.finish();
        wait_until("the job's processes to go", || processes_with(self.mark.path().to_str().unwrap()).is_empty());
        outcome
    }
}

fn is_named(process: u32, name: &str) -> bool {
    std::fs::read_to_string(format!("/proc/{process}/cmdline")).is_ok_and(|it| it.ends_with(&format!("\0{name}\0")))
}

fn memory_file(process: u32, name: &str) -> Option<std::path::PathBuf> {
    let paths = std::fs::read_dir(format!("/proc/{process}/fd")).unwrap().flatten().map(|file| file.path());
    paths.into_iter().find(|path| path.read_link().is_ok_and(|it| *it == *format!("/memfd:{name} (deleted)")))
}

/// The agent's copy of the guardian's `Occupation`.
fn occupation(agent: u32) -> Vec<u8> {
    std::fs::read(memory_file(agent, "farside-occupation").unwrap()).unwrap()
}

fn has_current_notes(agent: u32) -> bool {
    let bytes = occupation(agent);
    let (version, is_occupied) = (u64::from_ne_bytes(bytes[..8].try_into().unwrap()), bytes[8] != 0);
    bytes[12..16] == [0; 4] && (!is_occupied || memory_file(agent, &format!("farside-notes-{version}")).is_some())
}

fn outlives_any_fate(script: &str) {
    let cluster = Cluster::start(3, "384MiB");
    for fate in ["is-killed", "dies-in-the-fork", "dies-writing", "stops", "exits", "frees", "execs"] {
        let outcome = Family::start(&cluster, &[], script, fate).finish();
        assert!(!outcome.stderr.contains("`fork`"), "{fate}: {outcome:#?}");
        wait_until("the lenders to be empty", || cluster.status().used_bytes() == 0);
    }
}

#[test]
fn a_child_keeps_its_snapshot_whatever_becomes_of_the_first_process() {
    outlives_any_fate(FIRST_PROCESS);
}

#[test]
fn a_child_keeps_its_snapshot_whatever_becomes_of_a_step() {
    outlives_any_fate(STEP);
}

#[test]
fn a_child_keeps_its_snapshot_whatever_becomes_of_a_worker() {
    outlives_any_fate(WORKER);
}

fn outlives_all_its_lenders(fate: &str) {
    let mut cluster = Cluster::start(3, "384MiB");
    let mut family = Family::start(&cluster, &[], FIRST_PROCESS, fate);
    for lender in 0..3 {
        cluster.add_lender();
        match lender {
            1 => assert_eq!(cluster.stop(lender), 0),
            _ => cluster.kill(lender),
        }
        assert_eq!([family.ask("check"), family.ask("sync")], [RIGHT, "saved\n"], "{}", family.job.stderr());
    }
    family.finish();
}

#[test]
fn a_killed_parents_snapshot_outlives_the_loss_or_drain_of_each_lender() {
    outlives_all_its_lenders("is-killed");
}

#[test]
fn a_stopped_parents_snapshot_outlives_the_loss_or_drain_of_each_lender() {
    outlives_all_its_lenders("stops");
}

#[test]
fn an_orphans_copies_leave_a_shared_rack_when_a_second_one_joins() {
    let mut cluster = Cluster::start(0, "8MiB");
    let first = [(); 3].map(|()| cluster.add_lender_with(&["--capacity=192MiB", "--rack=first"]));
    let mut family = Family::start(&cluster, &[], STEP, "exits-after-a-sync");
    for _ in 0..3 {
        cluster.add_lender_with(&["--capacity=192MiB", "--rack=second"]);
    }
    wait_until("the copies to part", || cluster.farside(&["status"]).success().contains("any one rack"));
    first.iter().for_each(|&lender| cluster.process(lender).signal(Signal::KILL));
    assert_eq!([family.ask("check"), family.ask("sync")], [RIGHT, "saved\n"], "{}", family.job.stderr());
    family.finish();
}

#[test]
fn an_orphan_syncs_although_its_job_alone_is_cut_off_from_a_lender() {
    let cluster = Cluster::proxied(4, "256MiB");
    let mut family = Family::start(&cluster, &["--unreachable-timeout=20s"], FIRST_PROCESS, "exits");
    let hidden = cluster.proxy(cluster.wait_for_busiest());
    hidden.admit_only(&Vec::from_iter((0..4).map(|lender| cluster.process(lender).pid())));
    hidden.hang_up();
    assert_eq!([family.ask("sync"), family.ask("check")], ["saved\n", RIGHT], "{}", family.job.stderr());
    family.finish();
}

#[test]
fn an_orphans_sync_knows_the_host_of_a_lender_that_was_unlisted_before_its_parent_died() {
    let mut cluster = Cluster::start(1, "384MiB");
    let (etcd, through_proxy) = cluster.etcd_proxy();
    cluster.add_lender_with(&["--host=shared", "--capacity=384MiB", &through_proxy]);
    let mut family = Family::start(&cluster, &["--unreachable-timeout=5s"], FIRST_PROCESS, "stops");
    etcd.set_cut(true);
    // The lease lapses, and the lender stays a member for as long again.
    std::thread::sleep(5 * farside_cluster::directory::LEASE_TIME / 2);
    family.job.signal(Signal::KILL);
    // The heap's new owner has its list from the other lender by then.
    std::thread::sleep(std::time::Duration::from_secs(3));
    cluster.kill(0);
    assert_eq!(family.ask("check"), RIGHT, "{}", family.job.stderr());
    cluster.add_lender_on("shared", "384MiB");
    std::thread::sleep(std::time::Duration::from_secs(5));
    assert_eq!(family.ask("sync"), "failed\n");
    assert!(family.job.stderr().contains("has inherited is not on two lenders"), "{}", family.job.stderr());
    family.finish();
}

#[test]
fn an_orphaned_heap_is_repaired_and_given_standbys_without_the_caretakers() {
    let mut cluster = Cluster::without_caretakers(3, "256MiB", false);
    let mut family = Family::start(&cluster, &[], STEP, "is-killed");
    for lender in 0..3 {
        cluster.kill(lender);
        assert_eq!([family.ask("sync"), family.ask("check")], ["saved\n", RIGHT], "{}", family.job.stderr());
        cluster.restart(lender);
        wait_until("room for the next repair", || cluster.status().no_standby_bytes == 0);
    }
    family.finish();
}

#[test]
fn a_steps_heap_goes_with_its_last_child_and_not_before() {
    let cluster = Cluster::start(2, "384MiB");
    let mut family =
        Family::start(&cluster, &[], "sed -u 1q | \"$0\" $1 | cat; echo next; exec cat", "exits-after-a-sync");
    assert!(cluster.status().used_bytes() >= 192 << 20);
    assert_eq!([family.ask("check"), family.line(2)], [RIGHT, "next\n"]);
    wait_until("the heap to be freed", || cluster.status().used_bytes() < 16 << 20);
    family.finish().success();
}

#[test]
fn an_orphans_sync_fails_with_one_copy_and_its_job_ends_with_none() {
    let cluster = Cluster::start(2, "384MiB");
    let mut family = Family::start(&cluster, &["--unreachable-timeout=2s"], STEP, "is-killed");
    cluster.kill(0);
    assert_eq!([family.ask("check"), family.ask("sync")], [RIGHT, "failed\n"]);
    assert!(family.job.stderr().contains("has inherited is not on two lenders"));
    cluster.kill(1);
    assert_eq!(family.ask("check"), "");
    family.finish().failure(69, &["far memory is unreachable"]);
}

#[test]
fn a_child_keeps_its_snapshot_although_one_guardian_after_another_is_killed() {
    let cluster = Cluster::start(3, "384MiB");
    for (script, fate) in [(STEP, "is-killed"), (STEP, "stops"), (FIRST_PROCESS, "dies-writing"), (WORKER, "execs")] {
        let mut family = Family::start(&cluster, &[], script, fate);
        for _ in 0..2 {
            family.kill_guardian();
            assert_eq!([family.ask("check"), family.ask("sync")], [RIGHT, "saved\n"], "{}", family.job.stderr());
        }
        assert!(!family.finish().stderr.contains("guardian"), "{fate}");
        wait_until("the lenders to be empty", || cluster.status().used_bytes() == 0);
    }
}

#[test]
fn a_guardians_successor_repairs_the_orphaned_heap_that_the_last_one_had_moved() {
    let mut cluster = Cluster::without_caretakers(3, "256MiB", false);
    let mut family = Family::start(&cluster, &[], STEP, "is-killed");
    for lender in 0..3 {
        cluster.kill(lender);
        family.kill_guardian();
        assert_eq!([family.ask("sync"), family.ask("check")], ["saved\n", RIGHT], "{}", family.job.stderr());
        cluster.restart(lender);
        wait_until("room for the next repair", || cluster.status().no_standby_bytes == 0);
    }
    family.finish();
    wait_until("the lenders to be empty", || cluster.status().used_bytes() == 0);
}

#[test]
fn a_guardians_successor_knows_what_a_busy_family_has_changed_and_discarded() {
    let (cluster, mark) = (Cluster::start(3, "384MiB"), scratch());
    let mut job = cluster.run(&["--local-memory=64MiB"], Program::compile("workers/busy_family.c", &[]).stock);
    let mut family = Family { job: job.env("MARK", mark.path()).start(), mark };
    for round in 0..6 {
        assert_eq!(family.line(round), RIGHT, "{}", family.job.stderr());
        family.job.send_line("");
        family.kill_guardian();
    }
    assert_eq!(family.finish().success(), RIGHT.repeat(7));
}

#[test]
fn a_job_whose_guardian_cannot_be_replaced_ends_with_its_children() {
    let cluster = Cluster::start(3, "384MiB");
    for fate in ["is-killed", "stops"] {
        let family = Family::start(&cluster, &[], STEP, fate);
        family.replace_agent();
        signal(family.process("guardian"), Signal::KILL);
        family.await_end();
        family.finish().failure(75, &["guardian has been killed"]);
    }
}

#[test]
fn a_guardian_that_is_killed_while_it_serves_no_child_is_replaced() {
    let (cluster, mark) = (Cluster::start(3, "384MiB"), scratch());
    let mut job = cluster.run(&["--local-memory=64MiB"], Program::compile("workers/fork_at_each_line.c", &[]).stock);
    let mut family = Family { job: job.env("MARK", mark.path()).start(), mark };
    assert_eq!(family.line(0), RIGHT);
    for _ in 0..3 {
        let agent = family.process("agent");
        wait_until("the guardian to serve no child", || occupation(agent)[8] == 0);
        // No successor comes while the agent is stopped.
        signal(agent, Signal::STOP);
        family.kill_guardian_without_waiting();
        let index = family.job.stdout().lines().count();
        family.job.send_line("fork");
        std::thread::sleep(std::time::Duration::from_millis(200));
        signal(agent, Signal::CONT);
        assert_eq!(family.line(index), RIGHT, "{}", family.job.stderr());
    }
    family.finish().success();
}

#[test]
fn the_notes_of_a_large_pool_keep_few_files_in_sockets_and_still_serve_a_successor() {
    let script = "import os
table, (gate, opener) = bytearray(b'7') * (96 << 20), os.pipe()
for count in (40, 1):
    for number in range(count):
        if not os.fork():
            os.close(opener)
            os.read(gate, 1)
            os._exit(table.count(b'7', number << 20, (number + 1) << 20) != 1 << 20)
    os.write(1, b'forked\\n')
    input()
os.close(opener)
os.write(1, b'%d wrong\\n' % sum(os.wait()[1] != 0 for _ in range(41)))";
    let (cluster, mark) = (Cluster::start(3, "384MiB"), scratch());
    let mut job = cluster.run(&["--local-memory=64MiB"], "python3");
    let mut family = Family { job: job.args(["-c", script]).env("MARK", mark.path()).start(), mark };
    assert_eq!(family.line(0), "forked\n");
    let agent = family.process("agent");
    wait_until("the guardian's notes", || has_current_notes(agent));
    signal(agent, Signal::STOP);
    assert_eq!(family.ask(""), "forked\n");
    wait_until("the next notes", || files_in_sockets(agent) > 0);
    std::thread::sleep(std::time::Duration::from_millis(200));
    let waiting = files_in_sockets(agent);
    signal(agent, Signal::CONT);
    assert!(waiting <= 16, "{waiting}");
    family.kill_guardian();
    assert_eq!(family.ask(""), RIGHT, "{}", family.job.stderr());
    family.finish().success();
}

/// The most that wait in any one of a process's sockets.
fn files_in_sockets(process: u32) -> usize {
    let files = std::fs::read_dir(format!("/proc/{process}/fdinfo")).unwrap().flatten();
    let texts = files.filter_map(|file| std::fs::read_to_string(file.path()).ok());
    let count = |text: String| text.lines().find_map(|line| line.strip_prefix("scm_fds:")?.trim().parse().ok());
    texts.filter_map(count).max().unwrap_or(0)
}

/// One may end because another has.
fn kill_those_that_are_left(processes: &[u32]) {
    let ids = processes.iter().filter_map(|process| rustix::process::Pid::from_raw(process.cast_signed()));
    ids.for_each(|id| _ = rustix::process::kill_process(id, Signal::KILL));
}

#[test]
fn a_suspended_job_ends_if_its_program_is_killed_with_its_child() {
    let cluster = Cluster::start(3, "384MiB");
    let family = Family::start(&cluster, &[], FIRST_PROCESS, "stops");
    let ours = ["gatekeeper", "agent", "guardian"].map(|name| family.process(name));
    let programs = Vec::from_iter(family.processes().into_iter().filter(|process| !ours.contains(process)));
    ours.iter().for_each(|&process| signal(process, Signal::STOP));
    kill_those_that_are_left(&programs);
    family.await_end();
    wait_until("the lenders to be empty", || cluster.status().used_bytes() == 0);
}

#[test]
fn a_killed_guardian_ends_the_job_although_its_snapshot_is_local_and_the_child_is_stopped() {
    let (cluster, mark) = (Cluster::start(2, "112MiB"), scratch());
    let mut job = cluster.run(&["--local-memory=48MiB"], Program::compile("syncs/rescued.c", &[]).far);
    let family = Family { job: job.env("MARK", mark.path()).start(), mark };
    family.job.wait_for_output("now in local memory");
    let ours = ["gatekeeper", "agent", "guardian"].map(|name| family.process(name));
    let is_the_child = |process: &u32| !ours.contains(process) && *process != family.job.pid();
    family.processes().into_iter().filter(is_the_child).for_each(|child| signal(child, Signal::STOP));
    signal(family.process("guardian"), Signal::KILL);
    family.await_end();
    family.finish().failure(75, &["guardian has been killed"]);
}

#[test]
fn a_job_ends_although_a_reader_keeps_its_dead_orphans_memory() {
    let cluster = Cluster::start(2, "384MiB");
    let mut family = Family::start(&cluster, &["--unreachable-timeout=5s"], FIRST_PROCESS, "exits");
    let ours = ["gatekeeper", "agent", "guardian"].map(|name| family.process(name));
    let orphan = family.processes().into_iter().find(|process| !ours.contains(process)).unwrap();
    (0..2).for_each(|lender| cluster.kill(lender));
    std::thread::spawn(move || {
        let mut byte = 0_u8;
        let [to, from] = [(&raw mut byte).cast(), std::ptr::without_provenance_mut((1 << 46) + (16 << 20))]
            .map(|iov_base| libc::iovec { iov_base, iov_len: 1 });
        // SAFETY: it fills only that byte.
        unsafe { libc::process_vm_readv(orphan.cast_signed(), &raw const to, 1, &raw const from, 1, 0) };
    });
    family.job.send_line("check");
    family.await_end();
}

#[test]
fn an_orphan_needs_no_agent() {
    let cluster = Cluster::start(3, "384MiB");
    let mut family = Family::start(&cluster, &["--only-one-agent"], FIRST_PROCESS, "exits");
    signal(family.process("agent"), Signal::KILL);
    assert_eq!(family.ask("check"), RIGHT);
    family.finish();
    wait_until("the lenders to be empty", || cluster.status().used_bytes() == 0);
}

#[test]
fn a_job_that_is_only_an_orphan_can_be_cancelled() {
    let cluster = Cluster::start(3, "384MiB");
    let family = Family::start(&cluster, &["--name=night"], FIRST_PROCESS, "exits");
    cluster.farside(&["cancel", "night"]).success();
    family.await_end();
    wait_until("the lenders to be empty", || cluster.status().used_bytes() == 0);
}

#[test]
fn a_playground_lets_an_orphan_finish() {
    let mut playground = farside_e2e::command("farside");
    playground.args(["playground", "--lenders=3", "--capacity=384MiB", "--", "farside", "run", "--local-memory=64MiB"]);
    assert_eq!(playground.arg(Program::compile("orphans.c", &[]).far).arg("exits").success(), RIGHT);
}

#[test]
fn an_orphans_heap_is_freed_although_all_its_lenders_have_been_replaced() {
    let mut cluster = Cluster::start(2, "384MiB");
    let script = "sed -u -n 1q | \"$0\" $1 | cat; echo next; exec cat";
    let mut family = Family::start(&cluster, &[], script, "exits");
    for lender in 0..2 {
        cluster.add_lender();
        assert_eq!(cluster.stop(lender), 0);
    }
    assert_eq!(family.ask("end"), "next\n");
    wait_until("the heap to be freed", || cluster.status().used_bytes() < 16 << 20);
    family.finish().success();
}

#[test]
fn an_orphan_that_has_been_waited_for_counts_against_no_quota() {
    let (cluster, program) = (Cluster::start(3, "512MiB"), Program::compile("workers/after_an_orphan.c", &[]).stock);
    cluster.farside(&["quota", "alice", "400MiB"]).success();
    for _ in 0..4 {
        let mut job = cluster.run(&["--owner=alice", "--reserve=160MiB", "--local-memory=64MiB"], &program);
        assert_eq!(job.success(), "granted\n");
    }
}

#[test]
fn a_container_that_ends_under_an_orphan_leaves_nothing_on_the_lenders() {
    if !rustix::process::geteuid().is_root() {
        return farside_e2e::skip("only root can make a namespace of processes");
    }
    let cluster = Cluster::start(3, "384MiB");
    for script in ["\"$@\"; exit", "\"$@\" | cat"] {
        let mut container = cluster.command("unshare");
        container.args(["-pf", "--mount-proc", "sh", "-c", script, "sh", "farside", "run", "--local-memory=64MiB"]);
        let output = container.arg(Program::compile("orphans.c", &[]).far).arg("exits").success();
        assert!(output == RIGHT || script.ends_with("exit") && output.is_empty(), "{output}");
        wait_until("the lenders to be empty", || cluster.status().used_bytes() == 0);
    }
}

#[test]
fn sigterm_ends_a_fork_that_waits_for_a_second_host() {
    let cluster = Cluster::start(2, "384MiB");
    let mut job = cluster.run(&["--local-memory=64MiB"], Program::compile("workers/late_fork.c", &[]).stock).start();
    job.wait_for_output("ready");
    cluster.kill(0);
    job.send_line("");
    std::thread::sleep(std::time::Duration::from_secs(1));
    job.signal(Signal::TERM);
    assert_eq!(job.wait(), 128 + Signal::TERM.as_raw());
}

#[test]
fn a_child_needs_no_etcd_once_all_its_lenders_have_been_replaced() {
    let mut cluster = Cluster::start(2, "384MiB");
    let mut family = Family::start(&cluster, &["--unreachable-timeout=10s"], FIRST_PROCESS, "exits");
    cluster.add_lender();
    for lender in 0..2 {
        assert_eq!(cluster.stop(lender), 0);
        cluster.restart(lender);
    }
    cluster.etcd.kill();
    assert_eq!(family.ask("check"), RIGHT, "{}", family.job.stderr());
    cluster.etcd.restart().unwrap();
    family.finish();
}

#[test]
fn a_job_that_loses_all_our_processes_takes_its_child_along() {
    let (cluster, mark) = (Cluster::start(2, "384MiB"), scratch());
    let mut job = cluster.run(&["--local-memory=64MiB"], Program::compile("workers/late_fork.c", &[]).stock);
    let mut family = Family { job: job.arg("stays").env("MARK", mark.path()).start(), mark };
    assert_eq!([family.line(0), family.ask("")], ["ready\n", "child\n"]);
    let ours = ["gatekeeper", "agent", "guardian"].map(|name| family.process(name));
    for which in [Signal::STOP, Signal::KILL] {
        ours.iter().for_each(|&process| signal(process, which));
    }
    family.await_end();
    family.finish().failure(75, &[]);
}

#[test]
fn an_orphan_that_loses_all_our_processes_ends_and_says_why() {
    let cluster = Cluster::start(3, "384MiB");
    let mut family = Family::start(&cluster, &[], FIRST_PROCESS, "exits");
    let ours = ["gatekeeper", "agent", "guardian"].map(|name| family.process(name));
    ours.iter().for_each(|&process| signal(process, Signal::STOP));
    family.job.send_line("check");
    kill_those_that_are_left(&ours);
    family.await_end();
    assert!(family.job.stderr().contains("guardian has been killed"));
}

#[test]
fn no_pipeline_sees_an_orphan_die_of_its_guardians_death() {
    let cluster = Cluster::start(3, "384MiB");
    let mut family = Family::start(&cluster, &[], STEP, "is-killed");
    signal(family.replace_agent(), Signal::STOP);
    signal(family.process("guardian"), Signal::KILL);
    family.job.send_line("check");
    std::thread::sleep(std::time::Duration::from_secs(1));
    cluster.agents().into_iter().for_each(|agent| signal(agent, Signal::CONT));
    family.await_end();
    family.finish().failure(75, &["guardian has been killed"]);
}
