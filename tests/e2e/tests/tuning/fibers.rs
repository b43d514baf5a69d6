//! What cannot simply run as a plain copy needs no more of a fiber's stack than in the stock build either.

use std::path::Path;

use farside_e2e::{Program, Run, command};

/// The program prints the bytes of stack that each of its cases has used.
fn assert_needs_no_more_stack(program: &Program) {
    let used_bytes =
        |file: &Path| Vec::from_iter(command(file).success().lines().map(|line| line.parse::<u64>().unwrap()));
    let (stock, tuned) = (used_bytes(&program.stock), used_bytes(&program.tune(&[])));
    assert!(!stock.is_empty() && stock.len() == tuned.len());
    assert!(tuned.iter().zip(&stock).all(|(tuned, stock)| tuned <= stock), "{tuned:?} for {stock:?}");
}

#[test]
fn coroutines_computed_jumps_and_labels_in_assembly_need_no_more_of_a_fibers_stack() {
    for level in ["-O0", "-O2"] {
        assert_needs_no_more_stack(&Program::compile("same/uncopied.cpp", &["-std=c++20", level]));
    }
}

/// Tuning removes the first call of `memset` from this program.
#[test]
fn the_loader_binds_no_function_of_a_tuned_program_on_a_fiber() {
    assert_needs_no_more_stack(&Program::compile("same/provided_stacks.c", &["-O0"]));
}

#[test]
fn a_tuned_program_starts_although_nobody_defines_a_function_that_it_never_calls() {
    let flags = ["-std=c++20", "-DLACKS_A_FUNCTION", "-fuse-ld=lld", "-Wl,--unresolved-symbols=ignore-all"];
    command(Program::compile("same/uncopied.cpp", &flags).tune(&[])).success();
}
