//! Imitates buffered input and the parsing of numbers, so that a twin can see the rows that a loop will read from a file.
//!
//! It reads what is in the stream's buffer, and moves the stream's cursor in the overlay. The pass ends where the buffer does.
//! These are predictions for the usual case, in the "C" locale. The offsets are fixed by the ABIs of glibc and libstdc++,
//! whose headers inline code that uses them.

use super::addresses::WORD;
use super::memory::{MAX_BYTES, Memory};

/// In glibc's `FILE` and in `std::streambuf`: where the cursor is. The end of the buffered bytes comes next.
pub(super) const FILE_CURSOR: usize = 8;
const BUFFER_CURSOR: usize = 16;
/// In `std::streambuf`, the start of the buffered bytes; and in `std::stringbuf`, the string.
const BUFFER_START: usize = 8;
const BUFFER_STRING: usize = 72;
/// In `std::ios`. A stream's virtual table says where that part is, just before the table's address.
const IOS_STATE: usize = 32;
const IOS_BUFFER: usize = 232;
const IOS_DISTANCE: usize = 24;
const END_BIT: usize = 2;
const FAIL_BIT: usize = 4;
/// In `std::string`, after the pointer to its bytes.
const STRING_LENGTH: usize = 8;
const STRING_CAPACITY: usize = 16;
const SHORT_CAPACITY: usize = 15;

/// The first address from `start` on whose byte is not to be skipped, or else `end`.
pub(super) fn skip(memory: &mut Memory, start: usize, end: usize, is_skipped: impl Fn(u8) -> bool) -> Option<usize> {
    let mut at = start;
    while at < end.min(start.saturating_add(MAX_BYTES)) {
        let (word, known) = memory.bytes_at(at);
        let bytes = &word[..known.min(end - at)];
        match bytes.iter().position(|&byte| !is_skipped(byte)) {
            Some(offset) => return Some(at + offset),
            None if bytes.is_empty() => return None,
            None => at += bytes.len(),
        }
    }
    (at == end).then_some(end)
}

pub(super) fn byte_at(memory: &mut Memory, address: usize) -> Option<u8> {
    let mut byte = [0];
    (memory.read(address, &mut byte) == 0).then_some(byte[0])
}

pub(super) fn is_space(byte: u8) -> bool {
    byte.is_ascii_whitespace()
}

/// `strtol` and its kin, which store where they stopped at `end` unless that is null.
pub(super) fn parse_integer(memory: &mut Memory, start: usize, end: usize, base: usize) -> Option<usize> {
    let radix = u32::try_from(base).ok().filter(|radix| (2..=36).contains(radix)).unwrap_or(10);
    let parsed = integer(memory, start, usize::MAX, radix);
    memory.set_value(end, WORD, parsed.map(|(_, stop)| stop));
    parsed.map(|(value, _)| value)
}

pub(super) fn integer(memory: &mut Memory, start: usize, end: usize, radix: u32) -> Option<(usize, usize)> {
    let value = std::cell::Cell::new(0usize);
    let first = skip(memory, start, end, is_space)?;
    let sign = memory.bytes_at(first).0[0];
    let stop = skip(memory, first.wrapping_add(b"+-".contains(&sign).into()), end, |byte| {
        let append = |digit| value.set(value.get().wrapping_mul(radix as usize).wrapping_add(digit as usize));
        char::from(byte).to_digit(radix).map(append).is_some()
    })?;
    Some((if sign == b'-' { value.get().wrapping_neg() } else { value.get() }, stop))
}

/// `strtod` and its kin. The value is left unknown, as it seldom decides an address.
pub(super) fn parse_float(memory: &mut Memory, start: usize, end: usize) -> Option<usize> {
    let stop = float_end(memory, start, usize::MAX);
    memory.set_value(end, WORD, stop);
    None
}

pub(super) fn float_end(memory: &mut Memory, start: usize, end: usize) -> Option<usize> {
    let first = skip(memory, start, end, is_space)?;
    skip(memory, first, end, |byte| byte.is_ascii_digit() || b"+-.eE".contains(&byte))
}

/// The unread bytes of a stream.
pub(super) struct Unread {
    pub start: usize,
    pub end: usize,
    /// Where `start` is kept.
    cursor: usize,
    /// Where the state of a stream is kept that has nothing beyond its buffer.
    final_state: Option<usize>,
}

impl Unread {
    pub fn at(memory: &mut Memory, cursor: usize) -> Option<Self> {
        let (start, end) = (memory.word(cursor)?, memory.word(cursor.wrapping_add(WORD))?);
        (start <= end && end.cast_signed() >= 0).then_some(Self { start, end, cursor, final_state: None })
    }

    fn of_stream(memory: &mut Memory, stream: usize) -> Option<Self> {
        let table = memory.word(stream)?;
        let ios = stream.wrapping_add(memory.word(table.wrapping_sub(IOS_DISTANCE))?);
        let buffer = memory.word(ios.wrapping_add(IOS_BUFFER))?;
        let [start, string] = [BUFFER_START, BUFFER_STRING].map(|field| memory.word(buffer.wrapping_add(field)));
        let final_state = (start == string && start != Some(0)).then_some(ios.wrapping_add(IOS_STATE));
        Some(Self { final_state, ..Self::at(memory, buffer.wrapping_add(BUFFER_CURSOR))? })
    }

    /// Moves past an item that ends at `stop`, and past so many bytes of delimiter.
    pub fn consume(&self, memory: &mut Memory, stop: usize, delimiter_bytes: usize) -> Option<()> {
        if stop >= self.end {
            memory.is_blocked |= self.final_state.is_none();
            memory.set_value(self.final_state?, 4, Some(if stop == self.start { END_BIT | FAIL_BIT } else { END_BIT }));
        }
        memory.set_value(self.cursor, WORD, Some(self.end.min(stop.saturating_add(delimiter_bytes))));
        Some(())
    }
}

/// `fgets`.
pub(super) fn read_line(memory: &mut Memory, to: usize, room: usize, file: usize) -> Option<usize> {
    let unread = Unread::at(memory, file.wrapping_add(FILE_CURSOR))?;
    let stop = skip(memory, unread.start, unread.end, |byte| byte != b'\n')?;
    unread.consume(memory, stop, 1)?;
    put_text(memory, to, unread.start, (stop + 1 - unread.start).min(room.saturating_sub(1)));
    Some(to)
}

/// POSIX's `getline`, into the block that the program already has.
pub(super) fn read_line_to_block(memory: &mut Memory, block: usize, file: usize) -> Option<usize> {
    let (to, start) = (memory.word(block)?, memory.word(file.wrapping_add(FILE_CURSOR))?);
    read_line(memory, to, MAX_BYTES, file)?;
    Some(memory.word(file.wrapping_add(FILE_CURSOR))?.wrapping_sub(start))
}

pub(super) fn put_text(memory: &mut Memory, to: usize, from: usize, bytes: usize) {
    memory.copy(to, from, bytes);
    memory.set_value(to.wrapping_add(bytes), 1, Some(0));
}

fn assign(memory: &mut Memory, string: usize, from: usize, bytes: usize) -> Option<()> {
    let (mut to, capacity) = (memory.word(string)?, string.wrapping_add(STRING_CAPACITY));
    if bytes > if to == capacity { SHORT_CAPACITY } else { memory.word(capacity)? } {
        to = memory.allocate();
        memory.set_value(string, WORD, Some(to));
        memory.set_value(capacity, WORD, Some(MAX_BYTES));
    }
    memory.set_value(string.wrapping_add(STRING_LENGTH), WORD, Some(bytes));
    put_text(memory, to, from, bytes);
    Some(())
}

/// `std::getline`.
pub(super) fn extract_line(memory: &mut Memory, stream: usize, string: usize, delimiter: u8) -> Option<()> {
    let unread = Unread::of_stream(memory, stream)?;
    let stop = skip(memory, unread.start, unread.end, |byte| byte != delimiter)?;
    unread.consume(memory, stop, 1)?;
    assign(memory, string, unread.start, stop - unread.start)
}

/// `>>` into a string.
pub(super) fn extract_word(memory: &mut Memory, stream: usize, string: usize) -> Option<()> {
    let unread = Unread::of_stream(memory, stream)?;
    let start = skip(memory, unread.start, unread.end, is_space)?;
    let stop = skip(memory, start, unread.end, |byte| !is_space(byte))?;
    unread.consume(memory, stop, 0)?;
    assign(memory, string, start, stop - start)
}

/// `>>` into a number of so many bytes.
pub(super) fn extract_number(memory: &mut Memory, [stream, to, bytes]: [usize; 3], is_float: bool) -> Option<()> {
    let unread = Unread::of_stream(memory, stream)?;
    let (value, stop) = match is_float {
        true => (None, float_end(memory, unread.start, unread.end)?),
        false => integer(memory, unread.start, unread.end, 10).map(|(value, stop)| (Some(value), stop))?,
    };
    unread.consume(memory, stop, 0)?;
    memory.set_value(to, bytes.min(WORD), value);
    Some(())
}

/// `>>` into a character, which `skips_spaces`; or else `std::istream::get`.
pub(super) fn extract_character(memory: &mut Memory, stream: usize, skips_spaces: bool) -> Option<usize> {
    let unread = Unread::of_stream(memory, stream)?;
    let at = skip(memory, unread.start, unread.end, |byte| skips_spaces && is_space(byte))?;
    unread.consume(memory, at, 1)?;
    byte_at(memory, at).filter(|_| at < unread.end).map(usize::from)
}

/// `std::istream::peek`.
pub(super) fn peek_character(memory: &mut Memory, stream: usize) -> Option<usize> {
    let unread = Unread::of_stream(memory, stream).filter(|unread| unread.start < unread.end)?;
    byte_at(memory, unread.start).map(usize::from)
}

/// `std::istream::ignore`.
pub(super) fn ignore(memory: &mut Memory, stream: usize, most: usize, delimiter: usize) -> Option<()> {
    let unread = Unread::of_stream(memory, stream)?;
    let last = unread.end.min(unread.start.saturating_add(most.saturating_sub(1)));
    let stop = skip(memory, unread.start, last, |byte| usize::from(byte) != delimiter)?;
    unread.consume(memory, stop, most.min(1))
}

/// `std::istream::read`.
pub(super) fn extract_bytes(memory: &mut Memory, stream: usize, to: usize, bytes: usize) -> Option<()> {
    let unread = Unread::of_stream(memory, stream)?;
    unread.consume(memory, unread.start.saturating_add(bytes.saturating_sub(1)), 1)?;
    memory.copy(to, unread.start, bytes);
    Some(())
}

/// `std::ios::init`, which the constructor of a string stream calls.
pub(super) fn attach_buffer(memory: &mut Memory, ios: usize, buffer: usize) {
    memory.set_value(ios.wrapping_add(IOS_BUFFER), WORD, Some(buffer));
    memory.set_value(ios.wrapping_add(IOS_STATE), 4, Some(0));
}

/// `std::stringbuf::_M_sync`, which that calls next.
pub(super) fn open_string(memory: &mut Memory, buffer: usize, start: usize) {
    let length = memory.word(buffer.wrapping_add(BUFFER_STRING + STRING_LENGTH));
    for (index, value) in
        [Some(start), Some(start), length.map(|bytes| start.wrapping_add(bytes))].into_iter().enumerate()
    {
        memory.set_value(buffer.wrapping_add(BUFFER_START + index * WORD), WORD, value);
    }
}
