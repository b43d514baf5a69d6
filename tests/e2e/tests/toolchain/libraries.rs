//! Shared libraries are tuned through a program that loads them, which was not built with Farside.

use std::path::Path;

use farside_e2e::{Cluster, Run, command, root, scratch};

const BIG_RUN: [&str; 4] = ["8000000", "chase", "lib/one.so", "lib/two.so"];

/// A folder with `host`, and two libraries in `lib/` that differ in their code and their file's name but not their symbols.
/// They are stripped, as an installer would leave them.
fn built() -> tempfile::TempDir {
    let folder = scratch();
    let script = "mkdir lib; cp $0/table.cpp one.cpp; cp $0/table.cpp two.cpp; clang++-22 -O2 $0/host.cpp -o host
                  farside-c++ -O2 -fPIC -shared -DSTEP=1 one.cpp -o lib/one.so
                  farside-c++ -O2 -fPIC -shared -DSTEP='1 + at % 2' two.cpp -o lib/two.so
                  strip lib/one.so; llvm-strip-22 lib/two.so";
    let sources = root().join("tests/programs/build/libraries");
    command("sh").args(["-ec", script]).arg(sources).current_dir(&folder).success();
    folder
}

fn shell(folder: &Path, script: &str) -> std::process::Command {
    let mut shell = command("sh");
    shell.args(["-ec", script]).current_dir(folder);
    shell
}

/// After `tuning`, the libraries give the same answers, locally and on far memory, where both use their own sections.
fn check(tuning: &str) -> tempfile::TempDir {
    let (folder, cluster) = (built(), Cluster::start(4, "192MiB"));
    let local = || command("./host").args(BIG_RUN).current_dir(&folder).success();
    let expected = local();
    shell(folder.path(), tuning).success();
    assert_eq!(shell(folder.path(), "ls -A lib").success(), "one.so\ntwo.so\n");
    assert_eq!(local(), expected);

    let mut far = cluster.run(&["--local-memory=48MiB", "--stats=stats.json"], "./host");
    assert_eq!(far.args(BIG_RUN).current_dir(&folder).success(), expected);
    let stats = std::fs::read_to_string(folder.path().join("stats.json")).unwrap();
    assert!(stats.contains("one.cpp:18") && stats.contains("two.cpp:18"), "{stats}");
    folder
}

#[test]
fn libraries_that_are_tuned_together_on_merged_runs() {
    let folder =
        check("farside tune -l lib --also '500000 peak lib/one.so' -- ./host 500000 chase lib/one.so lib/two.so");
    let explanation = shell(folder.path(), "farside explain lib/one.so").success();
    assert!(["one.cpp:18", "two.cpp:18", "one.cpp:24"].iter().all(|line| explanation.contains(line)), "{explanation}");
}

#[test]
fn libraries_that_are_tuned_apart_behind_a_shell_and_only_where_they_ran() {
    check(
        "farside tune -l lib/one.so --scope ran -- sh -c './host 500000 chase lib/one.so; true'
         farside tune -l lib/two.so --scope ran -- ./host 500000 chase lib/one.so lib/two.so",
    );
}

#[test]
fn a_tuning_that_fails_or_is_interrupted_leaves_the_libraries_as_they_were() {
    let folder = built();
    shell(folder.path(), "cp -r lib before").success();
    let tune = |rest: &str| shell(folder.path(), &format!("farside tune {rest}")).finish();
    tune("-l lib -- false").failure(1, &["false failed"]);
    tune("-l lib -- true").failure(1, &["ran no code of those libraries"]);
    tune("-l host -- true").failure(1, &["not built with Farside"]);
    assert_ne!(tune("-l lib -- sh -c 'kill $PPID'").status, 0);
    shell(folder.path(), "diff -r lib before").success();
}

#[test]
fn a_loop_over_memory_that_the_untuned_caller_has_allocated_is_rewritten() {
    let (folder, cluster) = (scratch(), Cluster::start(4, "192MiB"));
    let script =
        "farside-cc -O2 -fPIC -shared $0/sum.c $0/weight.c -o libsum.so; clang-22 -O2 $0/main.c ./libsum.so -o host
                  farside tune --library libsum.so -- ./host 2 3 4";
    command("sh").args(["-ec", script]).arg(root().join("tests/programs/build/links")).current_dir(&folder).success();
    let larger = ["more"; 29];
    let expected = command("./host").args(larger).current_dir(&folder).success();
    // The governor begins a mere sweep on page faults, so only the second run must use its plan.
    for option in ["--stats=governed.json", "--stats=stats.json --without=governor"] {
        let options: Vec<_> = option.split(' ').chain(["--local-memory=48MiB"]).collect();
        assert_eq!(cluster.run(&options, "./host").args(larger).current_dir(&folder).success(), expected);
    }
    let stats = std::fs::read_to_string(folder.path().join("stats.json")).unwrap();
    assert!(stats.contains("\"stream\"") || stats.contains("\"tile\""), "{stats}");
}

#[test]
fn a_library_keeps_its_mode_and_any_program_can_load_it_meanwhile() {
    let folder = built();
    let run = "./host 500000 chase lib/one.so";
    let meanwhile = format!("env -i {run} > seen && stat -c %a lib/one.so >> seen && {run}");
    let script = format!("chmod 750 lib/one.so; farside tune -l lib/one.so -- sh -c '{meanwhile}' >&2; cat seen");
    let expected = shell(folder.path(), run).success() + "750\n750\n";
    assert_eq!(shell(folder.path(), &format!("{script}; stat -c %a lib/one.so")).success(), expected);
}

#[test]
fn a_library_that_is_built_again_during_its_tuning_stays() {
    let folder = built();
    let script = "farside tune -l lib/one.so -- sh -c './host 500000 chase lib/one.so; install lib/two.so lib/one.so'";
    shell(folder.path(), script).finish().failure(1, &["again during the tuning"]);
    shell(folder.path(), "cmp lib/one.so lib/two.so").success();
}

#[test]
fn two_tunings_of_one_library_take_turns() {
    // The first one's run lasts until the second has either ended or said that it waits.
    check(
        "run='./host 500000 chase lib/one.so lib/two.so'
         farside tune -l lib -- sh -c \"$run; touch begun; until test -s said; do sleep 0.1; done\" &
         until test -e begun; do sleep 0.1; done
         farside tune -l lib/two.so -l lib/one.so -- $run 2> said || echo failed >> said
         echo ended >> said; wait $!
         grep 'waiting for another tuning' said; if grep failed said; then exit 1; fi",
    );
}

#[test]
fn tunings_of_two_libraries_do_not_take_turns() {
    check(
        "mkfifo meeting; run='./host 500000 chase'
         farside tune -l lib/one.so --scope all -- sh -c \"$run lib/one.so; cat meeting\" &
         farside tune -l lib/two.so --scope all -- sh -c \"$run lib/two.so; echo > meeting\"; wait $!",
    );
}

#[test]
fn what_an_earlier_release_has_tuned_is_refused() {
    let (folder, cluster) = (scratch(), Cluster::start(2, "16MiB"));
    for name in ["farside_grow_stacks", "farside_sort_begin"] {
        let script = format!(
            "echo 'void {name}(void); int main() {{ {name}(); }}' | farside-cc -xc - -o job; farside run --local-memory=48MiB ./job"
        );
        cluster.command("sh").args(["-ec", &script]).current_dir(&folder).finish().failure(78, &["earlier release"]);
    }
}
