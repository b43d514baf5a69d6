//! Prints whether a level of each recursion is too small to hold the buffer of a function that it calls.

use std::hint::black_box;

mod beside {
    pub fn digest(name: u64) -> u64 {
        helper::digest(name) + 1
    }
}

fn direct(depth: u64) -> usize {
    if depth == 0 { helper::here() } else { (direct(depth - 1), black_box(helper::digest(depth))).0 }
}

fn through_a_module(depth: u64) -> usize {
    if depth == 0 { helper::here() } else { (through_a_module(depth - 1), black_box(beside::digest(depth))).0 }
}

fn main() {
    for walk in [direct, through_a_module, helper::walk] {
        println!("{}", (walk(black_box(10_000)) - walk(black_box(11_000))) / 1000 < 24 * 8);
    }
}
