//! Imitates the C and C++ libraries' functions on memory and strings, as a twin sees memory. `None` is an unknown result.

use std::arch::x86_64::{__m128i, _mm_cmpeq_epi8, _mm_loadu_si128, _mm_movemask_epi8, _mm_set1_epi8};
use std::cmp::Ordering;

use farside_abi::SECTOR_BYTES;
use farside_abi::general::Library;

use super::addresses::WORD;
use super::memory::{MAX_BYTES, Memory};
use super::{input, scanning};

#[inline]
pub(super) fn imitate(memory: &mut Memory, function: Library, [a, b, c]: [usize; 3]) -> Option<usize> {
    // Most calls are moves of small values, and need none of the stack that the others do.
    if function == Library::Copy {
        memory.copy(a, b, c);
        return Some(a);
    }
    imitate_any(memory, function, [a, b, c])
}

/// Whether a function may be imitated again, once the sectors that it has lacked have come.
pub(super) fn only_reads(function: Library) -> bool {
    use Library::*;
    matches!(
        function,
        Compare | CompareStrings | Find | FindCharacter | Hash | Length | ReadStrings | WalkList | MayRehash
    )
}

#[inline(never)]
fn imitate_any(memory: &mut Memory, function: Library, [a, b, c]: [usize; 3]) -> Option<usize> {
    match function {
        Library::Allocate => {
            let block = memory.allocate();
            // What a vector has moved is seldom read again soon, and it would take up the overlay.
            if !memory.far.want_block(a, b) {
                memory.copy(block, a, b);
            }
            Some(block)
        }
        Library::Copy => imitate(memory, function, [a, b, c]),
        Library::Fill => {
            for (offset, bytes) in pieces(a, c) {
                memory.write(a.wrapping_add(offset), &[b.to_le_bytes()[0]; SECTOR_BYTES][..bytes], 0);
            }
            Some(a)
        }
        Library::Compare => compare(memory, a, b, c),
        Library::CompareStrings => {
            // The real call copies both strings whole.
            let (left_end, right_end) = (find(memory, a, 0, c), find(memory, b, 0, c));
            let shorter = [left_end?, right_end?].into_iter().flatten().min();
            compare(memory, a, b, shorter.map_or(c, |end| end + 1))
        }
        Library::Find => find(memory, a, b.to_le_bytes()[0], c).map(|at| at.map_or(0, |at| a.wrapping_add(at))),
        Library::Length => find(memory, a, 0, usize::MAX).flatten(),
        Library::Hash => hash(memory, a, b, c),
        Library::Lock => {
            memory.load(a, size_of::<libc::pthread_mutex_t>() / 2);
            Some(0)
        }
        Library::FindCharacter => {
            let length = find(memory, a, 0, usize::MAX)??;
            imitate(memory, Library::Find, [a, b, length + 1])
        }
        Library::ReadStrings => {
            [a, b].into_iter().for_each(|string| _ = find(memory, string, 0, usize::MAX));
            None
        }
        Library::ReadBytes => {
            pieces(b, c).for_each(|(offset, _)| _ = memory.load(b.wrapping_add(offset), 1));
            Some(a)
        }
        Library::ParseInteger => input::parse_integer(memory, a, b, c),
        Library::ParseFloat => input::parse_float(memory, a, b),
        Library::ReadLine => input::read_line(memory, a, b, c),
        Library::ReadLineToBlock => input::read_line_to_block(memory, a, c),
        Library::ExtractLine => input::extract_line(memory, a, b, c.to_le_bytes()[0]).map(|()| a),
        Library::ExtractWord => input::extract_word(memory, a, b).map(|()| a),
        Library::ExtractInteger => input::extract_number(memory, [a, b, c], false).map(|()| a),
        Library::ExtractFloat => input::extract_number(memory, [a, b, c], true).map(|()| a),
        Library::ExtractBytes => input::extract_bytes(memory, a, b, c).map(|()| a),
        Library::ExtractCharacter => {
            let character = input::extract_character(memory, a, c != 0);
            memory.set_value(b, 1, character);
            Some(a)
        }
        Library::GetCharacter => input::extract_character(memory, a, false),
        Library::PeekCharacter => input::peek_character(memory, a),
        Library::Ignore => input::ignore(memory, a, b, c).map(|()| a),
        Library::NextToken => scanning::next_token(memory, a, b, if c == 0 { scanning::TOKEN_CURSOR } else { c }),
        Library::NextField => scanning::next_field(memory, a, b),
        Library::BeginTextScan => {
            scanning::begin_text_scan(memory, a, b);
            None
        }
        Library::BeginFileScan => {
            scanning::begin_file_scan(memory, a, b);
            None
        }
        Library::ScanField => scanning::scan_field(memory, a),
        Library::AttachBuffer => {
            input::attach_buffer(memory, a, b);
            None
        }
        Library::OpenString => {
            input::open_string(memory, a, b);
            None
        }
        Library::WalkList => note_table(memory, a),
        // The policy lies two words after the list's head, and its second word is the most elements that fit.
        Library::MayRehash if c >= memory.word(a.wrapping_add(WORD))? => note_table(memory, a.wrapping_sub(2 * WORD)),
        Library::MayRehash => None,
        Library::NextChunk => {
            memory.is_blocked = true;
            Some(0)
        }
    }
}

pub(super) fn note_table(memory: &mut Memory, head: usize) -> Option<usize> {
    let [buckets, count, nodes] =
        [-2, -1, 1].map(|words| memory.word(head.wrapping_add_signed(words * WORD.cast_signed())));
    memory.tables.note(&memory.far, buckets?, count?, nodes?);
    None
}

/// The offset and the length of each part of a range that lies in one sector.
#[inline]
fn pieces(start: usize, bytes: usize) -> impl Iterator<Item = (usize, usize)> {
    let (end, mut offset) = (bytes.min(MAX_BYTES), 0);
    std::iter::from_fn(move || {
        let bytes = (SECTOR_BYTES - start.wrapping_add(offset) % SECTOR_BYTES).min(end - offset);
        offset += bytes;
        (bytes > 0).then_some((offset - bytes, bytes))
    })
}

fn compare(memory: &mut Memory, left: usize, right: usize, length: usize) -> Option<usize> {
    let mut done = 0;
    while done < length.min(MAX_BYTES) {
        let (left_place, left_known) = memory.rest_of_sector(left.wrapping_add(done));
        let (right_place, right_known) = memory.rest_of_sector(right.wrapping_add(done));
        let known = left_known.min(right_known).min(length - done);
        if known == 0 {
            // Keys that are compared are mostly equal, so a short one's last sector will be needed too.
            if length <= 2 * SECTOR_BYTES {
                memory.load(left.wrapping_add(length - 1), 1);
                memory.load(right.wrapping_add(length - 1), 1);
            }
            return None;
        }
        // SAFETY: so many bytes can be read at both places, if not always with the same result.
        match unsafe { compare_bytes(left_place, right_place, known) } {
            Ordering::Equal => done += known,
            order => return Some((order as isize).cast_unsigned()),
        }
    }
    (length <= MAX_BYTES).then_some(0)
}

/// The offset of the first such byte, if there is one.
fn find(memory: &mut Memory, start: usize, wanted: u8, length: usize) -> Option<Option<usize>> {
    let mut done = 0;
    while done < length.min(MAX_BYTES) {
        let (place, known) = memory.rest_of_sector(start.wrapping_add(done));
        let known = Some(known.min(length - done)).filter(|&known| known > 0)?;
        let within = start.wrapping_add(done) % SECTOR_BYTES;
        // SAFETY: all of that sector can be read there, if not always with the same result.
        let matches = unsafe { bytes_equal_to(place.wrapping_sub(within).cast(), wanted) };
        match (matches >> within).trailing_zeros() as usize {
            offset if offset < known => return Some(Some(done + offset)),
            _ => done += known,
        }
    }
    (length <= MAX_BYTES).then_some(None)
}

/// `memcmp`. A twin must not call that, as it may be the program's own.
///
/// # Safety
/// So many bytes can be read at both places.
#[inline]
unsafe fn compare_bytes(left: *const u8, right: *const u8, bytes: usize) -> Ordering {
    // SAFETY: no read goes beyond the `bytes` that the caller vouches for.
    unsafe {
        let word =
            |text: *const u8, at: usize| u64::from_be_bytes(text.add(at.min(bytes - WORD)).cast::<[u8; WORD]>().read());
        let difference = match bytes {
            WORD.. => {
                (0..bytes).step_by(WORD).map(|at| word(left, at).cmp(&word(right, at))).find(|order| order.is_ne())
            }
            _ => (0..bytes).map(|at| left.add(at).read().cmp(&right.add(at).read())).find(|order| order.is_ne()),
        };
        difference.unwrap_or(Ordering::Equal)
    }
}

/// A bit for each of a sector's bytes that is `wanted`.
///
/// # Safety
/// The sector can be read.
#[inline]
unsafe fn bytes_equal_to(sector: *const __m128i, wanted: u8) -> u64 {
    // SAFETY: every x86-64 has SSE2, and a sector is four vectors.
    let bits = |quarter: usize| unsafe {
        _mm_movemask_epi8(_mm_cmpeq_epi8(_mm_loadu_si128(sector.add(quarter)), _mm_set1_epi8(wanted.cast_signed())))
    };
    (0..4).fold(0, |all, quarter| all | u64::from(bits(quarter).cast_unsigned()) << (16 * quarter))
}

/// MurmurHash64A, which libstdc++ uses.
fn hash(memory: &mut Memory, start: usize, length: usize, seed: usize) -> Option<usize> {
    const FACTOR: usize = 0xc6a4_a793_5bd1_e995;
    let fold = |word: usize| word ^ word >> 47;
    let (mut hash, mut is_known) = (seed ^ length.wrapping_mul(FACTOR), length <= MAX_BYTES);
    let (words, rest_bytes) = (length.min(MAX_BYTES) / WORD, length % WORD);
    for number in 0..words {
        let word = memory.word(start.wrapping_add(number * WORD));
        is_known &= word.is_some();
        hash = (hash ^ fold(word.unwrap_or(0).wrapping_mul(FACTOR)).wrapping_mul(FACTOR)).wrapping_mul(FACTOR);
    }
    if rest_bytes > 0 {
        let mut rest = [0; WORD];
        is_known &= memory.read(start.wrapping_add(words * WORD), &mut rest[..rest_bytes]) == 0;
        hash = (hash ^ usize::from_le_bytes(rest)).wrapping_mul(FACTOR);
    }
    is_known.then(|| fold(fold(hash).wrapping_mul(FACTOR)))
}
