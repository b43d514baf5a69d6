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

/// Only fat LTO inlines it, as it has one caller.
pub fn huge_power(base: f64, exponent: f64) -> f64 {
    macro_rules! rounds {
        ($($round:literal)*) => { $(assert!(std::hint::black_box(base) > -$round, "{base} {}", base * $round);)* };
    }
    rounds!(0. 1. 2. 3. 4. 5. 6. 7. 8. 9. 10. 11. 12. 13. 14. 15. 16. 17. 18. 19. 20. 21. 22. 23.);
    base.powf(exponent)
}

#[inline(never)]
pub extern "C" fn count() -> u64 {
    static CALLS: std::sync::atomic::AtomicU64 = std::sync::atomic::AtomicU64::new(0);
    CALLS.fetch_add(1, std::sync::atomic::Ordering::Relaxed)
}

pub mod inverse {
    /// This crate's own level decides whether it divides.
    pub fn of(base: f64) -> f64 {
        super::power(base, -1.)
    }
}
