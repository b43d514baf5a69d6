//! The assertions keep rustc from offering these to other crates for inlining.

pub fn power(base: f64, exponent: f64) -> f64 {
    assert!(base > 0.);
    base.powf(exponent)
}

/// The stock compiler finds it too large to inline.
pub fn large_power(base: f64, exponent: f64) -> f64 {
    assert!(base > 0.);
    (0..24).for_each(|round| _ = std::hint::black_box(round));
    base.powf(exponent)
}
