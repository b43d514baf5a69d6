//! Writes of every shape go through a real lender's relay to another. Afterwards both copies must be as a model says,
//! and a frame that was damaged on the way must have changed neither.

#![no_main]

#[expect(dead_code, reason = "the lender's tests use more of it")]
#[path = "../../../crates/lender/tests/by_hand/client.rs"]
mod client;

use std::sync::{LazyLock, Mutex};

use client::{Client, JOB, SLAB_BYTES};
use farside_lender::Lender;
use farside_wire::data::{Pattern, Shape, Status};
use farside_wire::handshake::Role;
use libfuzzer_sys::arbitrary::{Result, Unstructured};

/// The writes fall in so many bytes at the slab's end, or a little past it.
const MODEL_BYTES: u32 = 8192;
const FIRST: u32 = SLAB_BYTES - MODEL_BYTES;
const LAST: u32 = SLAB_BYTES + 64;
const MAX_WRITES: usize = 8;

struct Pair {
    lenders: [Lender; 2],
    readers: [Client; 2],
    relay: Option<Client>,
    model: Vec<u8>,
}

static PAIR: LazyLock<Mutex<Pair>> = LazyLock::new(|| {
    let lenders = [(); 2].map(|()| client::start(client::config()));
    let readers = lenders.each_ref().map(|lender| Client::data(lender, JOB));
    Mutex::new(Pair { lenders, readers, relay: None, model: vec![0; MODEL_BYTES as usize] })
});

struct Write {
    shape: Shape,
    /// Where each byte, row or element goes.
    offsets: Vec<u32>,
    data: Vec<u8>,
    mask: Vec<u8>,
}

impl Write {
    fn new(input: &mut Unstructured<'_>) -> Result<Self> {
        let pattern = *input.choose(&[Pattern::Range, Pattern::Rows, Pattern::Elements])?;
        let (offset, count) = (input.int_in_range(FIRST..=LAST)?, input.int_in_range(1..=200)?);
        let mut shape = Shape { pattern, ..Shape::range(true, offset, count) };
        if pattern != Pattern::Range {
            (shape.width, shape.is_masked) = (input.int_in_range(1..=80)?, input.arbitrary()?);
        }
        shape.stride = if pattern == Pattern::Rows { input.int_in_range(0..=200)? } else { 0 };
        let place = |item| match pattern {
            Pattern::Range => Ok(offset + item),
            Pattern::Rows => Ok(offset + item * shape.stride),
            Pattern::Elements => input.int_in_range(FIRST..=LAST),
        };
        let offsets = (0..count).map(place).collect::<Result<_>>()?;
        let [_, data_bytes, mask_bytes] = shape.part_bytes();
        let [data, mask] = [(data_bytes, input.arbitrary()?), (mask_bytes, input.arbitrary()?)].map(noise);
        Ok(Self { shape, offsets, data, mask })
    }

    fn frame(&self) -> Vec<u8> {
        let listed = self.offsets.iter().filter(|_| self.shape.pattern == Pattern::Elements);
        let list: Vec<u8> = listed.flat_map(|offset| offset.to_le_bytes()).collect();
        client::frame(self.shape, &[&list[..], &self.data, &self.mask].concat())
    }

    /// Does to the model what a lender should do, and returns what it should say.
    fn apply(&self, model: &mut [u8]) -> Status {
        let Shape { width, pattern, is_masked, .. } = self.shape;
        if self.offsets.iter().any(|offset| offset + width > SLAB_BYTES) {
            return Status::OutOfRange;
        }
        for (index, &byte) in self.data.iter().enumerate() {
            let (item, within) = (index / width as usize, index % width as usize);
            let bit = if pattern == Pattern::Rows { item } else { index };
            if !is_masked || self.mask[bit / 8] >> (bit % 8) & 1 == 1 {
                model[(self.offsets[item] - FIRST) as usize + within] = byte;
            }
        }
        Status::Done
    }
}

/// Bytes from a seed, so that inputs stay short. Seeds 0 and 255 give nothing but themselves.
fn noise((length, seed): (usize, u8)) -> Vec<u8> {
    let step =
        |byte: &u8| Some(if matches!(seed, 0 | 255) { seed } else { byte.wrapping_mul(5).wrapping_add(seed | 1) });
    std::iter::successors(Some(seed), step).take(length).collect()
}

fn exchange(input: &mut Unstructured<'_>) -> Result<()> {
    let Pair { lenders: [head, tail], readers, relay, model } = &mut *PAIR.lock().unwrap();
    let (is_last_damaged, cut_bytes) = (input.arbitrary::<u8>()? == 255, input.int_in_range(40..=4000)?);
    let count = input.int_in_range(1..=MAX_WRITES)?;
    let (damaged_byte, damage) = (input.arbitrary::<usize>()?, input.int_in_range(1..=u8::MAX)?);
    let mut writes = (0..count).map(|_| Write::new(input)).collect::<Result<Vec<_>>>()?;
    let damaged = writes.pop_if(|_| is_last_damaged);

    let client = relay.get_or_insert_with(|| Client::connect(head, Role::Relay(JOB, tail.id(), tail.address())));
    let frames: Vec<u8> = writes.iter().flat_map(Write::frame).collect();
    frames.chunks(cut_bytes).for_each(|piece| client.send(piece));
    for write in &writes {
        assert_eq!([(); 2].map(|()| client.reply(write.shape).unwrap().0), [write.apply(model); 2]);
    }
    if let Some(mut frame) = damaged.as_ref().map(Write::frame) {
        let place = damaged_byte % frame.len();
        frame[place] ^= damage;
        client.send(&frame);
        relay.take().into_iter().for_each(Client::wait_for_the_end);
    }
    for reader in readers {
        assert!(reader.read(FIRST, MODEL_BYTES).1 == *model, "a copy differs from the model");
    }
    Ok(())
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let _ = exchange(&mut Unstructured::new(input));
});
