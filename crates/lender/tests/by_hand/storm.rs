//! Far more writers than a lender has buffers for, on a link that they fill.

use farside_lender::{Config, LEAST_BUFFER_BYTES, Lender};
use farside_wire::Class;
use farside_wire::data::{Shape, Status};
use farside_wire::handshake::Role;

use crate::client::{Client, JOB, SLAB_BYTES, config, frame, start};

const WRITERS: usize = 40;

fn line() -> Shape {
    Shape::range(true, 0, SLAB_BYTES)
}

fn write_of_a_line() -> Vec<u8> {
    frame(line(), &vec![1; SLAB_BYTES as usize])
}

/// It has buffers for a dozen lines, and takes in ten a second.
fn slow_lender() -> Lender {
    let bandwidth_bytes_per_s = Some(10 * u64::from(SLAB_BYTES));
    start(Config { buffer_bytes: LEAST_BUFFER_BYTES, bandwidth_bytes_per_s, ..config() })
}

fn writer(lender: &Lender) -> Client {
    Client::connect(lender, Role::Data(JOB, Class::WriteBack))
}

#[test]
fn no_write_is_dropped_in_a_storm_although_one_is_quiet_throughout() {
    let (lender, write) = (slow_lender(), write_of_a_line());
    let (first_half, second_half) = write.split_at(write.len() / 2);
    let mut quiet = writer(&lender);
    quiet.send(first_half);
    std::thread::scope(|scope| {
        for _ in 0..WRITERS {
            scope.spawn(|| assert_eq!(writer(&lender).write(0, &vec![1; SLAB_BYTES as usize]), Status::Done));
        }
    });
    quiet.send(second_half);
    assert_eq!(quiet.reply(line()).unwrap().0, Status::Done);
    assert_eq!(lender.counters().rejected_connections, 0);
}

/// Each takes the buffer of a whole line.
#[test]
fn no_write_is_dropped_in_a_storm_of_writes_of_just_over_half_a_line() {
    let lender = slow_lender();
    let data = vec![1; SLAB_BYTES as usize / 2 + 4096];
    let mut writers = Vec::from_iter((0..WRITERS).map(|_| writer(&lender)));
    std::thread::scope(|scope| {
        for writer in &mut writers {
            scope.spawn(|| assert_eq!(writer.write(0, &data), Status::Done));
        }
    });
    assert_eq!(lender.counters().rejected_connections, 0);
}

#[test]
fn writers_that_have_stopped_halfway_make_way_for_one_that_has_not() {
    let (lender, write) = (start(Config { buffer_bytes: LEAST_BUFFER_BYTES, ..config() }), write_of_a_line());
    let mut stopped = Vec::from_iter((0..WRITERS).map(|_| writer(&lender)));
    for client in &mut stopped {
        client.send(&write[..100_000]);
    }
    assert_eq!(writer(&lender).write(0, &vec![1; SLAB_BYTES as usize]), Status::Done);
    assert!(lender.counters().rejected_connections > 0);
}
