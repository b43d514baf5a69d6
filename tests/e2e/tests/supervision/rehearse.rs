//! `farside rehearse`.

use farside_abi::LLVM_MAJOR;
use farside_e2e::{Outcome, Program, Run, command, processes_with, scratch};

/// Also insists that it leaves no process behind.
fn rehearse(arguments: &[&str]) -> Outcome {
    let folder = scratch();
    let outcome =
        command("farside").arg("rehearse").args(arguments).env("TMPDIR", folder.path()).current_dir(&folder).finish();
    farside_e2e::wait_until("its processes to go", || processes_with(folder.path().to_str().unwrap()).is_empty());
    outcome
}

#[test]
fn it_prints_the_slowdown_and_a_remedy_for_the_costliest_line() {
    let program = Program::compile("crashes/crashes.c", &["-O1"]).far;
    let said = rehearse(&["--local-memory=48MiB", program.to_str().unwrap(), "33554432", "fill"]).success();
    for words in ["Slowdown:", "In 48.0 MiB", "--reserve", "1. crashes.c:", "%, mostly ", "outputs are the same"] {
        assert!(said.contains(words), "{words}: {said}");
    }
}

#[test]
fn it_says_what_a_larger_input_needs_and_fails_if_that_misses_its_deadline() {
    let program = Program::compile("crashes/crashes.c", &["-O1"]).far;
    let by = |deadline| {
        rehearse(&["--local-memory=48MiB", "--scale=1000", deadline, program.to_str().unwrap(), "40000000", "fill"])
    };
    let said = by("--deadline=1year").success();
    assert!(said.contains("1000 times as large") && said.contains("MiB --reserve"), "{said}");
    let late = by("--deadline=1s");
    assert!(late.stdout.contains("No budget that was tried"), "{late:?}");
    late.failure(3, &[]);
}

/// The number that follows `before`.
fn figure_after(said: &str, before: &str) -> f64 {
    let rest = said.rsplit_once(before).unwrap_or_else(|| panic!("{said}")).1;
    rest.split(|it: char| !it.is_ascii_digit() && it != '.').next().unwrap().parse().unwrap()
}

#[test]
fn a_forecast_grows_with_a_mapped_input_an_untouched_mapping_and_writes() {
    let job = "import mmap, time
with open('input', 'wb') as file: file.truncate(100 << 20)
mapped = mmap.mmap((file := open('input')).fileno(), 0, prot=mmap.PROT_READ)
mapped.find(b'x')
untouched = mmap.mmap(-1, 400 << 20, flags=mmap.MAP_PRIVATE)
written = b'x' * (300 << 20)
time.sleep(3)";
    let said = rehearse(&["--local-memory=160MiB", "--scale=16", "/usr/bin/python3", "-c", job]).success();
    assert!(figure_after(&said, "--local-memory ") >= 16.0 * 120.0, "{said}");
    assert!(figure_after(&said, "--reserve ") >= 16.0 * 700.0, "{said}");
    assert!(mib_on_the_link(&said) >= 2.0 * 140.0, "{said}");
}

/// What the forecast's link carries in the time of the far run, whose budget was 160 MiB.
fn mib_on_the_link(said: &str) -> f64 {
    let row = said.lines().find(|line| line.starts_with("160.0 MiB")).unwrap();
    let seconds: f64 = row.split_whitespace().nth(3).unwrap().parse().unwrap();
    figure_after(said, "a link of ") * 1e9 / 8.0 * seconds / f64::from(1 << 20)
}

#[test]
fn a_forecasts_link_carries_what_a_forked_child_reads() {
    let job = "import os, time
kept = b'x' * (300 << 20)
time.sleep(3)
if os.fork(): os.wait()
else: [kept.find(b'y') for _ in range(4)]";
    let said = rehearse(&["--local-memory=160MiB", "--scale=2", "/usr/bin/python3", "-c", job]).success();
    assert!(mib_on_the_link(&said) >= 2.0 * 5.0 * 140.0, "{said}");
}

#[test]
fn a_run_that_a_mapped_file_takes_over_its_budget_still_gives_a_forecast() {
    let job = "import mmap, os, time
kept = b'x' * (300 << 20)
os.ftruncate(file := os.open('input', os.O_RDWR | os.O_CREAT), 200 << 20)
mapped = mmap.mmap(file, 0, mmap.MAP_SHARED | mmap.MAP_POPULATE, mmap.PROT_READ)
time.sleep(3)";
    let outcome = rehearse(&["--local-memory=160MiB", "--scale=2", "/usr/bin/python3", "-c", job]);
    let is_said = ["It should end", "Mapped files took"].iter().all(|it| outcome.stdout.contains(it));
    assert!(outcome.status == 3 && is_said, "{outcome:#?}");
}

#[test]
fn a_pool_is_tried_only_in_budgets_that_hold_its_workers_and_gets_a_forecast() {
    let worker = "import time; kept = b'x' * (80 << 20); time.sleep(5)";
    let script = r#"for worker in 1 2 3 4; do /usr/bin/python3 -c "$0" & done; wait"#;
    let said = rehearse(&["--scale=2", "sh", "-c", script, worker]).success();
    assert!(figure_after(&said, "--local-memory ") >= 4.0 * 48.0, "{said}");
}

#[test]
fn a_budget_that_is_exceeded_leaves_the_forecast_to_the_larger_ones() {
    let job = "import os, time
open('runs', 'a').write('.')
runs = os.path.getsize('runs')
kept = b'x' * (300 << 20 if runs == 1 else 0)
if runs == 3: os.system('FARSIDE_CHILDREN=local /usr/bin/python3 -c \"import time; kept = bytes(range(200)) * (1 << 20); time.sleep(3)\"')
time.sleep(10 if runs == 1 else 0)";
    let outcome = rehearse(&["--scale=2", "/usr/bin/python3", "-c", job]);
    let is_said = ["It should end", "exceeded its budget"].iter().all(|it| outcome.stdout.contains(it));
    assert!(outcome.status == 3 && is_said, "{outcome:#?}");
}

#[test]
fn a_rehearsal_that_cannot_tell_gives_no_forecast() {
    let outcome = rehearse(&["--scale=1000", "/usr/bin/python3", "-c", "kept = b'x' * (60 << 20)"]);
    assert!(outcome.stdout.contains("cannot tell") && !outcome.stdout.contains("It should end"), "{outcome:#?}");
    assert_eq!(outcome.status, 3);
}

#[test]
fn a_folder_to_compare_is_refused_before_any_run() {
    let outcome = rehearse(&["--compare=.", "sh", "-c", "echo has run >&2"]);
    assert!(!outcome.stderr.contains("has run"), "{outcome:#?}");
    outcome.failure(1, &["is a folder"]);
}

#[test]
fn it_tries_falling_budgets_and_names_the_least_for_each_slowdown() {
    let job =
        "import time; start = time.time(); kept = b'x' * (100 << 20); time.sleep(max(0, start + 10 - time.time()))";
    let said = rehearse(&["/usr/bin/python3", "-c", job]).success();
    for words in ["DATA LOCAL", "x  #", "For 1.5x, ", "For 3x, ", "cannot tell", "outputs are the same"] {
        assert!(said.contains(words), "{words}: {said}");
    }
}

#[test]
fn a_script_whose_step_exceeds_the_budget_locally_fails() {
    let step = "/usr/bin/python3 -c 'import time; kept = bytes(range(200)) * (1 << 20); time.sleep(3)'; true";
    assert!(rehearse(&["--local-memory=100MiB", "sh", "-c", step]).success().contains("The outputs are the same"));
    rehearse(&["sh", "-c", &format!("FARSIDE_CHILDREN=local {step}")])
        .failure(1, &["exceeded its budget", "child processes"]);
}

#[test]
fn a_run_that_does_not_end_is_stopped_with_its_children_and_proves_nothing() {
    let outcome = rehearse(&["--time-limit=8s", "sh", "-c", "test -z $FARSIDE_CLUSTER || sleep 1000; true"]);
    outcome.failure(1, &["no far run ended in time"]);
    assert!(outcome.stdout.contains("over ") && !outcome.stdout.contains("are the same"), "{outcome:#?}");
}

/// numpy does that, with 32 MiB for each core.
#[test]
fn its_cluster_has_room_for_what_the_job_maps_and_never_touches() {
    let job = "import mmap, time; kept = mmap.mmap(-1, 400 << 20, flags=mmap.MAP_PRIVATE); time.sleep(3)";
    let brief = "import mmap, time; mmap.mmap(-1, 400 << 20, flags=mmap.MAP_PRIVATE).close(); time.sleep(3)";
    for job in [job, brief] {
        assert!(rehearse(&["/usr/bin/python3", "-c", job]).success().contains("outputs are the same"));
    }
}

/// No look at the local run can see this mapping.
#[test]
fn its_cluster_has_room_for_a_mapping_that_was_not_measured() {
    let job = "import mmap, os
if 'FARSIDE_CLUSTER' in os.environ: mmap.mmap(-1, 400 << 20, flags=mmap.MAP_PRIVATE)[-1] = 1";
    assert!(rehearse(&["/usr/bin/python3", "-c", job]).success().contains("outputs are the same"));
}

#[test]
fn its_cluster_has_room_for_a_read_only_mapping_that_was_not_measured() {
    let job = "import mmap, os; kept = mmap.mmap(-1, 400 << 20, mmap.MAP_PRIVATE, mmap.PROT_READ); os._exit(0)";
    assert!(rehearse(&["/usr/bin/python3", "-c", job]).success().contains("outputs are the same"));
}

#[test]
fn it_tells_a_job_that_differs_on_far_memory_from_one_that_never_repeats() {
    let differs = rehearse(&["--compare=out", "sh", "-c", "echo same > out; echo ${FARSIDE_CLUSTER:+far} >> out"]);
    assert!(differs.status == 1 && differs.stdout.contains("line 2 of out"), "{differs:#?}");
    assert!(differs.stdout.contains("Two local runs agree"), "{differs:#?}");
    let never_repeats = rehearse(&["sh", "-c", "echo $$"]);
    assert!(never_repeats.status == 1 && never_repeats.stdout.contains("not repeatable"), "{never_repeats:#?}");
}

#[test]
fn it_fails_if_either_run_fails_or_leaves_an_old_file() {
    rehearse(&["false"]).failure(1, &["failed in local memory"]);
    rehearse(&["sh", "-c", "test -z $FARSIDE_CLUSTER"]).failure(1, &["failed on far memory"]);
    rehearse(&["--compare=out", "sh", "-c", "test -e out || echo > out"]).failure(1, &["did not write out"]);
}

#[test]
fn no_temporary_folder_of_a_link_a_tuning_or_a_rehearsal_is_open_to_other_users() {
    let folder = scratch();
    let write = |name: &str, text: &str| std::fs::write(folder.path().join(name), text).unwrap();
    write("p.c", "#include <stdlib.h>\nint main(int c, char **v) { return system(v[1]); }\n");
    // Each folder is looked at while it is in use: by the job, or by a stand-in for the linker.
    write("look", "find $TMPDIR -mindepth 1 -maxdepth 1 -type d -printf '%m\\n' >> $TMPDIR/../modes\n");
    let linker = which::which(format!("ld.lld-{LLVM_MAJOR}")).unwrap();
    write("linker", &format!("#!/bin/sh\nsh $TMPDIR/../look\nexec {} \"$@\"\n", linker.display()));
    for step in ["farside-cc -O2 p.c -o p", "farside tune -- ./p 'sh look'", "farside rehearse -- sh look"] {
        let script = format!(
            "umask 0; mkdir -p tmp bin; install linker bin/ld.lld-{LLVM_MAJOR}; : > modes; \
             TMPDIR=$PWD/tmp PATH=$PWD/bin:$PATH {step} >&2 && sort -u modes"
        );
        assert_eq!(command("sh").args(["-c", &script]).current_dir(&folder).success(), "700\n", "{step}");
    }
}

#[test]
fn each_run_gets_all_of_an_input_that_is_a_pipe() {
    let said = command("bash").args(["-c", "farside rehearse --stdin <(seq 1000) -- wc -l"]).success();
    assert!(said.contains("outputs are the same"), "{said}");
}

#[test]
fn a_job_whose_globals_exceed_the_budget_fails() {
    let folder = scratch();
    let script =
        "echo 'volatile char all[200 << 20]; int main() { for (int i = 0; i < sizeof all; i += 4096) all[i] = 1; }' |
                  clang-22 -xc - -o job; farside rehearse --local-memory=100MiB ./job";
    command("sh").args(["-ec", script]).current_dir(&folder).finish().failure(1, &["exceeded its budget", "globals"]);
}

#[test]
fn a_file_is_compared_only_once_an_orphan_has_written_it() {
    let script = "rm -f out; (while test -e /proc/$$; do sleep 0.1; done; sleep 0.5; echo $$) > out & : >> out";
    let outcome = rehearse(&["--compare=out", "sh", "-c", script]);
    assert!(outcome.status == 1 && outcome.stdout.contains("line 1 of out"), "{outcome:#?}");
}

#[test]
fn a_file_is_compared_only_after_an_orphan_with_other_limits_session_and_environment() {
    let orphan = r#"sh -c 'while test -e /proc/$0; do sleep 0.1; done; sleep 0.5; echo $0' $$"#;
    for (prefix, seconds) in [("exec env -i setsid", 0), ("ulimit -Sx unlimited; exec", 15)] {
        let script =
            format!("rm -f out; ({prefix} {orphan}) > out & : >> out; test -n \"$FARSIDE_CLUSTER\" || sleep {seconds}");
        let outcome = rehearse(&["--compare=out", "bash", "-c", &script]);
        assert!(outcome.status == 1 && outcome.stdout.contains("not repeatable"), "{outcome:#?}");
    }
}

/// Some wait until that is process 1.
#[test]
fn an_orphan_gets_the_parent_that_it_gets_without_a_rehearsal() {
    let job = "import os, time
parent = os.getpid()
if not os.fork():
    while os.getppid() == parent: time.sleep(0.05)
    os.write(2, b'adopted by %d.' % os.getppid())";
    let stock = command("/usr/bin/python3").args(["-c", job]).start();
    let line = farside_e2e::wait_for("the orphan", || Some(stock.stderr()).filter(|it| it.ends_with('.')));
    let outcome = rehearse(&["--local-memory=128MiB", "/usr/bin/python3", "-c", job]);
    assert!(outcome.status == 0 && outcome.stderr.matches(&line).count() == 2, "{outcome:#?}");
}

#[test]
fn the_figures_may_go_to_a_stream() {
    rehearse(&["--stats=/dev/null", "true"]).success();
    let said = rehearse(&["--stats=/dev/stdout", "true"]).success();
    assert!(said.contains("\"fetched_bytes\"") && said.contains("outputs are the same"), "{said}");
}

#[test]
fn one_steps_mapped_file_is_not_added_to_a_later_steps_heap() {
    let script = "head -c 60M /dev/zero > input
/usr/bin/python3 -c 'import mmap, time; kept = mmap.mmap(0, 0, prot=1); kept.find(b\"x\"); time.sleep(1)' < input
/usr/bin/python3 -c 'import time; kept = b\"x\" * (150 << 20); time.sleep(1)'; true";
    rehearse(&["--local-memory=200MiB", "sh", "-c", script]).success();
}

#[test]
fn a_hang_in_a_smaller_budget_has_a_status_of_its_own() {
    let job = "import os, time
open('runs', 'a').write('.')
runs = os.path.getsize('runs')
kept = b'x' * (150 << 20 if runs == 1 else 0)
time.sleep([10, 0, 1000][runs - 1])";
    let outcome = rehearse(&["--time-limit=30s", "/usr/bin/python3", "-c", job]);
    assert!(outcome.status == 3 && outcome.stdout.contains("did not end in time"), "{outcome:#?}");
}

#[test]
fn a_run_waits_for_the_child_that_the_last_one_has_left() {
    let job = "import os, time
is_far = 'FARSIDE_CLUSTER' in os.environ
assert not os.path.exists('child')
kept = b'x' * (100 << 20)
if not is_far: time.sleep(10)
elif open('child', 'w') and not os.fork(): time.sleep(3); os.remove('child')
os._exit(0)";
    assert!(rehearse(&["/usr/bin/python3", "-c", job]).success().contains("For 3x"));
}

#[test]
fn a_step_that_outlives_its_script_counts_towards_the_time_and_the_reservation() {
    let step = "import os, time
first = b'x' * (20 << 20)
parent = os.getppid()
open('begun', 'w')
while os.getppid() == parent: time.sleep(0.1)
time.sleep(3)
second = b'x' * (160 << 20)";
    let script = r#"rm -f begun; /usr/bin/python3 -c "$0" & until [ -e begun ]; do sleep 0.1; done"#;
    let said = rehearse(&["--local-memory=96MiB", "--capacity=256MiB", "sh", "-c", script, step]).success();
    let figure = |before: &str, after: &str| -> f64 {
        let text = said.split_once(before).and_then(|(_, rest)| rest.split_once(after));
        text.unwrap_or_else(|| panic!("{said}")).0.parse().unwrap()
    };
    assert!(figure("--reserve ", "MiB") >= 180.0 && figure("All local: ", " s") >= 2.0, "{said}");
}

#[test]
fn the_larger_budgets_are_shown_although_a_smaller_one_fails() {
    let job = "import os, sys, time
open('runs', 'a').write('.')
runs = os.path.getsize('runs')
kept = b'x' * (150 << 20 if runs == 1 else 0)
time.sleep(10 if runs == 1 else 0)
sys.exit(runs == 3)";
    let outcome = rehearse(&["/usr/bin/python3", "-c", job]);
    assert!(outcome.stdout.contains("SLOWDOWN"), "{outcome:#?}");
    outcome.failure(1, &["failed on far memory"]);
}
