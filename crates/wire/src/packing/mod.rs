//! Fast lossless compression of replies and writes, for links that are slower than memory.
//!
//! ```text
//! packed data:  block | block | ...
//! block:        body's length (2 bytes) | method | check of these three | body
//! ```
//!
//! A block stands for one page of the data, or for a shorter remainder. Each page takes the method that leaves least of
//! it. General-purpose compressors are ten times slower than these two, and would themselves be the narrowest place.
//! A frame's checksum is that of the unpacked data, so it covers the packing too.

mod frame;
mod wide;
mod zeros;

use crate::FrameError;

/// The unit of packing. Shorter data is sent as it is.
pub const PAGE_BYTES: usize = 4 << 10;
/// The length of the longest block.
pub const MAX_BLOCK_BYTES: usize = PREFIX_BYTES + PAGE_BYTES;
const PREFIX_BYTES: usize = 4;
/// A page that would not shrink to this is not worth unpacking.
const MAX_PACKED_PAGE_BYTES: usize = PAGE_BYTES / 16 * 15;

type Page = [u8; PAGE_BYTES];

enum Method {
    Verbatim,
    Frame(frame::Frames),
    Zeros,
}

const VERBATIM: u8 = 0;
const FRAME: u8 = 1;
const ZEROS: u8 = 2;

/// Whether this processor can pack, and unpack quickly. One that cannot writes verbatim blocks, and reads any.
pub fn is_supported() -> bool {
    is_x86_feature_detected!("avx2") && is_x86_feature_detected!("popcnt")
}

/// The room that [`pack`] needs for this much data.
pub fn max_packed_bytes(data_bytes: usize) -> usize {
    data_bytes + data_bytes.div_ceil(PAGE_BYTES) * PREFIX_BYTES
}

/// What [`pack`] returns for this data, if it shrinks.
pub fn packed_bytes(data: &[u8]) -> usize {
    let body_bytes = |part: &[u8]| match part.try_into() {
        // SAFETY: the processor has the features.
        Ok(page) if is_supported() => unsafe { measure(page) }.1,
        _ => part.len(),
    };
    data.chunks(PAGE_BYTES).map(|part| PREFIX_BYTES + body_bytes(part)).sum()
}

/// How many whole blocks lie at the start of `packed`, which [`pack`] has made, and their length.
pub fn whole_blocks(packed: &[u8]) -> (usize, usize) {
    let (mut blocks, mut rest) = (0, packed);
    while let Some(&length) = rest.first_chunk()
        && let Some(after) = rest.get(PREFIX_BYTES + usize::from(u16::from_le_bytes(length))..)
    {
        (blocks, rest) = (blocks + 1, after);
    }
    (blocks, packed.len() - rest.len())
}

/// What follows the first `count` blocks of `packed`, which [`pack`] has made.
pub fn skip_blocks(packed: &[u8], count: usize) -> &[u8] {
    (0..count).fold(packed, |rest, _| &rest[PREFIX_BYTES + usize::from(u16::from_le_bytes([rest[0], rest[1]]))..])
}

/// Writes `data` to `out` as blocks, and returns their length. Unless it `shrinks` them, they are verbatim.
///
/// # Panics
/// If `out` is shorter than [`max_packed_bytes`].
pub fn pack(data: &[u8], shrinks: bool, out: &mut [u8]) -> usize {
    let (shrinks, mut packed_bytes) = (shrinks && is_supported(), 0);
    for part in data.chunks(PAGE_BYTES) {
        let (prefix, body) = out[packed_bytes..][..PREFIX_BYTES + part.len()].split_at_mut(PREFIX_BYTES);
        let shrunk = match (part.try_into(), (&mut *body).try_into()) {
            // SAFETY: the processor has the features.
            (Ok(page), Ok(body)) if shrinks => unsafe { shrink(page, body) },
            _ => None,
        };
        let (method, body_bytes) = shrunk.unwrap_or_else(|| {
            body.copy_from_slice(part);
            (VERBATIM, part.len())
        });
        let [low, high, ..] = body_bytes.to_le_bytes();
        prefix.copy_from_slice(&[low, high, method, check(low, high, method)]);
        packed_bytes += PREFIX_BYTES + body_bytes;
    }
    packed_bytes
}

/// Unpacks the first block of `packed` to the start of `out`, and returns how much of each that took. `None` if only a
/// part of the block is there.
pub fn unpack_block(packed: &[u8], out: &mut [u8]) -> Result<Option<(usize, usize)>, FrameError> {
    let Some((&[low, high, method, sum], rest)) = packed.split_first_chunk() else { return Ok(None) };
    // A damaged length must not be waited for.
    let body_bytes = usize::from(u16::from_le_bytes([low, high]));
    if sum != check(low, high, method) || !(1..=PAGE_BYTES).contains(&body_bytes) {
        return Err(FrameError::Corrupt);
    }
    let Some(body) = rest.get(..body_bytes) else { return Ok(None) };
    let data_bytes = match (method, out.first_chunk_mut()) {
        (FRAME, Some(page)) => frame::unpack(body, page, is_supported()).map(|()| PAGE_BYTES),
        (ZEROS, Some(page)) => restore_zeros(body, page).map(|()| PAGE_BYTES),
        (VERBATIM, _) => out.get_mut(..body_bytes).map(|out| out.copy_from_slice(body)).map(|()| body_bytes),
        _ => None,
    };
    Ok(Some((PREFIX_BYTES + body_bytes, data_bytes.ok_or(FrameError::Malformed)?)))
}

/// `None` if the body is not that of a page without its zeros.
fn restore_zeros(body: &[u8], page: &mut Page) -> Option<()> {
    let (masks, kept) = body.split_first_chunk()?;
    if !is_supported() {
        return zeros::unpack_words(masks, kept, page);
    }
    // SAFETY: the processor has the features.
    unsafe {
        if wide::is_supported() {
            wide::restore_zeros(masks, kept, page)
        } else {
            zeros::unpack_vectors(masks, kept, page)
        }
    }
}

fn check(low: u8, high: u8, method: u8) -> u8 {
    !(low ^ high.rotate_left(3) ^ method.rotate_left(6))
}

/// The method that leaves least of a page, and the length of its body.
#[target_feature(enable = "avx2,popcnt")]
fn measure(page: &Page) -> (Method, usize) {
    let (frames, zeros_bytes) = if wide::is_supported() {
        // SAFETY: the processor has the features.
        unsafe { wide::survey(page) }
    } else {
        (frame::Frames::of(page), zeros::packed_bytes(page))
    };
    match frames.packed_bytes() {
        frames_bytes if frames_bytes.min(zeros_bytes) > MAX_PACKED_PAGE_BYTES => (Method::Verbatim, PAGE_BYTES),
        frames_bytes if frames_bytes <= zeros_bytes => (Method::Frame(frames), frames_bytes),
        _ => (Method::Zeros, zeros_bytes),
    }
}

/// The method that was used, and the length of the body. `None` if neither pays.
#[target_feature(enable = "avx2,popcnt")]
fn shrink(page: &Page, body: &mut Page) -> Option<(u8, usize)> {
    match measure(page).0 {
        Method::Verbatim => None,
        Method::Frame(frames) => Some((FRAME, frames.pack(page, body))),
        // SAFETY: the processor has the features.
        Method::Zeros if wide::is_supported() => Some((ZEROS, unsafe { wide::drop_zeros(page, body) })),
        Method::Zeros => Some((ZEROS, zeros::pack(page, body))),
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn unpack(mut packed: &[u8], data_bytes: usize) -> Result<Vec<u8>, FrameError> {
        let (mut data, mut done) = (vec![0xaa; data_bytes], 0);
        while let Some((taken, made)) = unpack_block(packed, &mut data[done..])? {
            (packed, done) = (&packed[taken..], done + made);
        }
        data.truncate(done);
        Ok(data)
    }

    fn packed(data: &[u8]) -> Vec<u8> {
        let mut out = vec![0xee; max_packed_bytes(data.len())];
        let packed_bytes = pack(data, true, &mut out);
        assert_eq!(packed_bytes, super::packed_bytes(data));
        assert_eq!(whole_blocks(&out[..packed_bytes]), (data.len().div_ceil(PAGE_BYTES), packed_bytes));
        out[..packed_bytes].to_vec()
    }

    /// Records of four words, each in a range of its own width, with some share of all words zeroed.
    pub(super) fn records() -> impl Strategy<Value = Vec<u8>> {
        let parts = (any::<[u32; 4]>(), prop::array::uniform4(0..=32_u32), 0..4_u8, 0..3 * PAGE_BYTES, any::<u64>());
        parts.prop_map(|(bases, widths, zero_quarters, length, seed)| {
            let mut noise = vec![0; 2 * length + 4];
            blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof().fill(&mut noise);
            let words = noise.as_chunks().0.iter().enumerate().flat_map(|(index, &word)| {
                let offset = u32::from_le_bytes(word).checked_shr(32 - widths[index % 4]).unwrap_or(0);
                let is_zeroed = noise[noise.len() - 1 - index] % 4 < zero_quarters;
                if is_zeroed { [0; 4] } else { bases[index % 4].wrapping_add(offset).to_le_bytes() }
            });
            words.take(length).collect()
        })
    }

    proptest! {
        #[test]
        fn data_comes_back_as_it_was(data in records()) {
            prop_assert_eq!(unpack(&packed(&data), data.len()), Ok(data));
        }

        #[test]
        fn a_damaged_block_is_refused_or_unpacked_within_bounds(data in records(), at in 0..600_usize, flip in 1..=255_u8) {
            let mut packed = packed(&data);
            let Some(byte) = packed.get_mut(at) else { return Ok(()) };
            *byte ^= flip;
            let result = unpack(&packed, data.len());
            prop_assert!(at >= PREFIX_BYTES || result == Err(FrameError::Corrupt));
        }
    }

    proptest! {
        #[test]
        fn frames_unpack_alike_without_vectors(data in records()) {
            let Some((page, packed)) = data.first_chunk().zip(Some(packed(&data))).filter(|it| it.1[2] == FRAME) else { return Ok(()) };
            let (body, mut out) = (&packed[PREFIX_BYTES..][..packed_bytes(page) - PREFIX_BYTES], [0xaa; PAGE_BYTES]);
            prop_assert!(frame::unpack(body, &mut out, false).is_some() && out == *page);
        }
    }

    #[test]
    fn small_numbers_and_padded_strings_shrink() {
        let numbers: Vec<u8> = (0..512_u64).flat_map(|n| (1 << 40 | (n * 77)).to_le_bytes()).collect();
        let strings: Vec<u8> = (0..PAGE_BYTES).map(|at| if at % 40 < 10 { b'x' } else { 0 }).collect();
        for page in [numbers, strings, vec![0; PAGE_BYTES]] {
            assert!(packed(&page).len() < PAGE_BYTES * 2 / 5 || !is_supported());
        }
    }
}
