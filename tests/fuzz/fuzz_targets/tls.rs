//! One end of a tunnel meets stock rustls, in either role. Its handshake may be damaged. Otherwise both ends write and renew keys,
//! and then the peer seals whatever it likes. Our end must read exactly the data that came before the first bad record, or less.

#![no_main]

#[path = "../../../crates/transport/src/tls/identity.rs"]
mod identity;
#[path = "../../../crates/transport/src/tls/tests/peer.rs"]
mod peer;

use std::io::{ErrorKind, Write};

use farside_transport::Stream;
use identity::Identity;
use libfuzzer_sys::arbitrary::{Result, Unstructured};
use peer::{ENDS, End, Forger, Ours, Stock};

const DATA: u8 = 23;
const MAX_INNER_BYTES: usize = (16 << 10) + 1;
const MAX_STEPS: usize = 12;

/// Mostly small, and often about a record's size.
fn size(input: &mut Unstructured<'_>) -> Result<usize> {
    Ok(input.choose(&[1, 1, 4000, 16_300, 32_700])? + input.int_in_range(0..=255)?)
}

/// Puts `bytes` on the wire in at most a few dozen pieces, and returns what was read and the error.
fn feed(ours: &mut Ours, bytes: &[u8], input: &mut Unstructured<'_>) -> Result<(Vec<u8>, Option<ErrorKind>)> {
    let (least_bytes, mut received) = (bytes.len() / 32, Vec::new());
    let fed = ours.feed(bytes, size(input)?.max(least_bytes), size(input)?.max(least_bytes), &mut received);
    Ok((received, fed.err().map(|error| error.kind())))
}

/// Overwrites part of the peer's first turn.
fn damage_handshake(end: End, input: &mut Unstructured<'_>) -> Result<()> {
    let (mut ours, mut stock) = peer::begin(end, *input.choose(&[None, Some(32)])?);
    stock.open(&ours.sent());
    let mut turn = stock.output();
    let start = input.int_in_range(0..=turn.len())?;
    let stop = turn.len().min(start + input.int_in_range(0..=255)?);
    turn.splice(start..stop, input.arbitrary::<&[u8]>()?.iter().copied());
    assert!(feed(&mut ours, &turn, input)?.0.is_empty());
    Ok(())
}

fn converse(ours: &mut Ours, stock: &mut Stock, input: &mut Unstructured<'_>) -> Result<()> {
    for step in 0..input.int_in_range(0..=MAX_STEPS)? {
        let text = Vec::from_iter((0..=250).cycle().skip(step).take(size(input)?));
        if input.arbitrary()? {
            ours.stream.write_all(&text).unwrap();
            assert!(stock.open(&ours.sent()) == text);
            continue;
        }
        if input.ratio(1, 4)? {
            stock.0.refresh_traffic_keys().unwrap();
        }
        assert!(feed(ours, &stock.seal(&text), input)? == (text, None));
        assert!(!ours.stream.has_input());
    }
    Ok(())
}

fn forge(ours: &mut Ours, mut forger: Forger, input: &mut Unstructured<'_>) -> Result<()> {
    let (mut records, mut good_data, mut is_all_data) = (Vec::new(), Vec::new(), true);
    for _ in 0..input.int_in_range(1..=MAX_STEPS)? {
        let mut inner = vec![1; size(input)? * usize::from(input.ratio(1, 3)?)];
        let chosen_bytes = input.int_in_range(0..=8)?;
        inner.extend(input.bytes(chosen_bytes)?);
        inner.push(*input.choose(&[DATA, DATA, DATA, DATA, 22, 21, 20, 0])?);
        inner.extend(vec![0; size(input)? / 2 * usize::from(input.ratio(1, 4)?)]);
        let (mut record, is_damaged) = (forger.seal(DATA, &inner), input.ratio(1, 16)?);
        if is_damaged {
            let place = input.choose_index(record.len())?;
            record[place] ^= input.int_in_range(1..=255)?;
        }
        records.extend(record);

        // After a renewal the forger's key is the wrong one, so only data is ever followed by more data.
        match inner.iter().rposition(|&byte| byte != 0) {
            Some(end) if is_all_data && inner[end] == DATA && inner.len() <= MAX_INNER_BYTES && !is_damaged => {
                good_data.extend_from_slice(&inner[..end]);
            }
            _ => is_all_data = false,
        }
    }
    let (received, error) = feed(ours, &records, input)?;
    assert!(good_data.starts_with(&received));
    assert!(error.is_some() || received == good_data);
    assert!(error.is_none() || !is_all_data);
    Ok(())
}

fn meet(input: &mut Unstructured<'_>) -> Result<()> {
    let end = *input.choose(&ENDS)?;
    if input.ratio(1, 4)? {
        return damage_handshake(end, input);
    }
    let (mut ours, mut stock) = peer::connect(end);
    converse(&mut ours, &mut stock, input)?;
    forge(&mut ours, stock.into_forger(), input)
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let _ = meet(&mut Unstructured::new(input));
});
