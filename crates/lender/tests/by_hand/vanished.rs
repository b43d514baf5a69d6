//! A job whose machine has vanished loses its connections, and one that is only stopped keeps them.

use std::time::Duration;

use farside_lender::Config;
use farside_wire::JobId;
use farside_wire::data::Shape;
use socket2::{SockFilter, SockRef};

use crate::client::{Client, SLAB, SLAB_BYTES, config, frame, reserve};

/// What [`farside_lender::Lender::is_connected`] promises.
const LIMIT: Duration = Duration::from_mins(3);
/// The kernel's probes of a closed window have reached their longest pause by then, and one such pause has passed.
const STOPPED_TIME: Duration = Duration::from_mins(7);

/// Asks for more than the sockets can hold, and reads none of it.
fn ask_without_reading(client: &mut Client) {
    client.send(&frame(Shape::range(false, 0, SLAB_BYTES), &[]).repeat(16));
}

/// Has the client's kernel drop all that comes, as if its machine had gone. Its requests must have been acknowledged, or it
/// would repeat them, and so show life.
fn vanish(client: &Client) {
    let drop_all = SockFilter::new(u16::try_from(libc::BPF_RET | libc::BPF_K).unwrap(), 0, 0, 0);
    SockRef::from(&client.0).attach_filter(&[drop_all]).unwrap();
}

#[test]
#[ignore = "it waits for the kernel's timers, for seven minutes"]
fn a_vanished_machines_connections_end_with_replies_on_their_way_and_a_stopped_jobs_stay() {
    let latency = Duration::from_secs(2);
    let lender = farside_lender::start(Config { latency, ..config() }).unwrap();
    let jobs = [1, 2, 3].map(JobId);
    let [mut stopped, mut with_closed_window, mut with_open_window] = jobs.map(|job| {
        reserve(&lender, job, SLAB);
        Client::data(&lender, job)
    });
    ask_without_reading(&mut stopped);
    ask_without_reading(&mut with_closed_window);
    std::thread::sleep(2 * latency);
    vanish(&with_closed_window);
    ask_without_reading(&mut with_open_window);
    std::thread::sleep(latency / 2);
    vanish(&with_open_window);

    for time in [LIMIT, STOPPED_TIME.saturating_sub(LIMIT)] {
        std::thread::sleep(time);
        assert_eq!(jobs.map(|job| lender.is_connected(job)), [true, false, false]);
    }
}
