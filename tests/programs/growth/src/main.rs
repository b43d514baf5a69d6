//! Pushes ROWS rows onto the vectors of a hash map, and as many numbers onto a vector of vectors, on each of two threads.

use std::collections::HashMap;

fn mix(x: u64) -> u64 {
    let x = (x + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (x ^ x >> 32).wrapping_mul(0xbf58_476d_1ce4_e5b9) >> 16
}

fn digest(values: impl Iterator<Item = u64>) -> u64 {
    values.fold(0, |sum, value| sum.wrapping_mul(31).wrapping_add(value))
}

#[inline(never)]
fn group(rows: u64, salt: u64) -> u64 {
    let mut groups: HashMap<u64, Vec<(u64, u32, u8)>> = HashMap::new();
    for row in 0..rows {
        groups.entry(mix(row + salt) % (rows / 40)).or_default().push((mix(row), row as u32, salt as u8));
    }
    let of_group = |group: &Vec<(u64, u32, u8)>| digest(group.iter().map(|it| it.0 + u64::from(it.1) + u64::from(it.2)));
    groups.values().map(of_group).fold(0, u64::wrapping_add)
}

#[inline(never)]
fn invert(rows: u64, salt: u64) -> Vec<Vec<u64>> {
    let mut lists = vec![Vec::new(); rows as usize / 20];
    for row in 0..rows {
        lists[(mix(row + salt) % (rows / 20)) as usize].push(row);
    }
    lists
}

fn main() {
    let rows: u64 = std::env::args().nth(1).unwrap().parse().unwrap();
    let work = move |salt| {
        let lists = invert(rows, salt);
        (group(rows, salt), digest(lists.iter().map(|list| digest(list.iter().copied()))))
    };
    for thread in [1, 2].map(|salt| std::thread::spawn(move || work(salt))) {
        println!("{:x?}", thread.join().unwrap());
    }
}
