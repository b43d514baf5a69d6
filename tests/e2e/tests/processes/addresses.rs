//! The gate sees a job's bare instructions wherever they lie, or the job allows for not seeing them.

use std::path::{Path, PathBuf};

use farside_e2e::{Cluster, Outcome, Program, Run, command, root, scratch, skip};
use farside_launch::{EXIT_REFUSED, Stats};

/// How a shell starts the job. Only the first gives its libraries addresses of their own.
const OWN: &str = "exec";
const HARD_LIMIT: &str = "ulimit -s 8192; exec";
const LEGACY: &str = "exec setarch -L";
const SUM: &str = "131072\n";

fn library() -> String {
    Program::compile("addresses/instructions.c", &["-shared", "-fPIC"]).stock.to_str().unwrap().into()
}

fn calls(flags: &[&str]) -> Program {
    Program::compile("addresses/calls.c", &[&["-w"], flags].concat())
}

fn with_library() -> Program {
    calls(&["-Wl,--no-as-needed", &library()])
}

fn without_pie() -> Program {
    calls(&["-no-pie", root().join("tests/programs/addresses/instructions.c").to_str().unwrap()])
}

/// The layouts that this machine lets a test have.
fn layouts(wanted: &[&'static str]) -> Vec<&'static str> {
    let is_possible = |layout: &&str| match *layout {
        OWN => farside_launch::allows_own_addresses(),
        _ => command("sh").args(["-c", &format!("{layout} true")]).finish().status == 0,
    };
    let (possible, others): (Vec<_>, Vec<_>) = wanted.iter().copied().partition(is_possible);
    others.iter().for_each(|layout| skip(&format!("this machine does not allow the layout of `{layout}`")));
    possible
}

struct Jobs {
    cluster: Cluster,
    folder: tempfile::TempDir,
}

impl Jobs {
    fn new() -> Self {
        Self { cluster: Cluster::start(4, "512MiB"), folder: scratch() }
    }

    fn stats(&self) -> PathBuf {
        self.folder.path().join("stats.json")
    }

    /// The pipe stays open until the job's children have ended too.
    fn run(&self, layout: &str, program: &Path, arguments: &[&str]) -> Outcome {
        let mut job = self.cluster.command("bash");
        job.args(["-c", &format!("set -o pipefail; ({layout} \"$@\") | cat"), "bash"]);
        job.args(["farside", "run", "--local-memory", "64MiB", "--stats"]).arg(self.stats());
        job.arg(program).args(arguments).finish()
    }

    /// Runs the handler's loop, which must be right. Returns what the job said, and whether the loop's stores were buffered.
    fn handle(&self, layout: &str, tuned: &Path, place: &str) -> (String, bool) {
        println!("{layout}: {place}");
        let outcome = self.run(layout, tuned, &["handler", place]);
        let said = outcome.stderr.clone();
        assert_eq!(outcome.success(), "0 old values\n");
        let stats: Stats = serde_json::from_slice(&std::fs::read(self.stats()).unwrap()).unwrap();
        (said, stats.sections.iter().any(|section| section.kind == "scatter" && section.written_bytes > 0))
    }
}

#[test]
fn a_handler_of_later_code_sees_a_tuned_loops_stores_in_every_layout() {
    let (jobs, tuned, library) = (Jobs::new(), calls(&[]).tune(&["train"]), library());
    for layout in layouts(&[OWN, HARD_LIMIT, LEGACY]) {
        for place in ["generated", "hinted", &library] {
            let (said, was_tuned) = jobs.handle(layout, &tuned, place);
            assert!(was_tuned, "{said}");
        }
    }
}

#[test]
fn a_linked_librarys_handler_is_seen_or_the_job_runs_as_if_untuned() {
    let (jobs, tuned) = (Jobs::new(), with_library().tune(&["train"]));
    for layout in layouts(&[OWN, HARD_LIMIT, LEGACY]) {
        let (said, was_tuned) = jobs.handle(layout, &tuned, "linked");
        assert_eq!((was_tuned, said.contains("as if untuned")), (layout == OWN, layout != OWN), "{said}");
    }
}

#[test]
fn a_job_runs_as_if_untuned_if_a_linked_library_could_place_code_unseen() {
    let offset = command(calls(&[]).stock).arg("offset-of-mprotect").success();
    let library =
        Program::compile("addresses/instructions.c", &["-shared", "-fPIC", &format!("-DONLY_AT=\"{offset}\"")]);
    let tuned = calls(&["-Wl,--no-as-needed", library.stock.to_str().unwrap()]).tune(&["train"]);
    let (said, was_tuned) = Jobs::new().handle(HARD_LIMIT, &tuned, "slipped-in");
    assert_eq!((was_tuned, said.contains("as if untuned")), (false, true), "{said}");
}

#[test]
fn the_handler_of_an_executable_without_pie_is_seen() {
    assert!(Jobs::new().handle(HARD_LIMIT, &without_pie().tune(&["train"]), "linked").1);
}

#[test]
fn a_tuned_job_that_dictates_a_usual_address_for_code_is_refused() {
    let (jobs, program) = (Jobs::new(), calls(&[]));
    let tuned = program.tune(&["train"]);
    for place in ["dictated", "slipped-in"] {
        let outcome = jobs.run(OWN, &tuned, &["handler", place]);
        outcome.failure(EXIT_REFUSED, &["put code at an address", "--without sections"]);
    }
    assert_eq!(jobs.run(OWN, &program.stock, &["map", "dictated"]).status, 0);
}

/// The runtime's own instruction, which the gate lets pass, stands for whatever else might set one.
#[test]
fn a_handler_that_was_set_unseen_is_refused() {
    let instruction = format!("{:#x}", farside_abi::FAR_RANGE.end + farside_abi::LINE_BYTES);
    let outcome = Jobs::new().run(OWN, &calls(&[]).tune(&["train"]), &["unseen", &instruction]);
    outcome.failure(EXIT_REFUSED, &["raw `rt_sigaction`"]);
}

#[test]
fn a_handler_that_was_set_unseen_is_refused_if_it_is_stuck_above_the_allocator() {
    let instruction = format!("{:#x}", farside_abi::FAR_RANGE.end + farside_abi::LINE_BYTES);
    let outcome = Jobs::new().run(OWN, &calls(&[]).tune(&["train"]), &["unseen-and-stuck", &instruction]);
    outcome.failure(EXIT_REFUSED, &["raw `rt_sigaction`"]);
}

#[test]
fn a_bare_exit_loses_no_childs_output() {
    let (jobs, program, library) = (Jobs::new(), calls(&[]), library());
    for layout in layouts(&[OWN, HARD_LIMIT, LEGACY]) {
        assert_eq!(jobs.run(layout, &program.stock, &["exit", &library]).success(), SUM, "{layout}");
        for way in ["exit", "exit-constant"] {
            assert_eq!(jobs.run(layout, &with_library().stock, &[way, "linked"]).success(), SUM, "{layout}: {way}");
        }
    }
}

#[test]
fn a_bare_exit_of_an_executable_without_pie_loses_no_childs_output() {
    let (jobs, program) = (Jobs::new(), without_pie().stock);
    let has_i386 = command(&program).arg("foreign").finish().stdout
        == "-22
";
    for way in ["exit", "exit-constant"].into_iter().chain(has_i386.then_some("exit-i386")) {
        assert_eq!(jobs.run(OWN, &program, &[way, "linked"]).success(), SUM, "{way}");
    }
    assert_eq!(jobs.run(OWN, &calls(&["-no-pie"]).stock, &["exit", "generated"]).success(), SUM);
    let outcome = jobs.run(OWN, &program, &["other-exits", "linked"]);
    assert_eq!((outcome.status, &*outcome.stdout), (7, SUM), "{outcome:#?}");
}

#[test]
fn a_bare_exit_works_in_children_and_in_older_threads() {
    for layout in layouts(&[OWN]) {
        let outcome = Jobs::new().run(layout, &with_library().stock, &["other-exits", "linked"]);
        assert_eq!((outcome.status, &*outcome.stdout), (7, SUM), "{outcome:#?}");
    }
}

/// The exit's number is computed.
#[test]
fn a_child_that_starts_the_executable_anew_never_runs_past_its_exit() {
    let (jobs, build) = (Jobs::new(), |flags: &[&str]| Program::compile("addresses/anew.c", flags).stock);
    let program = build(&["-no-pie"]);
    for (program, arguments) in [
        (&program, ["1", "fork"]),
        (&program, ["128", "fork"]),
        (&program, ["128", "spawn"]),
        (&build(&[]), ["128", "fork"]),
    ] {
        assert_eq!(jobs.run(OWN, program, &arguments).success(), "700\n", "{arguments:?}");
    }
}

#[test]
fn a_handler_that_is_set_from_the_main_stack_is_seen_or_refused() {
    let (jobs, tuned) = (Jobs::new(), calls(&["-Wl,-z,execstack"]).tune(&["train"]));
    for layout in layouts(&[OWN, HARD_LIMIT, "exec setarch -R"]) {
        assert!(jobs.handle(layout, &tuned, "stack").1);
    }
    for layout in layouts(&["ulimit -Ss unlimited && exec"]) {
        jobs.run(layout, &tuned, &["handler", "deep-stack"]).failure(EXIT_REFUSED, &["put code at an address"]);
    }
}

#[test]
fn a_second_c_librarys_threads_are_robust_in_every_layout() {
    let (jobs, program) = (Jobs::new(), calls(&[]).stock);
    for layout in layouts(&[OWN, HARD_LIMIT, LEGACY]) {
        assert_eq!(jobs.run(layout, &program, &["second-libc"]).success(), "robust\n", "{layout}");
    }
}

#[test]
fn no_timer_makes_a_forked_childs_exit_fail() {
    assert_eq!(Jobs::new().run(OWN, &calls(&[]).stock, &["children-exit"]).success(), "0 failures\n");
}

#[test]
fn a_librarys_bare_mapping_is_far() {
    let jobs = Jobs::new();
    for layout in layouts(&[OWN]) {
        assert_eq!(jobs.run(layout, &with_library().stock, &["map", "linked"]).success(), "far\n");
    }
    assert_eq!(jobs.run(HARD_LIMIT, &calls(&[]).stock, &["map", &library()]).success(), "far\n");
}

#[test]
fn the_program_and_its_children_keep_their_own_limit_on_the_stack() {
    let (jobs, program) = (Jobs::new(), calls(&[]).stock);
    for layout in ["ulimit -Ss 4096; exec", "ulimit -Ss $(ulimit -Hs); exec", HARD_LIMIT] {
        let stock = command("bash").args(["-c", &format!("{layout} \"$0\" limits")]).arg(&program).success();
        assert_eq!(jobs.run(layout, &program, &["limits"]).success(), stock, "{layout}");
    }
    assert_eq!(jobs.run("ulimit -Ss 4096; exec", &program, &["exec-beside-spawns"]).success(), "");
}

#[test]
fn a_job_makes_no_32_bit_calls_but_its_children_do() {
    let (jobs, program) = (Jobs::new(), calls(&[]).stock);
    assert!(jobs.run(OWN, &program, &["x32"]).stderr.contains("refused a 32-bit system call"));
    let native = command(&program).arg("foreign").finish();
    if native.stdout != "-22\n" {
        return skip("this kernel runs no 32-bit programs");
    }
    for program in [&program, &without_pie().stock] {
        let outcome = jobs.run(OWN, program, &["foreign"]);
        assert!(outcome.stdout == "-38\n" && outcome.stderr.contains("int 0x80"), "{outcome:#?}");
    }
    let (source, child) = (root().join("tests/programs/addresses/i386.s"), jobs.folder.path().join("i386"));
    command("clang-22").args(["-m32", "-nostdlib", "-static", "-o"]).args([&child, &source]).success();
    let script = format!("{} && {} foreign; exit", child.display(), program.display());
    assert_eq!(jobs.run(OWN, "sh".as_ref(), &["-c", &script]).success(), "32 bits\n-22\n");
}

#[test]
fn the_doctor_fails_just_where_no_job_can_start() {
    let (cluster, folder) = (Cluster::start(3, "16MiB"), tempfile::tempdir_in(farside_e2e::tools()).unwrap());
    let spaced = "mkdir 'a b'; ln ../farside ../libfarside_runtime.so 'a b'; PATH=\"$PWD/a b:$PATH\"";
    let limits = [("ulimit -Sv 100000000", "0 0"), ("ulimit -v 100000000", "0 0"), ("ulimit -v 2000000", "1 78")];
    for (setting, expected) in limits.into_iter().chain([(spaced, "1 78")]) {
        let script = format!(
            "{setting}; failures=$(farside doctor | grep -cE '^FAIL +(addresses|runtime|seccomp)')
             farside run --local-memory=64MiB true; printf '%s %s' $failures $?"
        );
        assert_eq!(cluster.command("sh").args(["-c", &script]).current_dir(&folder).success(), expected, "{setting}");
    }
}

#[test]
fn the_doctor_names_a_hard_limit_on_the_stack() {
    let findings = command("sh").args(["-c", "ulimit -s 8192; farside doctor"]).finish().stdout;
    assert!(findings.contains("warn  stack limit"), "{findings}");
}
