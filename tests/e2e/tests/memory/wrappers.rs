//! A linked library that wraps any of the runtime's exports sees the calls that it sees without the runtime.

use std::collections::BTreeSet;
use std::path::Path;

use farside_e2e::{Cluster, Run, command, root, scratch, tools};

fn exports(library: &Path) -> BTreeSet<String> {
    let list = command("nm").args(["--dynamic", "--defined-only", "--just-symbols"]).arg(library).success();
    list.lines().map(|line| line.split('@').next().unwrap().to_owned()).collect()
}

fn stand_ins() -> BTreeSet<String> {
    let glibc = command("clang-22").arg("-print-file-name=libc.so.6").success();
    &exports(&tools().join("libfarside_runtime.so")) & &exports(glibc.trim().as_ref())
}

fn is_of_malloc_family(name: &str) -> bool {
    ["alloc", "memalign", "free", "malloc_usable_size"].iter().any(|ending| name.ends_with(ending))
}

fn assert_wrappers_see_the_same(names: &[String], flags: &[&str]) {
    let (folder, source) = (scratch(), root().join("tests/programs/process/every_stand_in.c"));
    let (library, program) = (folder.path().join("libwrappers.so"), folder.path().join("program"));
    let list = Vec::from_iter(names.iter().map(|name| format!("X({name})"))).join(" ");
    let compile = |output: &Path| {
        let mut compiler = command("clang-22");
        compiler.args(["-std=gnu17", "-w", "-fno-builtin", "-fPIC", "-o"]).arg(output).arg(&source);
        compiler
    };
    compile(&library).args(["-shared", &format!("-DWRAPPED={list}")]).args(flags).success();
    let cluster = Cluster::start(3, "128MiB");
    for binding in ["-Wl,-z,lazy", "-Wl,-z,now"] {
        compile(&program).arg(binding).arg(&library).success();
        let expected = command(&program).success();
        for name in names {
            let is_seen = |line: &str| line.starts_with(&format!("{name}: "));
            assert!(expected.lines().any(is_seen), "the program has no row for {name}");
        }
        for script in ["exec $0", "$0; exit"] {
            let found = cluster.run(&["--local-memory=96MiB"], "sh").args(["-c", script]).arg(&program).success();
            let wrong = Vec::from_iter(expected.lines().zip(found.lines()).filter(|(stock, job)| stock != job));
            assert!(found == expected, "{script}, {binding}: {wrong:#?}");
        }
    }
}

#[test]
fn a_linked_wrapper_of_any_stand_in_sees_the_stock_calls() {
    assert_wrappers_see_the_same(&Vec::from_iter(stand_ins().into_iter().filter(|it| !is_of_malloc_family(it))), &[]);
}

#[test]
fn a_linked_wrapper_of_any_of_the_malloc_family_sees_the_programs_calls() {
    let names = Vec::from_iter(stand_ins().into_iter().filter(|it| is_of_malloc_family(it)));
    assert_wrappers_see_the_same(&names, &["-DALLOCATOR"]);
}
