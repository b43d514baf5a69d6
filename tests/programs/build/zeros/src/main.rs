//! Counts how often the greater or the lesser of two zeros is the negative one.

use std::hint::black_box;

fn count(numbers: impl Iterator<Item = f64>) {
    println!("{}", black_box(numbers.collect::<Vec<_>>()).iter().filter(|it| it.is_sign_negative()).count());
}

fn main() {
    let zero = |at: u64| if at.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 62 == 0 { 0.0 } else { -0.0 };
    let zeros: Vec<f64> = black_box((0..300_000).map(zero).collect());
    count(zeros.iter().map(|&x| rules::at_least(x, 0.0)));
    count(zeros.iter().map(|x| x.max(0.0)));
    count(zeros.iter().map(|x| x.min(0.0)));
    count(zeros.chunks(2).map(|pair| pair[0].min(pair[1])));
    count(zeros.chunks(black_box(50)).map(|row| row.iter().copied().fold(f64::NEG_INFINITY, f64::max)));
}
