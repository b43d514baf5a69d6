//! What a [`Stream`] promises its event loop, through sockets so small that every record is sent in pieces.

use std::io::{ErrorKind, IoSlice, IoSliceMut, Read, Write};
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::sync::mpsc;
use std::time::Duration;

use farside_transport::Stream;
use farside_wire::handshake::{Caller, Challenge, Hello, Role, Verdict};
use farside_wire::{LenderId, Secret};
use fastrand::Rng;
use zerocopy::{FromZeros, IntoBytes};

/// The least that a thread can have. The handshake must not need much of it.
const CALLER_STACK_BYTES: usize = 16 << 10;

/// Both ends of a connection under TLS, after its handshake. Neither blocks.
fn connection(buffer_bytes: usize) -> (Stream, Stream) {
    let (near, far) = UnixStream::pair().unwrap();
    let [mut caller, mut lender] = [near, far].map(Stream::new);
    let (secret, challenge) = (Secret::from_bytes(b"one"), Challenge::new(LenderId(1), true).unwrap());
    std::thread::scope(|scope| {
        let small = std::thread::Builder::new().stack_size(CALLER_STACK_BYTES);
        small
            .spawn_scoped(scope, || caller.shake(&mut Caller::new(LenderId(1), Role::Observer), &secret).unwrap())
            .unwrap();
        lender.demand_tls(&challenge, &secret).unwrap();
        let mut hello = Hello::new_zeroed();
        lender.read_exact(hello.as_mut_bytes()).unwrap();
        lender.write_all(challenge.welcome(&secret, &hello, Verdict::Accepted).as_bytes()).unwrap();
    });
    for end in [&caller, &lender] {
        let socket = socket2::SockRef::from(end);
        socket.set_nonblocking(true).unwrap();
        socket.set_send_buffer_size(buffer_bytes).unwrap();
    }
    (caller, lender)
}

fn or_nothing(result: std::io::Result<usize>) -> usize {
    result.unwrap_or_else(|error| if error.kind() == ErrorKind::WouldBlock { 0 } else { panic!("{error}") })
}

#[test]
fn exactly_what_a_write_took_can_be_read_and_none_of_it_hides() {
    for buffer_bytes in [4 << 10, 200 << 10] {
        let (mut writer, mut reader) = connection(buffer_bytes);
        let mut rng = Rng::with_seed(1);
        let data: Vec<u8> = std::iter::repeat_with(|| rng.u8(..)).take(8 << 20).collect();
        let (mut offered_bytes, mut taken_bytes, mut received) = (0, 0, Vec::new());
        let size = |rng: &mut Rng| {
            let bits = rng.u32(1..19);
            rng.usize(1..1 << bits)
        };
        while received.len() < data.len() {
            offered_bytes = data.len().min(offered_bytes.max(taken_bytes + size(&mut rng)));
            let (front, back) = data[taken_bytes..offered_bytes].split_at(rng.usize(..=offered_bytes - taken_bytes));
            taken_bytes += or_nothing(writer.write_vectored(&[IoSlice::new(front), IoSlice::new(back)]));

            let mut space = vec![0; size(&mut rng)];
            let due_bytes = space.len().min(taken_bytes - received.len());
            let middle = rng.usize(..=space.len());
            let (front, back) = space.split_at_mut(middle);
            let mut pieces = [IoSliceMut::new(front), IoSliceMut::new(back)];
            let bytes = or_nothing(reader.read_vectored(&mut pieces));
            assert_eq!(pieces[0].len(), middle);
            assert_eq!(bytes, due_bytes);
            received.extend_from_slice(&space[..bytes]);

            let is_readable = rustix::io::ioctl_fionread(reader.as_fd()).unwrap() > 0;
            assert!(if received.len() < taken_bytes { reader.has_input() || is_readable } else { !reader.has_input() });
        }
        assert!(received == data);
    }
}

#[test]
fn the_last_words_are_read_before_the_end() {
    let (mut writer, mut reader) = connection(200 << 10);
    writer.write_all(&[7; 100_000]).unwrap();
    drop(writer);
    let mut received = Vec::new();
    reader.read_to_end(&mut received).unwrap();
    assert!(received == [7; 100_000]);
}

#[test]
fn a_blocking_read_returns_what_is_decrypted_without_waiting_for_more() {
    let (mut writer, mut reader) = connection(200 << 10);
    socket2::SockRef::from(&reader).set_nonblocking(false).unwrap();
    writer.write_all(&[7; 100]).unwrap();
    reader.read_exact(&mut [0; 40]).unwrap();

    let (sender, receiver) = mpsc::channel();
    std::thread::spawn(move || sender.send(reader.read(&mut [0; 1000]).unwrap()));
    assert_eq!(receiver.recv_timeout(Duration::from_secs(60)), Ok(60));
}

#[test]
fn bytes_slipped_into_the_socket_end_the_connection() {
    let (writer, mut reader) = connection(200 << 10);
    rustix::io::write(&writer, &[b"\x17\x03\x03\x00\x40".as_slice(), &[0; 64]].concat()).unwrap();
    assert_eq!(reader.read(&mut [0; 100]).unwrap_err().kind(), ErrorKind::InvalidData);
}

#[test]
fn the_caller_offers_only_x25519() {
    let (near, mut far) = UnixStream::pair().unwrap();
    far.write_all(Challenge::new(LenderId(1), true).unwrap().as_bytes()).unwrap();
    near.set_nonblocking(true).unwrap();
    let mut caller = Stream::new(near);
    let unanswered = caller.shake(&mut Caller::new(LenderId(1), Role::Observer), &Secret::from_bytes(b"one"));
    assert_eq!(unanswered.unwrap_err().kind(), ErrorKind::WouldBlock);

    let mut client_hello = [0; 1000];
    let bytes = far.read(&mut client_hello).unwrap();
    // The extension `supported_groups`, with a list of one (RFC 8446, section 4.2.7).
    let only_x25519 = b"\x00\x0a\x00\x04\x00\x02\x00\x1d";
    assert!(client_hello[..bytes].windows(only_x25519.len()).any(|window| window == only_x25519));
}

#[test]
fn many_peers_that_never_read_leave_little_with_each_writer() {
    let mut connections = Vec::from_iter((0..100).map(|_| connection(4 << 10)));
    let line = vec![7; 256 << 10];
    for (writer, _) in &mut connections {
        assert_eq!(or_nothing(writer.write(&line)), 0);
    }
    let owed_bytes: usize = connections.iter().map(|(writer, _)| writer.owed_bytes()).sum();
    assert!(owed_bytes <= (4 << 20) + connections.len() * (64 << 10), "{owed_bytes}");

    // Once they are gone, a whole line is sealed at a time again.
    drop(connections);
    let (mut writer, _reader) = connection(4 << 10);
    assert_eq!((or_nothing(writer.write(&line)), writer.owed_bytes()), (0, line.len()));
}
