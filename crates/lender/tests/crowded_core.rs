//! On a crowded core each yield gives a time slice away, so a lender must not yield for each request.

#[expect(dead_code, reason = "the other tests use the rest")]
#[path = "by_hand/client.rs"]
mod client;

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use client::{Client, JOB, config, start};
use farside_lender::Config;

static YIELDS: AtomicU32 = AtomicU32::new(0);

/// It takes the place of the C library's in this program, and is as slow as that on a very crowded core.
#[unsafe(no_mangle)]
extern "C" fn sched_yield() -> libc::c_int {
    YIELDS.fetch_add(1, Relaxed);
    std::thread::sleep(Duration::from_millis(50));
    0
}

#[test]
fn a_lender_does_not_yield_for_each_reply_of_an_injected_latency() {
    const REQUESTS: u32 = 400;
    let lender = start(Config { latency: Duration::from_micros(59), ..config() });
    let mut client = Client::data(&lender, JOB);
    YIELDS.store(0, Relaxed);
    (0..REQUESTS).for_each(|_| drop(client.read(0, 8)));
    assert!(YIELDS.load(Relaxed) < REQUESTS / 4, "{YIELDS:?}");
}
