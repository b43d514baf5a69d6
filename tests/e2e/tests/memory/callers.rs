//! What the program allocates is far memory, also when it is called from within the runtime or the dynamic linker.

use std::path::Path;

use farside_e2e::{Cluster, Program, Run, scratch};
use farside_launch::Stats;

/// The program syncs 128 MiB that do not pack.
fn check_saved(program: &Path) {
    let (cluster, folder) = (Cluster::start(4, "256MiB"), scratch());
    cluster.run(&["--local-memory=256MiB", "--stats=stats.json"], program).current_dir(&folder).success();
    let stats: Stats = serde_json::from_slice(&std::fs::read(folder.path().join("stats.json")).unwrap()).unwrap();
    assert!(stats.written_bytes >= 256 << 20, "{stats:#?}");
}

#[test]
fn an_arena_that_an_allocator_maps_during_fopen_is_saved() {
    check_saved(&Program::compile("callers/arena_in_fopen.c", &["-fno-builtin"]).far);
}

#[test]
fn a_block_that_a_constructor_allocates_last_is_saved() {
    let library = Program::compile("callers/table.c", &["-shared", "-fPIC"]).stock;
    check_saved(&Program::compile("callers/table_user.c", &[library.to_str().unwrap()]).far);
}

#[test]
fn an_allocator_may_move_the_break_during_fopen() {
    let program = Program::compile("callers/break_in_fopen.c", &["-fno-builtin"]);
    let output = Cluster::start(3, "128MiB").run(&["--local-memory=64MiB"], &program.stock).success();
    assert_eq!(output, "1000 opened: Success\n");
}
