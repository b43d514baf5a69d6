//! Imitates the C and C++ libraries' functions on memory and strings, as a twin sees memory. `None` is an unknown result.

use farside_abi::SECTOR_BYTES;
use farside_abi::general::Library;

use super::addresses::WORD;
use super::input;
use super::memory::{MAX_BYTES, Memory};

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
        Library::Compare => compare(memory, [a, b], c, false),
        Library::CompareStrings => {
            // The real call copies both strings whole.
            [a, b].into_iter().for_each(|string| _ = find(memory, string, 0, c));
            compare(memory, [a, b], c, true)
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

fn compare(memory: &mut Memory, starts: [usize; 2], length: usize, ends_at_zero: bool) -> Option<usize> {
    let mut both = [[0; SECTOR_BYTES]; 2];
    for (offset, bytes) in pieces(starts[0], length) {
        let unknown = [0, 1].map(|side| memory.read(starts[side].wrapping_add(offset), &mut both[side][..bytes]));
        let known = bytes.min((unknown[0] | unknown[1]).trailing_zeros() as usize);
        let mut pairs = both[0][..known].iter().zip(&both[1]);
        if let Some((left, right)) = pairs.find(|(left, right)| left != right || ends_at_zero && **left == 0) {
            return Some(usize::from(*left).wrapping_sub(usize::from(*right)));
        }
        if known < bytes {
            // Keys that are compared are mostly equal, so a short one's last sector will be needed too.
            if length <= 2 * SECTOR_BYTES {
                starts.into_iter().for_each(|start| _ = memory.load(start.wrapping_add(length - 1), 1));
            }
            return None;
        }
    }
    (length <= MAX_BYTES).then_some(0)
}

/// The offset of the first such byte, if there is one.
fn find(memory: &mut Memory, start: usize, wanted: u8, length: usize) -> Option<Option<usize>> {
    let mut piece = [0; SECTOR_BYTES];
    for (offset, bytes) in pieces(start, length) {
        let known = bytes.min(memory.read(start.wrapping_add(offset), &mut piece[..bytes]).trailing_zeros() as usize);
        match piece[..known].iter().position(|&byte| byte == wanted) {
            Some(at) => return Some(Some(offset + at)),
            None if known < bytes => return None,
            None => {}
        }
    }
    (length <= MAX_BYTES).then_some(None)
}

/// MurmurHash64A, which libstdc++ uses.
fn hash(memory: &mut Memory, start: usize, length: usize, seed: usize) -> Option<usize> {
    const FACTOR: usize = 0xc6a4_a793_5bd1_e995;
    let fold = |word: usize| word ^ word >> 47;
    let (mut hash, mut unknown) = (seed ^ length.wrapping_mul(FACTOR), u64::from(length > MAX_BYTES));
    for offset in (0..length.min(MAX_BYTES)).step_by(size_of::<usize>()) {
        let (mut word, bytes) = ([0; size_of::<usize>()], (length - offset).min(size_of::<usize>()));
        unknown |= memory.read(start.wrapping_add(offset), &mut word[..bytes]);
        let word = usize::from_le_bytes(word);
        hash ^= if bytes == size_of::<usize>() { fold(word.wrapping_mul(FACTOR)).wrapping_mul(FACTOR) } else { word };
        hash = hash.wrapping_mul(FACTOR);
    }
    (unknown == 0).then(|| fold(fold(hash).wrapping_mul(FACTOR)))
}
