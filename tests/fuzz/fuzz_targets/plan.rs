//! Whatever is read as a plan can be shown, and stored again.

#![no_main]

use farside_plan::{Document, Plan};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Ok(plan) = Plan::from_bytes(bytes) {
        farside_plan::summary(&plan);
        assert_eq!(Plan::from_bytes(&plan.to_bytes()).unwrap().functions.len(), plan.functions.len());
    }
});
