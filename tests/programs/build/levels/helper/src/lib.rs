//! Functions with buffers. The assertions keep rustc from offering them to other crates for inlining.

use std::hint::black_box;

#[inline(never)]
pub fn here() -> usize {
    let place = 0_u8;
    black_box(&raw const place).addr()
}

pub fn digest(name: u64) -> u64 {
    assert!(name > 0);
    black_box(&[name; 24])[6]
}

/// It is too large to inline, but for a link that knows of no second caller.
pub fn large_digest(name: u64) -> u64 {
    macro_rules! rounds {
        ($($round:literal)*) => { $(assert!(black_box(name + $round) > 0, "round {}", black_box($round));)* };
    }
    rounds!(0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19 20 21 22 23);
    black_box(&[name; 24])[6]
}

pub fn walk(depth: u64) -> usize {
    if depth == 0 { here() } else { (walk(depth - 1), black_box(large_digest(depth))).0 }
}
