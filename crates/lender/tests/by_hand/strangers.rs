//! Strangers, broken clients and hostile ones get an error or a closed connection, and the others go on.

use std::io::{ErrorKind, Read};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::time::{Duration, Instant};

use farside_lender::{Config, LEAST_BUFFER_BYTES, Lender, hold, query};
use farside_wire::control::{self, Command};
use farside_wire::data::{Pattern, Shape, Status};
use farside_wire::handshake::{Challenge, Hello, Role, Verdict, Welcome};
use farside_wire::{JobId, LenderId, Member, Secret, SlabId};
use fastrand::Rng;
use zerocopy::IntoBytes;

use crate::client::{Client, JOB, SLAB, SLAB_BYTES, config, frame, reserve, secret, start};

const NEIGHBOUR: JobId = JobId(2);
const PATIENCE: Duration = Duration::from_secs(60);

#[test]
fn only_the_secret_opens_a_connection() {
    let lender = start(config());
    let error = query(lender.id(), lender.address(), &Secret::from_bytes(b"a guess"), PATIENCE).unwrap_err();
    assert_eq!(error.kind(), ErrorKind::PermissionDenied);

    let mut stranger = Client(TcpStream::connect(lender.address()).unwrap());
    stranger.send(&frame(Shape::range(true, 0, 100), &[1; 100]));
    stranger.wait_for_the_end();
    let report = query(lender.id(), lender.address(), &secret(), PATIENCE).unwrap();
    assert_eq!((report.counters.rejected_connections, report.counters.requests, report.copies.len()), (2, 0, 1));
}

#[test]
fn a_lender_that_asks_for_tls_serves_nobody_in_the_clear_or_with_another_secret() {
    let lender = farside_lender::start(Config { tls: true, ..config() }).unwrap();
    let error = query(lender.id(), lender.address(), &Secret::from_bytes(b"a guess"), PATIENCE).unwrap_err();
    assert_eq!(error.kind(), ErrorKind::PermissionDenied);

    let mut client = Client(TcpStream::connect(lender.address()).unwrap());
    let hello = client.receive::<Challenge>().unwrap().answer(&secret(), Role::Observer).unwrap();
    client.send(hello.as_bytes());
    assert!(client.receive::<Welcome>().is_err());

    let mut endless = Client(TcpStream::connect(lender.address()).unwrap());
    endless.send(&[b"\x16\x03\x01\x40\x00\x01\x00\xff\x00".as_slice(), &[0; 8 << 10]].concat());
    endless.wait_for_the_end();
    let report = query(lender.id(), lender.address(), &secret(), PATIENCE).unwrap();
    assert!(report.tls && report.counters.rejected_connections == 3, "{report:?}");
}

/// Listens where a dead lender was, and passes a living lender's challenge off as its own. Returns how many bytes the
/// living one sends after its welcome, when the stranger sends it a command.
fn steal_from(lender: &Lender, call: impl FnOnce(Member) + Send) -> usize {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let dead = Member { id: LenderId(!lender.id().0), address: listener.local_addr().unwrap(), ..lender.member("") };
    std::thread::scope(|scope| {
        scope.spawn(|| call(dead));
        let mut caller = Client(listener.accept().unwrap().0);
        let mut living = Client(TcpStream::connect(lender.address()).unwrap());
        caller.send(living.receive::<Challenge>().unwrap().as_bytes());
        living.send(caller.receive::<Hello>().unwrap().as_bytes());
        living.receive::<Welcome>().unwrap();
        living.send(&control::encode(&Command::Hold { bytes: 0 }));
        living.0.read(&mut [0; 100]).unwrap_or(0)
    })
}

#[test]
fn a_stranger_at_a_dead_lenders_address_gets_nothing_from_a_living_one() {
    let lender = start(config());
    assert_eq!(steal_from(&lender, |dead| drop(query(dead.id, dead.address, &secret(), PATIENCE))), 0);
    assert_eq!(steal_from(&lender, |dead| drop(hold(&dead, &secret(), NEIGHBOUR, 0, PATIENCE))), 0);
}

#[test]
fn a_job_cannot_touch_anothers_slab_and_a_dead_jobs_memory_comes_back_as_zeros() {
    let lender = start(Config { capacity_bytes: SLAB_BYTES.into(), ..config() });
    let (mut owner, mut other) = (Client::data(&lender, JOB), Client::data(&lender, NEIGHBOUR));
    assert_eq!(owner.write(0, &[7; 100]), Status::Done);
    assert_eq!(other.write(0, &[8; 100]), Status::UnknownSlab);
    assert_eq!(owner.read(0, 100), (Status::Done, vec![7; 100]));
    assert_eq!(other.read(0, 100), (Status::UnknownSlab, vec![0; 100]));

    assert!(lender.is_connected(JOB) && lender.jobs() == [JOB]);
    assert_eq!(lender.reclaim(JOB), u64::from(SLAB_BYTES));
    assert_eq!(Client::greet(&lender, Role::Control(JOB, 2)).1, Verdict::Reclaimed);
    reserve(&lender, NEIGHBOUR, SLAB);
    assert_eq!(other.read(0, 100), (Status::Done, vec![0; 100]));
    assert_eq!(owner.read(0, 100).0, Status::UnknownSlab);
}

#[test]
fn a_damaged_unfinished_or_overreaching_write_changes_nothing() {
    let lender = start(config());
    let write = frame(Shape::range(true, 0, SLAB_BYTES), &vec![1; SLAB_BYTES as usize]);
    let flipped = |index: usize| [&write[..index], &[!write[index]], &write[index + 1..]].concat();
    for bytes in [flipped(17), flipped(1 << 20), flipped(write.len() - 1), write[..write.len() - 1].to_vec()] {
        let mut client = Client::data(&lender, JOB);
        client.send(&bytes);
        let _ = client.0.shutdown(Shutdown::Write);
        client.wait_for_the_end();
    }
    let mut client = Client::data(&lender, JOB);
    assert_eq!(client.write(1, &vec![1; SLAB_BYTES as usize]), Status::OutOfRange);
    assert!(client.read(0, SLAB_BYTES) == (Status::Done, vec![0; SLAB_BYTES as usize]));
}

#[test]
fn garbage_and_oversized_frames_close_the_connection() {
    let lender = start(config());
    for bytes in [vec![0xff; 1000], frame(Shape::range(true, 0, u32::MAX), &[])] {
        for role in [Role::Control(JOB, 1), Role::Data(JOB, farside_wire::Class::Prefetch)] {
            let mut client = Client::connect(&lender, role);
            client.send(&[bytes.as_slice(), &bytes].concat());
            client.wait_for_the_end();
        }
    }
    assert_eq!(lender.counters().rejected_connections, 4);
}

#[test]
fn no_request_with_right_checksums_leaves_its_slab() {
    let lender = farside_lender::start(Config { workers: 2, ..config() }).unwrap();
    [(NEIGHBOUR, SLAB), (JOB, SLAB), (NEIGHBOUR, SlabId(2))]
        .into_iter()
        .for_each(|(job, slab)| reserve(&lender, job, slab));
    let secret_bytes = vec![0xee; SLAB_BYTES as usize];
    let mut neighbour = Client::data(&lender, NEIGHBOUR);
    neighbour.write(0, &secret_bytes);

    let (mut client, mut rng, mut statuses) = (Client::data(&lender, JOB), Rng::with_seed(1), Vec::new());
    let edgy = |rng: &mut Rng| rng.choice([0, 40, SLAB_BYTES - 40, u32::MAX - 40]).unwrap() + rng.u32(..=40);
    for _ in 0..5000 {
        let pattern = rng.choice([Pattern::Range, Pattern::Rows, Pattern::Elements]).unwrap();
        let (is_write, is_masked, fields) = (rng.bool(), rng.bool(), rng.u8(..2));
        let (offset, stride, count, width) = (edgy(&mut rng), edgy(&mut rng), rng.u32(..5), rng.u32(..9));
        let shape = Shape { pattern, is_write, is_masked, is_packed: false, fields, offset, stride, count, width };
        if shape.check().is_err() {
            continue;
        }
        let [list_bytes, data_bytes, mask_bytes] = shape.part_bytes();
        let entry = |_| if fields > 0 { (rng.u32(..2) + width) << 16 | rng.u32(..50) } else { edgy(&mut rng) };
        let list = (0..list_bytes / 4).map(entry).flat_map(u32::to_le_bytes);
        client.send(&frame(shape, &list.chain(vec![0x7f; data_bytes + mask_bytes]).collect::<Vec<u8>>()));
        match client.reply(shape) {
            Ok((status, data)) => {
                assert!(!data.contains(&0xee));
                statuses.push(status);
            }
            Err(_) => client = Client::data(&lender, JOB),
        }
    }
    assert!(statuses.contains(&Status::Done) && statuses.contains(&Status::OutOfRange));
    assert!(neighbour.read(0, SLAB_BYTES).1 == secret_bytes);
    assert_eq!(lender.reclaim(NEIGHBOUR), 2 * u64::from(SLAB_BYTES));
}

#[test]
fn a_client_that_never_reads_is_served_no_further_and_pins_nothing() {
    let lender = start(Config { capacity_bytes: SLAB_BYTES.into(), ..config() });
    let mut deaf = Client::data(&lender, JOB);
    deaf.send(&frame(Shape::range(false, 0, SLAB_BYTES), &[]).repeat(1000));
    let mut other = Client::data(&lender, JOB);
    (0..2000).for_each(|_| assert_eq!(other.read(0, 1).0, Status::Done));
    assert!(lender.counters().served_bytes < 64 << 20, "only what fits in the sockets");

    lender.reclaim(JOB);
    reserve(&lender, NEIGHBOUR, SLAB);
}

#[test]
fn clients_that_never_read_are_shed_when_they_hold_too_much() {
    const CLIENTS: u64 = 100;
    // Each holds a whole reply in the lender's memory, and this many fill 128 MiB.
    const MAX_KEPT: u64 = 64;
    let lender = start(config());
    let (stride, width) = (1024, 1024);
    let rows =
        Shape { pattern: Pattern::Rows, fields: 1, stride, width, ..Shape::range(false, 0, SLAB_BYTES / stride) };
    let requests = frame(rows, &(width << 16).to_le_bytes()).repeat(100);
    let mut other = Client::data(&lender, JOB);
    let mut deaf: Vec<Client> = (0..CLIENTS).map(|_| Client::data(&lender, JOB)).collect();
    other.send(&requests[..rows.request_bytes()]);
    assert_eq!(other.reply(rows).unwrap().0, Status::Done, "the request itself is good");

    deaf.iter_mut().for_each(|client| client.send(&requests));
    let began = Instant::now();
    while lender.counters().rejected_connections < CLIENTS - MAX_KEPT {
        assert!(began.elapsed() < PATIENCE, "{:?}", lender.counters());
        assert_eq!(other.read(0, 1), (Status::Done, vec![0]));
    }
    assert_eq!(other.write(0, &vec![1; SLAB_BYTES as usize]), Status::Done);
}

#[test]
fn clients_that_stop_in_mid_frame_are_shed_when_they_hold_too_much() {
    let lender = start(config());
    let write = frame(Shape::range(true, 0, SLAB_BYTES), &vec![1; SLAB_BYTES as usize]);
    let mut other = Client::data(&lender, JOB);
    let mut stalled: Vec<Client> = (0..100).map(|_| Client::data(&lender, JOB)).collect();
    for client in &mut stalled {
        client.send(&write[..write.len() - 1]);
        assert_eq!(other.read(0, 1), (Status::Done, vec![0]));
    }
    stalled.remove(0).wait_for_the_end();
    assert_eq!(other.write(0, &vec![1; SLAB_BYTES as usize]), Status::Done);
}

#[test]
fn a_relay_to_a_silent_lender_acknowledges_nothing_and_ends_with_its_client() {
    let (lender, silent) = (start(config()), TcpListener::bind("127.0.0.1:0").unwrap());
    let mut client = Client::connect(&lender, Role::Relay(JOB, LenderId(0), silent.local_addr().unwrap()));
    client.send(&frame(Shape::range(true, 0, 100), &[1; 100]));
    assert_eq!(Client::data(&lender, JOB).read(0, 100), (Status::Done, vec![0; 100]));
    client.0.shutdown(Shutdown::Write).unwrap();
    assert!(client.receive::<u8>().is_err());
}

#[test]
fn the_bound_on_strangers_is_for_the_whole_lender() {
    let lender = farside_lender::start(Config { workers: 4, ..config() }).unwrap();
    let call = |_| {
        let mut stranger = Client(TcpStream::connect(lender.address()).unwrap());
        stranger.receive::<Challenge>().unwrap();
        stranger
    };
    let _strangers: Vec<_> = (0..4096 + 8).map(call).collect();
    assert!(lender.counters().connections <= 4096 + 4, "each worker may be about to close one");
}

#[test]
fn a_lender_with_little_room_for_buffers_keeps_to_it_and_goes_on() {
    let lender = start(Config { buffer_bytes: LEAST_BUFFER_BYTES, ..config() });
    let data = vec![1; SLAB_BYTES as usize];
    let write = frame(Shape::range(true, 0, SLAB_BYTES), &data);
    let mut stalled: Vec<Client> = (0..24).map(|_| Client::data(&lender, JOB)).collect();
    stalled.iter_mut().for_each(|client| client.send(&write[..write.len() - 1]));
    let began = Instant::now();
    // No more than 16 of them fit.
    while lender.counters().rejected_connections < 8 {
        assert!(began.elapsed() < PATIENCE, "{:?}", lender.counters());
        std::thread::sleep(Duration::from_millis(10));
    }
    assert_eq!(Client::data(&lender, JOB).write(0, &data), Status::Done);
}
