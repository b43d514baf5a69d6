//! Our records against stock rustls, in both roles; and what they do with records that rustls would never make.

mod memory;
mod peer;

use std::io::{ErrorKind, IoSlice, IoSliceMut, Read, Write};

use fastrand::Rng;
use socket2::SockRef;

use super::identity::Identity;
use super::keys::RECORDS_PER_KEY;
use super::record::{self, ALERT, DATA, HANDSHAKE, MAX_TEXT_BYTES, OVERHEAD_BYTES};
use crate::Stream;
use peer::{ENDS, End, Ours, begin, connect, shake};

/// The length of a record that renews a key.
const RENEWAL_BYTES: usize = 5 + OVERHEAD_BYTES;

fn noise(bytes: usize) -> Vec<u8> {
    let mut noise = vec![0; bytes];
    Rng::with_seed(bytes as u64).fill(&mut noise);
    noise
}

/// What our end reads of `records`, which come at once; and the error that follows.
fn outcome(ours: &mut Ours, records: &[u8]) -> (Vec<u8>, Option<ErrorKind>) {
    let mut received = Vec::new();
    let error = ours.feed(records, usize::MAX, 64 << 10, &mut received).err().map(|error| error.kind());
    (received, error)
}

fn record_lengths(mut records: &[u8]) -> Vec<usize> {
    let next = || records.split_off(..record::whole_length(records).unwrap()?).map(<[u8]>::len);
    std::iter::from_fn(next).collect()
}

#[test]
fn a_handshake_may_come_in_any_pieces_and_in_small_records() {
    for end in ENDS {
        for (record_bytes, piece_bytes) in [(None, 1), (None, 7), (Some(32), 1), (Some(32), 50), (Some(100), 4000)] {
            let (mut ours, mut stock) = shake(end, begin(end, record_bytes), piece_bytes);
            assert_eq!(outcome(&mut ours, &stock.seal(b"there")), (b"there".to_vec(), None));
            ours.stream.write_all(b"back").unwrap();
            assert_eq!(stock.open(&ours.sent()), b"back");
        }
    }
}

#[test]
fn data_right_behind_the_handshake_is_read_wherever_the_socket_splits_it() {
    for piece_bytes in (1..400).step_by(13).chain([1024, 4000]) {
        let (mut ours, mut stock) = begin(End::Lender, None);
        assert_eq!(outcome(&mut ours, &stock.output()), (vec![], None));
        stock.open(&ours.sent());
        let (records, mut received) = ([stock.seal(b"one"), stock.seal(&noise(2000))].concat(), Vec::new());
        ours.feed(&records, piece_bytes, 2, &mut received).unwrap();
        assert!(received == [&b"one"[..], &noise(2000)].concat());
    }
}

#[test]
fn a_handshake_that_never_ends_is_cut_off() {
    let (mut ours, _) = begin(End::Lender, None);
    let endless_hello = [&[HANDSHAKE, 3, 1, 0x30, 0, 1, 0, 0xff, 0xff][..], &[0; 8000]].concat();
    assert_eq!(outcome(&mut ours, &endless_hello).1, Some(ErrorKind::InvalidData));
    assert_eq!(ours.stream.write(b"x").unwrap_err().kind(), ErrorKind::NotConnected);
}

#[test]
fn records_and_renewals_are_read_wherever_the_socket_and_the_room_split_them() {
    for end in ENDS {
        let (mut ours, mut stock) = connect(end);
        for split in 0..=2 * (20 + OVERHEAD_BYTES) + RENEWAL_BYTES {
            for room_bytes in 1..=42 {
                let (text, mut received) = (noise(40), Vec::new());
                let first = stock.seal(&text[..20]);
                stock.0.refresh_traffic_keys().unwrap();
                let records = [first, stock.seal(&text[20..])].concat();
                assert_eq!(record_lengths(&records)[1], RENEWAL_BYTES);
                for part in [&records[..split], &records[split..]] {
                    ours.feed(part, usize::MAX, room_bytes, &mut received).unwrap();
                    assert!(!ours.stream.has_input());
                }
                assert_eq!(received, text);

                // rustls has asked for a renewal, and gets it before any more data.
                ours.stream.write_all(b"ok").unwrap();
                let answer = ours.sent();
                assert_eq!(record_lengths(&answer), [RENEWAL_BYTES, 2 + OVERHEAD_BYTES]);
                assert_eq!(stock.open(&answer), b"ok");
            }
        }
    }
}

#[test]
fn full_records_are_read_a_byte_at_a_time_and_into_rooms_of_about_their_size() {
    let text = noise(2 * MAX_TEXT_BYTES + 5);
    for end in ENDS {
        let (mut ours, mut stock) = connect(end);
        let rooms = (MAX_TEXT_BYTES - 2..MAX_TEXT_BYTES + 24).chain(text.len() - 7..text.len() + 2);
        for (piece_bytes, room_bytes) in rooms.map(|room| (usize::MAX, room)).chain([(1, 100), (usize::MAX, 1)]) {
            let mut received = Vec::new();
            ours.feed(&stock.seal(&text), piece_bytes, room_bytes, &mut received).unwrap();
            assert!(received == text, "{piece_bytes} {room_bytes}");
        }
    }
}

/// A key lasts for only a few batches in these tests, so many renewals are stalled too.
#[test]
fn rustls_reads_exactly_what_writes_took_through_full_sockets_and_renewals() {
    let (data, mut rng) = (noise(12 << 20), Rng::with_seed(1));
    for (end, buffer_bytes) in [(End::Caller, 4 << 10), (End::Lender, 30 << 10), (End::Caller, 200 << 10)] {
        let (mut ours, mut stock) = connect(end);
        SockRef::from(&ours.stream).set_send_buffer_size(buffer_bytes).unwrap();
        let (mut taken_bytes, mut wire) = (0, Vec::new());
        while taken_bytes < data.len() {
            let max_bytes = 1 << rng.u32(1..20);
            let offered = &data[taken_bytes..];
            let offered = &offered[..rng.usize(1..max_bytes).max(ours.stream.owed_bytes()).min(offered.len())];
            let (front, back) = offered.split_at(rng.usize(..=offered.len()));
            let bytes = match ours.stream.write_vectored(&[front, &[], back].map(IoSlice::new)) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
                written => written.unwrap(),
            };
            let sent = ours.sent();
            assert!(stock.open(&sent) == offered[..bytes]);
            wire.extend(sent);
            taken_bytes += bytes;
        }
        let lengths = record_lengths(&wire);
        let longest_use = lengths.split(|&bytes| bytes == RENEWAL_BYTES).map(<[usize]>::len).max().unwrap();
        assert!(longest_use as u64 <= RECORDS_PER_KEY + 17 && lengths.len() > 5 * longest_use, "{longest_use}");
    }
}

#[test]
fn a_write_that_leaves_out_sealed_bytes_is_refused() {
    let (mut ours, _) = connect(End::Caller);
    SockRef::from(&ours.stream).set_send_buffer_size(4 << 10).unwrap();
    let data = noise(100_000);
    assert_eq!(ours.stream.write(&data).unwrap_err().kind(), ErrorKind::WouldBlock);
    assert_eq!(ours.stream.owed_bytes(), data.len());
    assert_eq!(ours.stream.write(&data[1..]).unwrap_err().kind(), ErrorKind::Other);
}

#[test]
fn a_change_to_any_byte_of_a_record_lets_none_of_it_through() {
    for end in ENDS {
        for place in 0..10 + OVERHEAD_BYTES {
            let (mut ours, mut stock) = connect(end);
            // A length that has grown takes in what follows.
            let mut records = [stock.seal(&[7; 10]), stock.seal(&noise(300))].concat();
            records[place] ^= 1;
            ours.wire.write_all(&records).unwrap();
            let mut room = [0; 1000];
            for _ in 0..2 {
                assert_eq!(ours.stream.read(&mut room).unwrap_err().kind(), ErrorKind::InvalidData, "{place}");
            }
            assert!(!room.contains(&7));
        }
    }
}

#[test]
fn a_damaged_full_record_leaves_nothing_of_itself_with_the_reader() {
    let (mut ours, mut stock) = connect(End::Caller);
    let mut record = stock.seal(&[7; MAX_TEXT_BYTES]);
    record[100] ^= 1;
    ours.wire.write_all(&record).unwrap();
    let mut room = vec![0; 2 * MAX_TEXT_BYTES];
    let read = ours.stream.read_vectored(&mut [IoSliceMut::new(&mut room)]);
    assert_eq!(read.unwrap_err().kind(), ErrorKind::InvalidData);
    assert!(room.iter().all(|&byte| byte == 0));
}

#[test]
fn records_that_are_replayed_dropped_swapped_or_reflected_end_the_connection() {
    for order in [[0, 0], [0, 2], [1, 0], [0, 3]] {
        let (mut ours, mut stock) = connect(End::Lender);
        ours.stream.write_all(b"d").unwrap();
        ours.sent();
        ours.stream.write_all(b"d").unwrap();
        let records = [stock.seal(b"a"), stock.seal(b"b"), stock.seal(b"c"), ours.sent()];
        let records = order.map(|index| records[index].clone()).concat();
        assert_eq!(outcome(&mut ours, &records), (vec![], Some(ErrorKind::InvalidData)), "{order:?}");
    }
}

#[test]
fn authentic_records_that_no_peer_may_send_end_the_connection() {
    let too_long = [&[1; MAX_TEXT_BYTES + 1][..], &[DATA]].concat();
    let padded_too_far = [&[1, DATA][..], &[0; MAX_TEXT_BYTES]].concat();
    let long_renewal = [&[24, 0, 0, 1, 0][..], &[1; 9000], &[HANDSHAKE]].concat();
    let cases: [(&str, u8, &[u8]); 14] = [
        ("no type", DATA, &[0; 9000]),
        ("nothing", DATA, &[]),
        ("an unknown type", DATA, &[1, 99]),
        ("a change of cipher", DATA, &[1, 20]),
        ("another outer type", HANDSHAKE, &[1, DATA]),
        ("too long", DATA, &too_long),
        ("padded too far", DATA, &padded_too_far),
        ("a fatal alert", DATA, &[2, 20, ALERT]),
        ("half an alert", DATA, &[0, ALERT]),
        ("a ticket", DATA, &[4, 0, 0, 1, 0, HANDSHAKE]),
        ("an empty message", DATA, &[HANDSHAKE]),
        ("a renewal with a bad request", DATA, &[24, 0, 0, 1, 2, HANDSHAKE]),
        ("a renewal with more behind it", DATA, &long_renewal),
        ("a renewal that is not followed", DATA, &[24, 0, 0, 1, 0, HANDSHAKE]),
    ];
    for end in ENDS {
        for (name, outer_type, inner) in cases {
            let (mut ours, stock) = connect(end);
            let mut forger = stock.into_forger();
            let records = [forger.seal(outer_type, inner), forger.seal(DATA, &[1, DATA])].concat();
            assert_eq!(outcome(&mut ours, &records), (vec![], Some(ErrorKind::InvalidData)), "{name}");
        }
    }
}

#[test]
fn records_in_the_clear_or_shorter_than_a_tag_end_the_connection() {
    for record in [&[ALERT, 3, 3, 0, 2, 1, 0][..], &[20, 3, 3, 0, 1, 1], &[DATA, 3, 3, 0, 0], &[DATA, 3, 3, 0, 1, 0]] {
        assert_eq!(outcome(&mut connect(End::Lender).0, record), (vec![], Some(ErrorKind::InvalidData)));
    }
}

#[test]
fn padding_is_dropped_and_zeros_in_the_text_are_not() {
    let (mut ours, stock) = connect(End::Caller);
    let mut forger = stock.into_forger();
    for (text_bytes, padding_bytes) in [(3, 5), (0, 9000), (9000, 1), (1, MAX_TEXT_BYTES - 1), (MAX_TEXT_BYTES, 0)] {
        let inner = [vec![0; text_bytes], vec![DATA], vec![0; padding_bytes]].concat();
        assert!(outcome(&mut ours, &forger.seal(DATA, &inner)) == (vec![0; text_bytes], None));
    }
}

#[test]
fn a_flood_of_records_without_data_ends_the_connection() {
    let (mut ours, stock) = connect(End::Lender);
    let mut forger = stock.into_forger();
    for (count, expected) in
        [(32, (vec![1], None)), (32, (vec![1], None)), (33, (vec![], Some(ErrorKind::InvalidData)))]
    {
        let mut records = Vec::from_iter((0..count).flat_map(|_| forger.seal(DATA, &[DATA])));
        records.extend(forger.seal(DATA, &[1, DATA]));
        assert_eq!(outcome(&mut ours, &records), expected);
    }
}

#[test]
fn nothing_is_read_after_the_peers_word_that_it_is_done() {
    for end in ENDS {
        let (mut ours, mut stock) = connect(end);
        let last = stock.seal(b"last");
        stock.0.send_close_notify();
        let records = [last, stock.output(), stock.into_forger().seal(DATA, &[1, DATA])].concat();
        assert_eq!(outcome(&mut ours, &records), (b"last".to_vec(), None));
        assert!(ours.stream.has_input());
        assert_eq!(ours.stream.read(&mut [0; 10]).unwrap(), 0);
    }
}

#[test]
fn a_record_that_is_cut_short_by_the_end_yields_nothing() {
    let (mut ours, mut stock) = connect(End::Caller);
    let record = stock.seal(b"never whole");
    ours.wire.write_all(&record[..record.len() - 1]).unwrap();
    drop(ours.wire);
    assert_eq!(ours.stream.read(&mut [0; 100]).unwrap(), 0);
}
