//! The functions that the runtime stands in for behave as the C library's do.

use std::collections::BTreeSet;
use std::process::Command;

use farside_e2e::{Cluster, Program, Run, command, scratch};

fn program() -> Program {
    Program::compile("process/stand_ins.c", &[])
}

fn job(cluster: &Cluster, budget: &str, case: &str) -> Command {
    let mut job = cluster.run(&["--local-memory", budget], program().stock);
    job.arg(case);
    job
}

fn cluster() -> Cluster {
    Cluster::start(3, "256MiB")
}

fn run(budget: &str, case: &str) {
    assert_eq!(program().stock_output(&[case]), "done\n");
    assert_eq!(job(&cluster(), budget, case).success(), "done\n");
}

#[test]
fn first_calls_keep_dlerror() {
    run("48MiB", "first_calls_keep_dlerror");
    assert_eq!(command(program().far).arg("first_calls_keep_dlerror").success(), "done\n");
}

#[test]
fn every_stand_in_gives_the_c_librarys_results() {
    let (program, cluster) = (Program::compile("process/comparison.c", &["-fno-builtin"]), cluster());
    let expected = program.stock_output(&[]);
    let job = cluster.run(&["--local-memory", "64MiB"], &program.stock).finish().success_within(64);
    for output in [command(&program.far).success(), job] {
        output.lines().zip(expected.lines()).for_each(|(line, expected)| assert_eq!(line, expected));
        assert_eq!(output.len(), expected.len());
    }
}

/// After the C library in the order of symbols, the runtime has no next definition to find.
#[test]
fn looking_functions_up_does_not_call_the_programs_allocator() {
    let runtime = farside_e2e::tools().join("libfarside_runtime.so");
    let program = Program::compile("process/early_malloc.c", &["-rdynamic"]).stock;
    assert_eq!(command(program).env("LD_PRELOAD", format!("libc.so.6:{}", runtime.display())).success(), "0 calls\n");
}

#[test]
fn threads_with_stacks_from_the_heap_have_one_each() {
    run("64MiB", "stacks_from_the_heap");
}

#[test]
fn messages_go_to_the_standard_error_that_the_job_began_with() {
    let folder = scratch();
    let outcome = job(&cluster(), "48MiB", "output_on_descriptor_2").arg(folder.path().join("data")).finish();
    assert_eq!(std::fs::read_to_string(folder.path().join("data")).unwrap(), "data");
    assert!(outcome.stderr.contains("refused an allocation"), "{outcome:#?}");
}

/// Only a large budget has a pool that takes such blocks.
#[test]
fn a_guard_page_in_the_local_pool_goes_with_its_block() {
    run("1GiB", "freeing_a_guard_page");
}

#[test]
fn the_auxiliary_vector_follows_the_environment() {
    let (cluster, case) = (cluster(), "walking_to_the_auxiliary_vector");
    assert_eq!(job(&cluster, "48MiB", case).success(), "done\n");
    assert_eq!(job(&cluster, "48MiB", case).env("LD_PRELOAD", "libm.so.6").success(), "done\n");
}

#[test]
fn a_program_that_insists_on_an_address_gets_it() {
    run("48MiB", "insisting_on_addresses");
    run("1GiB", "insisting_on_addresses");
}

#[test]
fn a_program_that_only_suggests_an_address_gets_far_memory() {
    assert_eq!(job(&cluster(), "48MiB", "suggesting_an_address").finish().success_within(48), "done\n");
}

#[test]
fn the_heap_is_far_after_a_jump_out_of_fopen() {
    let folder = scratch();
    let outcome = job(&cluster(), "48MiB", "jumping_out_of_fopen").arg(folder.path().join("pipe")).finish();
    assert_eq!(outcome.success_within(48), "done\n");
}

#[test]
fn results_errors_and_cancellation_are_the_c_librarys() {
    let (program, folder) = (Program::compile("process/edges.c", &["-O0", "-fno-builtin", "-w"]), scratch());
    let expected = command(&program.stock).arg(folder.path()).success();
    assert_eq!(command(&program.far).arg(folder.path()).success(), expected);
    assert_eq!(cluster().run(&["--local-memory", "48MiB"], &program.stock).arg(folder.path()).success(), expected);
}

fn library(flags: &[&str]) -> String {
    let flags = [flags, &["-shared", "-fPIC", "-fno-builtin"]].concat();
    Program::compile("process/namesakes.c", &flags).stock.into_os_string().into_string().unwrap()
}

#[test]
fn a_wrapper_may_pass_on_by_an_alias_and_a_namesake_of_another_version_is_passed_by() {
    let (alias, versioned) = (library(&["-DALIAS"]), library(&["-DVERSIONED", "-fuse-ld=bfd", "-Wl,--default-symver"]));
    let flags = ["-DMATHS", "-fno-builtin", "-Wl,--no-as-needed", &library(&["-DDAEMON"]), &alias, &versioned];
    let program = Program::compile("process/namesakes.c", &flags);
    assert_eq!(program.stock_output(&[]), "2 9\n");
    assert_eq!(cluster().run(&["--local-memory", "48MiB"], &program.stock).success(), "2 9\n");
}

#[test]
fn a_namesake_with_a_version_gets_the_calls_that_ask_for_it() {
    let versioned = library(&["-DTWIN", "-O0", "-fuse-ld=bfd", "-Wl,--default-symver"]);
    let cluster = cluster();
    for binding in ["-Wl,-z,now", "-Wl,-z,lazy"] {
        let program = Program::compile("process/namesakes.c", &["-DTWINS", "-fno-builtin", &versioned, binding]);
        assert_eq!(command(&program.far).success(), "3\n", "{binding}");
        assert_eq!(cluster.run(&["--local-memory", "48MiB"], &program.stock).success(), "3\n", "{binding}");
    }
}

#[test]
fn a_plug_in_and_dlsym_find_a_namesake_with_a_version() {
    let versioned = library(&["-DTWIN", "-O0", "-fuse-ld=bfd", "-Wl,--default-symver"]);
    let (plug_in, cluster) = (library(&["-DTWINS", &versioned]), cluster());
    let host = Program::compile("process/namesakes.c", &["-DHOST", "-fno-builtin", "-Wl,--no-as-needed", &versioned]);
    for binding in ["lazy", "now"] {
        for mut run in
            [command(&host.stock), command(&host.far), cluster.run(&["--local-memory", "48MiB"], &host.stock)]
        {
            assert_eq!(run.args([&plug_in, binding]).success(), "3\n1\n", "{run:?}");
        }
    }
}

/// The job keeps its budget, so the library's `mmap` still ends in ours.
#[test]
fn functions_with_the_c_librarys_names_are_called_by_the_program_and_not_by_the_runtime() {
    let (wrappers, model) = (library(&["-DLIBRARY"]), library(&["-DMODEL", &library(&["-DMATHS"]), "-lm"]));
    let cluster = cluster();
    for binding in ["-Wl,-z,now", "-Wl,-z,lazy", "-no-pie"] {
        let program = Program::compile("process/namesakes.c", &[&wrappers, &model, binding, "-fno-builtin"]);
        let expected = program.stock_output(&[]);
        assert!(expected.starts_with("close 3\n") && expected.ends_with("32768 7 2\n"), "{expected}");
        assert_eq!(command(&program.far).success(), expected, "{binding}");
        let job = cluster.run(&["--local-memory", "48MiB"], &program.stock).finish();
        assert_eq!(job.success_within(48), expected, "{binding}");
    }
}

/// The program has such a table too, and that lists its imports beside its definitions.
#[test]
fn wrappers_are_called_in_a_library_with_only_a_system_v_hash_table() {
    let style = "-Wl,--hash-style=sysv";
    let (wrappers, model) =
        (library(&["-DLIBRARY", style]), library(&["-DMODEL", &library(&["-DMATHS"]), "-lm", style]));
    let cluster = cluster();
    for placement in ["-pie", "-no-pie"] {
        let program = Program::compile("process/namesakes.c", &[&wrappers, &model, style, placement, "-fno-builtin"]);
        let expected = program.stock_output(&[]);
        assert!(expected.starts_with("close 3\n"), "{expected}");
        assert_eq!(command(&program.far).success(), expected, "{placement}");
        let job = cluster.run(&["--local-memory", "48MiB"], &program.stock).finish();
        assert_eq!(job.success_within(48), expected, "{placement}");
    }
}

#[test]
fn the_runtime_loads_no_library_but_the_c_library() {
    let libraries = |mut run: Command| {
        let maps = run.arg("/proc/self/maps").success();
        let names = maps.lines().filter_map(|line| line.rsplit_once('/')).map(|(_, name)| name.to_owned());
        names.filter(|name| name.contains(".so") && !name.contains("farside")).collect::<BTreeSet<_>>()
    };
    assert_eq!(libraries(cluster().run(&["--local-memory", "48MiB"], "cat")), libraries(command("cat")));
}
