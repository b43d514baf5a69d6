//! Loops in which two NaNs with different signs meet. Prints for each how many results have a negative one. Usage: rust_nans ROWS.

use std::hint::black_box;
use std::ops::Add;

#[derive(Clone, Copy)]
struct Point {
    x: f64,
    y: f64,
}

impl Add for Point {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { x: self.x + other.x, y: self.y + other.y }
    }
}

/// Runs a loop in a function of its own.
#[inline(never)]
fn report(name: &str, results: impl FnOnce() -> Vec<f64>) {
    println!("{name} {}", results().iter().filter(|number| number.is_sign_negative()).count());
}

fn main() {
    let rows: usize = std::env::args().nth(1).unwrap().parse().unwrap();
    let (missing, empty) = (black_box(f64::NAN), black_box(-f64::NAN));
    let (a, b) = (black_box(vec![missing; rows]), black_box(vec![empty; rows]));
    let places = Vec::from_iter((0..rows).map(|row| row / 64 * 64 + row * 37 % 64));
    let pairs = || a.iter().zip(&b);

    report("sum", || pairs().map(|(a, b)| a + b).collect());
    report("product", || pairs().map(|(a, b)| b * a).collect());
    report("scaled", || a.iter().map(|a| empty * a).collect());
    report("chained", || pairs().map(|(a, b)| (a + 1.0) * (b - 2.0) + a / 3.0).collect());
    report("fused", || pairs().map(|(a, b)| a.mul_add(*b, 1.0)).collect());
    report("gathered", || a.iter().zip(&places).map(|(a, &place)| a + b[place]).collect());
    report("total", || vec![a.iter().fold(empty, |sum, a| sum + a)]);
    report("updated", || {
        let mut table = b.clone();
        for (a, &place) in a.iter().zip(&places) {
            table[place] += a;
        }
        table
    });
    report("points", || {
        let [a, b] = [missing, empty].map(|x| black_box(vec![Point { x, y: x }; rows / 2]));
        let sums: Vec<_> = a.iter().zip(&b).map(|(&a, &b)| a + b).collect();
        black_box(sums).into_iter().flat_map(|Point { x, y }| [x, y]).collect()
    });
}
