//! A step has no thread of ours until it needs far memory, and gets that whatever it has done by then.

use farside_e2e::{Cluster, Program, Run, command, scratch, skip};
use farside_launch::Stats;

const FAR: &str = "1 far\n";

/// What `late_start.c` prints as a step, for each list of deeds.
fn outputs_as_a_step(lists: &[&str]) -> Vec<String> {
    let (cluster, program) = (Cluster::start(3, "256MiB"), Program::compile("late_start.c", &["-pthread"]).stock);
    let output = |deeds: &&str| {
        let mut job = cluster.run(&["--local-memory=96MiB"], "sh");
        job.args(["-c", &format!("$0 {deeds}; exit")]).arg(&program).success()
    };
    lists.iter().map(output).collect()
}

fn assert_far_after(lists: &[&str]) {
    assert_eq!(outputs_as_a_step(lists), vec![FAR; lists.len()], "{lists:?}");
}

#[test]
fn a_small_step_has_only_its_own_threads() {
    let outputs = outputs_as_a_step(&["count thread thread count", "fork thread count"]);
    assert_eq!(outputs, ["1 threads\n3 threads\n", "2 threads\n"]);
}

#[test]
fn a_small_step_takes_one_process_id() {
    if command("unshare").args(["-pf", "--mount-proc", "true"]).finish().status != 0 {
        return skip("there are no namespaces of processes");
    }
    let script =
        "first=$(sh -c 'echo $$'); for _ in $(seq 100); do /bin/true; done; echo $(($(sh -c 'echo $$') - first))";
    let cluster = Cluster::start(3, "64MiB");
    let mut job = cluster.command("unshare");
    job.args(["-pf", "--kill-child", "--mount-proc", "farside", "run", "--local-memory=96MiB", "sh", "-c", script]);
    let ids: u32 = job.success().trim().parse().unwrap();
    // The job's helpers may start a few threads meanwhile.
    assert!((102..200).contains(&ids), "{ids}");
}

#[test]
fn a_step_that_has_threads_gets_far_memory() {
    assert_far_after(&[
        "thread fill",
        "fill_on_a_thread",
        "fill_in_a_crowd",
        "fill_after_main",
        "fork fill_in_a_crowd",
    ]);
}

#[test]
fn a_small_steps_forked_child_can_open_a_stream_on_another_thread() {
    assert_far_after(&["fork stream_on_a_thread fill"]);
}

#[test]
fn a_steps_other_threads_go_on_while_it_gets_far_memory() {
    assert_far_after(&["fill_beside_a_busy_thread"; 5]);
}

#[test]
fn a_step_gets_far_memory_while_a_librarys_constructor_waits() {
    let (folder, source) = (scratch(), farside_e2e::root().join("tests/programs/late_start.c"));
    let library = folder.path().join("library.so");
    command("clang-22").args(["-DLIBRARY", "-shared", "-fPIC", "-o"]).arg(&library).arg(source).success();
    assert_far_after(&[&format!("load {}", library.display())]);
}

#[test]
fn a_step_gets_far_memory_by_and_after_bare_instructions() {
    assert_far_after(&["map_bare", "thread map_bare", "limit_bare fill"]);
}

#[test]
fn a_step_under_a_debugger_gets_far_memory_by_a_bare_instruction() {
    assert_far_after(&["traced map_bare"]);
}

#[test]
fn a_step_gets_far_memory_whatever_it_has_done_to_its_descriptors() {
    assert_far_after(&["close_all fill", "open_all fill"]);
}

#[test]
fn a_step_gets_far_memory_after_it_has_given_up_rights() {
    if !rustix::process::geteuid().is_root() {
        return skip("only root can give those up");
    }
    assert_far_after(&["nobody fill", "thread nobody fill_on_a_thread", "chroot fill", "no_more_threads nobody fill"]);
}

#[test]
fn a_daemon_with_threads_gets_far_memory_after_it_has_given_up_rights() {
    if !rustix::process::geteuid().is_root() {
        return skip("only root can give those up");
    }
    assert_far_after(&["fork thread nobody fill", "fork thread chroot fill", "files_as_nobody fill"]);
}

#[test]
fn a_late_start_leaves_the_standard_descriptors_to_the_other_threads() {
    let lists = ["close_input fill_beside_a_writer", "fill_beside_reopening", "close_input fill_beside_replacing"];
    assert_far_after(&lists.repeat(2));
}

#[test]
fn a_background_thread_does_not_give_our_threads_its_priority() {
    let ways = ["nice", "setpriority", "sched_setscheduler", "pthread_setschedparam", "sched_setattr"];
    let lists = ways.map(|way| format!("fill_in_the_background {way}"));
    assert_far_after(&lists.each_ref().map(String::as_str));
}

#[test]
fn a_step_with_one_thread_may_lower_its_priority_and_close_its_input_without_a_start() {
    assert_eq!(outputs_as_a_step(&["lower close_input thread count"]), ["2 threads\n"]);
}

#[test]
fn a_step_that_has_bound_itself_to_a_processor_does_not_bind_our_threads() {
    let (cluster, program) = (Cluster::start(3, "256MiB"), Program::compile("late_start.c", &["-pthread"]).stock);
    let mut job = cluster.run(&["--local-memory=96MiB"], "sh");
    let mut job = job.args(["-c", "$0 bind fill processors wait; exit"]).arg(program).start();
    job.wait_for_output("1 far\nbound to 1\npid ");
    farside_e2e::wait_until("the line's end", || job.stdout().ends_with('\n'));
    let step = job.stdout().split_whitespace().last().unwrap().to_owned();
    let processors = |folder: String| {
        let status = std::fs::read_to_string(format!("{folder}/status")).ok()?;
        status.lines().find(|line| line.starts_with("Cpus_allowed_list")).map(str::to_owned)
    };
    let threads = std::fs::read_dir(format!("/proc/{step}/task")).unwrap().map(Result::unwrap);
    let ours = threads.filter(|thread| thread.file_name() != *step);
    let ours = Vec::from_iter(ours.filter_map(|thread| processors(thread.path().display().to_string())));
    let wanted = processors("/proc/self".into()).unwrap();
    assert!(!ours.is_empty() && ours.iter().all(|list| *list == wanted), "{ours:?}");
    job.close_input();
    job.finish().success();
}

#[test]
fn a_tuned_step_runs_its_tuned_loops() {
    let (cluster, folder, program) = (Cluster::start(3, "256MiB"), scratch(), Program::compile("crowd.c", &[]));
    let mut job = cluster.run(&["--local-memory=96MiB", "--stats=stats.json"], "sh");
    job.args(["-c", "$0 128 4; exit"]).arg(program.tune(&["32", "4"])).current_dir(&folder);
    assert_eq!(job.success(), program.stock_output(&["128", "4"]));
    let stats: Stats = serde_json::from_slice(&std::fs::read(folder.path().join("stats.json")).unwrap()).unwrap();
    assert!(stats.sections.iter().any(|section| section.fetched_bytes + section.written_bytes > 0));
}
