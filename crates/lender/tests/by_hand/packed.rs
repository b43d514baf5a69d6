//! Packed writes: whole, damaged, cut short, and at odds with their headers.

use farside_lender::Config;
use farside_wire::control::{Command, Outcome};
use farside_wire::data::{HEADER_BYTES, Shape, Status};
use farside_wire::handshake::Role;
use farside_wire::packing::{self, PAGE_BYTES};
use farside_wire::{Checksum, Class, Epoch, Version};
use fastrand::Rng;

use crate::client::{Client, JOB, SLAB, SLAB_BYTES, config, frame, start};

/// A lender applies the first in one turn, and the second in several.
const LENGTHS: [usize; 2] = [5 * PAGE_BYTES + 7, 200 * PAGE_BYTES + 7];

/// Pages of small numbers, of mostly zeros, and of noise, in turn.
fn data(bytes: usize, rng: &mut Rng) -> Vec<u8> {
    let byte = |at: usize| match at / PAGE_BYTES % 3 {
        0 if !at.is_multiple_of(4) => 7,
        1 if rng.u8(..4) != 0 => 0,
        _ => rng.u8(..),
    };
    (0..bytes).map(byte).collect()
}

fn blocks(data: &[u8]) -> Vec<u8> {
    let mut blocks = vec![0; packing::max_packed_bytes(data.len())];
    let bytes = packing::pack(data, true, &mut blocks);
    blocks[..bytes].to_vec()
}

/// A write that claims to be of `bytes`, with the checksum of `data`.
fn packed_frame(offset: u32, bytes: usize, blocks: &[u8], data: &[u8]) -> Vec<u8> {
    let stride = blocks.len().try_into().unwrap();
    let shape = Shape { is_packed: true, stride, ..Shape::range(true, offset, bytes.try_into().unwrap()) };
    [&frame(shape, &[]), blocks, &Checksum::of(data).value().to_le_bytes()].concat()
}

#[test]
fn packed_writes_change_exactly_their_bytes() {
    if !packing::is_supported() {
        return;
    }
    let (lender, mut rng, mut expected) = (start(config()), Rng::with_seed(1), vec![0; SLAB_BYTES as usize]);
    let (mut client, reply) = (Client::data(&lender, JOB), Shape::range(true, 0, 1));
    for bytes in LENGTHS.into_iter().chain([64 * PAGE_BYTES, 64 * PAGE_BYTES + 1, 128 * PAGE_BYTES]).cycle().take(10) {
        let (offset, data) = (rng.u32(..30_000), data(bytes, &mut rng));
        expected[offset as usize..][..bytes].copy_from_slice(&data);
        packed_frame(offset, bytes, &blocks(&data), &data).chunks(rng.usize(100..9000)).for_each(|it| client.send(it));
        assert_eq!(client.reply(reply).unwrap().0, Status::Done);
        client.send(&packed_frame(SLAB_BYTES - 5 * 4096, bytes, &blocks(&data), &data));
        assert_eq!(client.reply(reply).unwrap().0, Status::OutOfRange);
        assert!(client.read(0, SLAB_BYTES).1 == expected);
    }
}

#[test]
fn a_stream_of_long_short_and_packed_writes_lands_in_its_order() {
    let (lender, mut rng, mut expected) = (start(config()), Rng::with_seed(1), vec![0; SLAB_BYTES as usize]);
    let mut client = Client::connect(&lender, Role::Data(JOB, Class::WriteBack));
    // From this reply on, the lender takes the job for its only one, and receives its writes in bulk.
    assert_eq!(client.write(0, &[0]), Status::Done);
    let (mut stream, count) = (Vec::new(), 60);
    for _ in 0..count {
        let bytes = rng.choice([1, 16 << 10, 60 << 10, 130 << 10, 256 << 10, 600 << 10]).unwrap() + rng.usize(..2);
        let (offset, data) = (rng.u32(..SLAB_BYTES / 2), data(bytes, &mut rng));
        expected[offset as usize..][..bytes].copy_from_slice(&data);
        let packed = blocks(&data);
        if packed.len() < bytes && rng.bool() {
            stream.extend(packed_frame(offset, bytes, &packed, &data));
        } else {
            stream.extend(frame(Shape::range(true, offset, bytes.try_into().unwrap()), &data));
        }
    }
    client.send(&stream);
    for _ in 0..count {
        assert_eq!(client.reply(Shape::range(true, 0, 1)).unwrap().0, Status::Done);
    }
    assert!(Client::data(&lender, JOB).read(0, SLAB_BYTES).1 == expected);
}

#[test]
fn an_unsound_packed_write_changes_nothing() {
    if !packing::is_supported() {
        return;
    }
    let (lender, mut rng) = (start(config()), Rng::with_seed(1));
    for bytes in LENGTHS {
        let data = data(bytes, &mut rng);
        let (packed, start) = (blocks(&data), &data[..bytes - 7]);
        let sound = packed_frame(0, bytes, &packed, &data);
        let mut frames = vec![
            packed_frame(0, bytes + 1, &packed, &data),
            packed_frame(0, bytes - 7, &packed, start),
            packed_frame(0, bytes - 8, &packed, &data[..bytes - 8]),
            packed_frame(0, bytes, &blocks(start), start),
            packed_frame(0, bytes, &packed[..packed.len() - 1], &data),
            packed_frame(0, bytes, &[blocks(&data[..7]), blocks(&data[7..])].concat(), &data),
            sound[..sound.len() - 1].to_vec(),
        ];
        frames.extend((0..40).map(|_| {
            let mut damaged = sound.clone();
            damaged[rng.usize(HEADER_BYTES..sound.len())] ^= 1 << rng.u8(..8);
            damaged
        }));
        for frame in frames {
            let mut client = Client::data(&lender, JOB);
            client.send(&frame);
            let _ = client.0.shutdown(std::net::Shutdown::Write);
            assert!(client.reply(Shape::range(true, 0, 1)).is_err());
        }
        assert!(Client::data(&lender, JOB).read(0, SLAB_BYTES).1 == vec![0; SLAB_BYTES as usize]);
    }
}

#[test]
fn a_fence_completes_a_packed_write_that_is_half_applied() {
    if !packing::is_supported() {
        return;
    }
    let lender = start(Config { bandwidth_bytes_per_s: Some(200_000), ..config() });
    let [mut writer, mut rival] = [(); 2].map(|()| Client::connect(&lender, Role::Data(JOB, Class::WriteBack)));
    let (mut reader, mut control) = (Client::data(&lender, JOB), Client::connect(&lender, Role::Control(JOB, 2)));
    let data = vec![7; SLAB_BYTES as usize];
    writer.send(&packed_frame(0, data.len(), &blocks(&data), &data));
    // Its slow turns come between those of the packed write. It is cut short, and so changes nothing.
    std::thread::spawn(move || {
        rival.send(&frame(Shape::range(true, 0, SLAB_BYTES), &data)[..data.len()]);
        rival.wait_for_the_end();
    });
    while reader.read(0, 1).1 != [7] {}

    let fence = Command::Fence { slab: SLAB, epoch: Epoch(1), floor: Epoch(0), version: Version(0) };
    assert_eq!(control.command(fence), Outcome::Fenced(SLAB, Epoch(1)));
    assert!((1..=16).rev().all(|part| reader.read(SLAB_BYTES / 16 * part - 1, 1).1 == [7]));
}
