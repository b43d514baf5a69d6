//! Whatever is read as a tuned program's report can be explained.

#![no_main]

use farside_plan::{Document, Report};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Ok(report) = Report::from_bytes(bytes) {
        farside_plan::explain(&report);
    }
});
