use std::collections::HashMap;

unsafe extern "C" {
    safe fn scramble(value: u64) -> u64;
}

fn main() {
    let keys: Vec<_> = (0..macros::unchanged!(1 << 19)).map(|value| scramble(value) % 200_000).collect();
    let mut counts = HashMap::new();
    for &key in &keys {
        *counts.entry(key).or_insert(0_u64) += 1;
    }
    let sum: u64 = keys.iter().map(|key| counts[key]).sum();

    std::panic::set_hook(Box::new(|_| ()));
    let overrun = std::panic::catch_unwind(|| keys.iter().map(|&key| keys[key as usize * 3]).max());
    println!("{sum}, panicked: {}, configured: {}", overrun.is_err(), cfg!(configured));
}

#[test]
fn tests_link_too() {
    assert_eq!(scramble(0), 0);
}
