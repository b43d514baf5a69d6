pub fn at_least(x: f64, floor: f64) -> f64 {
    assert!(x.is_finite());
    x.max(floor)
}
