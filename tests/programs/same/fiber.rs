//! Prints the bytes of a fiber's stack that a level takes, in a direct recursion and in one through a trait. Argument: the number of nodes.

use std::hint::black_box;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

struct Node {
    below: Option<usize>,
    entries: u64,
    value: u64,
}

static DEEPEST: AtomicUsize = AtomicUsize::new(0);

#[inline(never)]
fn bottom() -> u64 {
    let place = 0_u8;
    DEEPEST.store(black_box(&raw const place).addr(), Relaxed);
    1
}

/// The stock compiler finds it too large to inline.
fn digest(name: u64) -> u64 {
    let mut path = [name; 24];
    let mut hash = black_box(&mut path)[6];
    macro_rules! rounds {
        ($($round:literal)*) => { $(hash = (hash ^ hash >> 29).wrapping_mul(0x9e37_79b9_7f4a_7c15) ^ path[$round];)* };
    }
    rounds!(0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19 20 21 22 23);
    hash
}

fn direct(nodes: &[Node], at: usize) -> u64 {
    let node = &nodes[at];
    let hash = node.below.map_or_else(bottom, |below| direct(nodes, below));
    (0..node.entries).fold(hash, |hash, entry| hash.wrapping_mul(3) ^ digest(node.value + entry))
}

fn indirect(nodes: &[Node], at: usize) -> u64 {
    let (node, next) = (&nodes[at], black_box::<&dyn Fn(&[Node], usize) -> u64>(&indirect));
    let hash = node.below.map_or_else(bottom, |below| next(nodes, below));
    (0..node.entries).fold(hash, |hash, entry| hash.wrapping_mul(5) ^ digest(node.value + entry))
}

extern "C" fn measure(nodes: &&[Node]) {
    for walk in [direct, indirect] {
        let [shallow, deep] = [100, 1100].map(|depth| (black_box(walk(nodes, depth)), DEEPEST.load(Relaxed)).1);
        println!("{}", (shallow - deep) / 1000);
    }
}

fn main() {
    static mut STACK: [u128; 1 << 16] = [0; _];
    let count: usize = std::env::args().nth(1).unwrap().parse().unwrap();
    let node = |at| Node { below: (at > 0).then_some(0), entries: at % 2, value: at };
    let mut nodes: Vec<_> = (0..count as u64).map(node).collect();
    for at in (0..count).map(|at| (at.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 20) % count) {
        black_box(direct(&nodes, at) ^ indirect(&nodes, at));
    }
    (1..count).for_each(|at| nodes[at].below = Some(at - 1));
    // SAFETY: nothing else uses that stack, and the callee keeps `r12`.
    unsafe {
        std::arch::asm!(
            "xchg rsp, r12", "call {measure}", "mov rsp, r12",
            measure = sym measure, inout("r12") (&raw mut STACK).add(1) => _, in("rdi") &&nodes[..], clobber_abi("C"),
        );
    }
}
