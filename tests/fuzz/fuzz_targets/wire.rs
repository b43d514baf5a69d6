//! Every decoder of bytes from the network. Each input is tried as it is, and again with its checksum put right, as
//! an attacker would.

#![no_main]

use farside_lender::caretaker::{RepairRequest, Stock};
use farside_wire::control::{self, Answer, Command, MAX_MESSAGE_BYTES};
use farside_wire::data::{Body, HEADER_BYTES, Header, Pattern, Trailer};
use farside_wire::handshake::{Challenge, Hello, Role, Welcome};
use farside_wire::{Checksum, MAX_PAYLOAD_BYTES, Secret, packing};
use zerocopy::{FromBytes, IntoBytes};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((decoder, bytes)) = input.split_first() else { return };
    match decoder % 5 {
        0 => [bytes, &resum(bytes, HEADER_BYTES)].into_iter().for_each(request),
        1 => [bytes, &resum(bytes, size_of::<Trailer>())].into_iter().for_each(reply),
        2 => {
            let prefix = [bytes.len() as u32, Checksum::of(bytes).value()];
            [bytes, &[prefix.as_bytes(), bytes].concat()].into_iter().for_each(message);
        }
        3 => blocks(bytes),
        _ => handshake(bytes),
    }
});

/// Puts right the checksum that ends the first `length` bytes.
fn resum(bytes: &[u8], length: usize) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    if let Some((summed, sum)) = bytes.get_mut(..length).and_then(|frame| frame.split_last_chunk_mut()) {
        *sum = Checksum::of(summed).value().to_le_bytes();
    }
    bytes
}

fn request(bytes: &[u8]) {
    let Ok((header, rest)) = Header::read_from_prefix(bytes) else { return };
    let Ok(request) = header.decode() else { return };
    let shape = request.shape;
    assert_eq!(Header::new(&request).as_bytes(), header.as_bytes());
    assert!(shape.payload_bytes() <= MAX_PAYLOAD_BYTES && shape.request_bytes() <= 2 * MAX_PAYLOAD_BYTES);
    let Ok(body) = Body::parse(&shape, rest) else { return };

    // The lender checks only the reach against the slab, so it must cover every byte that is touched.
    let last = u64::from(shape.count.saturating_sub(1));
    let last_row = u64::from(shape.offset) + last * u64::from(shape.stride);
    let ends: Vec<u64> = match (shape.pattern, body.fields) {
        _ if shape.count == 0 => Vec::new(),
        (Pattern::Range, _) => vec![u64::from(shape.offset) + shape.payload_bytes() as u64],
        (Pattern::Rows, None) => vec![last_row + u64::from(shape.width)],
        (Pattern::Rows, Some(fields)) => {
            fields.as_slice().iter().map(|field| last_row + u64::from(field.offset) + u64::from(field.width)).collect()
        }
        (Pattern::Elements, _) => body.offsets.iter().map(|at| u64::from(at.get()) + u64::from(shape.width)).collect(),
    };
    // Each item is in just one slab.
    let items = shape.count as usize / 3..shape.count as usize;
    assert!(body.slabs(&request, items.clone()).flat_map(|(.., items)| items).eq(items));
    assert_eq!(ends.into_iter().max().unwrap_or(0), body.reach_bytes(&shape));
}

fn reply(bytes: &[u8]) {
    let (Ok((trailer, data)), Ok((tag, _))) = (Trailer::read_from_prefix(bytes), u32::read_from_prefix(bytes)) else {
        return;
    };
    if let Ok(reply) = trailer.decode(tag, Checksum::of(data)) {
        assert_eq!(Trailer::new(&reply, Checksum::of(data)).as_bytes(), trailer.as_bytes());
    }
}

/// Packs a page that the input is spread over. Then it is unpacked as it is, and again with the input over its body.
fn blocks(bytes: &[u8]) {
    let Some((&gap, bytes)) = bytes.split_first() else { return };
    let (mut page, mut unpacked) = ([0; packing::PAGE_BYTES], [0xaa; packing::PAGE_BYTES]);
    let _ = packing::unpack_block(bytes, &mut unpacked);
    page.iter_mut().step_by(usize::from(gap) + 1).zip(bytes.iter().cycle()).for_each(|(to, from)| *to = *from);
    let mut block = [0; packing::MAX_BLOCK_BYTES];
    let length = packing::pack(&page, true, &mut block);
    assert_eq!(packing::unpack_block(&block[..length], &mut unpacked), Ok(Some((length, page.len()))));
    assert!(unpacked == page);
    block[packing::MAX_BLOCK_BYTES - page.len()..].iter_mut().zip(bytes).for_each(|(to, from)| *to ^= *from);
    let _ = packing::unpack_block(&block[..length], &mut unpacked);
}

fn message(bytes: &[u8]) {
    if let Ok(Some((command, _))) = control::decode::<Command>(bytes, MAX_MESSAGE_BYTES) {
        let frame = control::encode(&command);
        assert_eq!(control::decode(&frame, MAX_MESSAGE_BYTES), Ok(Some((command, frame.len()))));
    }
    let _ = control::decode::<RepairRequest>(bytes, MAX_MESSAGE_BYTES);
    let _ = control::decode::<Option<Stock>>(bytes, MAX_MESSAGE_BYTES);
    if let Ok(Some((answer, _))) = control::decode::<Answer>(bytes, MAX_MESSAGE_BYTES) {
        let frame = control::encode(&answer);
        assert_eq!(control::decode(&frame, MAX_MESSAGE_BYTES), Ok(Some((answer, frame.len()))));
    }
}

fn handshake(bytes: &[u8]) {
    let Ok((challenge, rest)) = Challenge::read_from_prefix(bytes) else { return };
    let Ok((hello, rest)) = Hello::read_from_prefix(rest) else { return };
    let Ok((welcome, _)) = Welcome::read_from_prefix(rest) else { return };
    let secret = Secret::from_bytes(b"not known to the fuzzer");
    assert!(challenge.check(&secret, &hello).is_err() && challenge.verify(&secret, &hello, &welcome).is_err());
    if let Ok(honest) = challenge.answer(&secret, Role::Observer) {
        assert_eq!(challenge.check(&secret, &honest), Ok(Role::Observer));
    }
}
