//! Imitates the C library's ways of splitting a row into fields: `strtok` and its kin, and `scanf`'s.
//!
//! Like those of [`input`](super::input), these are predictions for the usual case. A row that does not match gives an unknown result.

use super::addresses::WORD;
use super::input::{FILE_CURSOR, Unread, byte_at, float_end, integer, is_space, put_text, skip};
use super::memory::{LIBRARY_STATE, MAX_BYTES, Memory};

/// Where `strtok` goes on.
pub(super) const TOKEN_CURSOR: usize = LIBRARY_STATE;
/// Of the scan that is under way: where its input's cursor is kept, the rest of its format, and the fields that it has stored.
const SCAN_INPUT: usize = TOKEN_CURSOR + WORD;
const SCAN_FORMAT: usize = SCAN_INPUT + WORD;
const SCAN_COUNT: usize = SCAN_FORMAT + WORD;
/// The cursor of `sscanf`, and then an end for it, as a stream has.
const TEXT_CURSOR: usize = SCAN_COUNT + WORD;

#[derive(Clone, Copy, Default)]
struct ByteSet([u64; 4]);

impl ByteSet {
    fn of_string(memory: &mut Memory, string: usize) -> Option<Self> {
        let mut set = Self::default();
        for offset in 0..MAX_BYTES {
            match byte_at(memory, string.wrapping_add(offset))? {
                0 => return Some(set),
                byte => set.insert(byte),
            }
        }
        None
    }

    fn insert(&mut self, byte: u8) {
        self.0[usize::from(byte / 64)] |= 1 << (byte % 64);
    }

    fn contains(self, byte: u8) -> bool {
        self.0[usize::from(byte / 64)] >> (byte % 64) & 1 == 1
    }
}

/// Ends the field that begins at `start`. Returns where it stopped, and whether that was at a delimiter.
fn cut_field(memory: &mut Memory, start: usize, delimiters: ByteSet) -> Option<(usize, bool)> {
    let stop = skip(memory, start, usize::MAX, |byte| byte != 0 && !delimiters.contains(byte))?;
    let is_delimited = byte_at(memory, stop)? != 0;
    memory.set_value(stop, 1, Some(0));
    Some((stop, is_delimited))
}

/// `strtok_r`.
pub(super) fn next_token(memory: &mut Memory, text: usize, delimiters: usize, cursor: usize) -> Option<usize> {
    let start = if text == 0 { memory.word(cursor) } else { Some(text) };
    memory.set_value(cursor, WORD, None);
    let delimiters = ByteSet::of_string(memory, delimiters)?;
    let first = skip(memory, start?, usize::MAX, |byte| delimiters.contains(byte))?;
    let (stop, is_delimited) = cut_field(memory, first, delimiters)?;
    memory.set_value(cursor, WORD, Some(stop.wrapping_add(is_delimited.into())));
    Some(if stop == first { 0 } else { first })
}

/// `strsep`.
pub(super) fn next_field(memory: &mut Memory, cursor: usize, delimiters: usize) -> Option<usize> {
    let start = memory.word(cursor)?;
    if start != 0 {
        memory.set_value(cursor, WORD, None);
        let delimiters = ByteSet::of_string(memory, delimiters)?;
        let (stop, is_delimited) = cut_field(memory, start, delimiters)?;
        memory.set_value(cursor, WORD, Some(if is_delimited { stop.wrapping_add(1) } else { 0 }));
    }
    Some(start)
}

/// Begins an `sscanf`. A call of [`scan_field`] follows for each of its further arguments.
pub(super) fn begin_text_scan(memory: &mut Memory, text: usize, format: usize) {
    memory.set_value(TEXT_CURSOR, WORD, Some(text));
    memory.set_value(TEXT_CURSOR + WORD, WORD, Some(isize::MAX.cast_unsigned()));
    begin_scan(memory, TEXT_CURSOR, format);
}

/// Begins an `fscanf`. A call of [`scan_field`] follows for each of its further arguments.
pub(super) fn begin_file_scan(memory: &mut Memory, file: usize, format: usize) {
    begin_scan(memory, file.wrapping_add(FILE_CURSOR), format);
}

fn begin_scan(memory: &mut Memory, cursor: usize, format: usize) {
    for (place, value) in [(SCAN_INPUT, cursor), (SCAN_FORMAT, format), (SCAN_COUNT, 0)] {
        memory.set_value(place, WORD, Some(value));
    }
}

/// Converts the next field of the scan that is under way, and passes what follows it. Returns how many it has stored.
pub(super) fn scan_field(memory: &mut Memory, to: usize) -> Option<usize> {
    let (cursor, format, count) = (memory.word(SCAN_INPUT)?, memory.word(SCAN_FORMAT)?, memory.word(SCAN_COUNT)?);
    memory.set_value(SCAN_FORMAT, WORD, None);
    let unread = Unread::at(memory, cursor)?;
    let mut scan = Scan { memory, format, at: unread.start, end: unread.end };
    let is_matched = scan.pass_to_field().and_then(|()| scan.convert(Some(to))).and_then(|()| scan.pass_to_field());
    let Scan { format, at, .. } = scan;
    unread.consume(memory, at, 0).and(is_matched)?;
    memory.set_value(SCAN_FORMAT, WORD, Some(format));
    memory.set_value(SCAN_COUNT, WORD, Some(count.wrapping_add(1)));
    Some(count.wrapping_add(1))
}

/// A place in a format, and one in its input.
struct Scan<'a> {
    memory: &'a mut Memory,
    format: usize,
    at: usize,
    end: usize,
}

impl Scan<'_> {
    fn peek_format(&mut self, offset: usize) -> Option<u8> {
        byte_at(self.memory, self.format.wrapping_add(offset))
    }

    fn take_format(&mut self) -> Option<u8> {
        let byte = self.peek_format(0)?;
        self.format = self.format.wrapping_add(1);
        Some(byte)
    }

    /// Passes up to `most` bytes of the input, while they are `wanted`.
    fn pass(&mut self, most: usize, is_wanted: impl Fn(u8) -> bool) -> Option<()> {
        let end = self.end.min(self.at.saturating_add(most));
        self.at = skip(self.memory, self.at, end, |byte| byte != 0 && is_wanted(byte))?;
        Some(())
    }

    /// Matches all that comes before the next field that is stored, or before the format's end.
    fn pass_to_field(&mut self) -> Option<()> {
        for _ in 0..MAX_BYTES {
            match self.peek_format(0)? {
                0 => return Some(()),
                b'%' if self.peek_format(1)? == b'*' => self.convert(None)?,
                b'%' => return Some(()),
                byte => {
                    self.take_format()?;
                    if is_space(byte) { self.pass(usize::MAX, is_space)? } else { self.pass(1, |next| next == byte)? }
                }
            }
        }
        None
    }

    /// Matches the conversion that the format is at.
    fn convert(&mut self, to: Option<usize>) -> Option<()> {
        self.take_format().filter(|&byte| byte == b'%')?;
        let (mut width, mut bytes) = (0_usize, size_of::<libc::c_int>());
        for _ in 0..MAX_BYTES {
            match self.take_format()? {
                b'*' => {}
                digit @ b'0'..=b'9' => width = width.wrapping_mul(10).wrapping_add((digit - b'0').into()),
                b'h' => bytes /= 2,
                b'l' | b'z' | b'j' | b't' => bytes = WORD,
                kind @ (b'c' | b's' | b'[') => return self.convert_text(kind, width, to),
                kind => return self.convert_number(kind, width, to.map(|to| (to, bytes))),
            }
        }
        None
    }

    fn convert_number(&mut self, kind: u8, width: usize, to: Option<(usize, usize)>) -> Option<()> {
        self.pass(usize::MAX, is_space)?;
        let end = if width == 0 { self.end } else { self.end.min(self.at.saturating_add(width)) };
        let known = |(value, stop)| (Some(value), stop);
        let (value, stop) = match kind {
            b'd' | b'i' | b'u' => integer(self.memory, self.at, end, 10).map(known)?,
            b'x' | b'X' => integer(self.memory, self.at, end, 16).map(known)?,
            b'e' | b'f' | b'g' => (None, float_end(self.memory, self.at, end)?),
            _ => return None,
        };
        if let Some((to, bytes)) = to {
            self.memory.set_value(to, bytes, value);
        }
        (std::mem::replace(&mut self.at, stop) != stop).then_some(())
    }

    fn convert_text(&mut self, kind: u8, width: usize, to: Option<usize>) -> Option<()> {
        if kind == b's' {
            self.pass(usize::MAX, is_space)?;
        }
        let (start, most) = (self.at, if width == 0 { usize::MAX } else { width });
        match kind {
            b'c' => self.pass(width.max(1), |_| true)?,
            b's' => self.pass(most, |byte| !is_space(byte))?,
            _ => {
                let (set, is_negated) = self.take_set()?;
                self.pass(most, |byte| set.contains(byte) != is_negated)?;
            }
        }
        let bytes = self.at.wrapping_sub(start);
        match to {
            Some(to) if kind == b'c' => self.memory.copy(to, start, bytes),
            Some(to) => put_text(self.memory, to, start, bytes),
            None => {}
        }
        (bytes > 0).then_some(())
    }

    /// The bytes between the brackets of a `%[`, and whether they are those that end the field.
    fn take_set(&mut self) -> Option<(ByteSet, bool)> {
        let (mut set, is_negated) = (ByteSet::default(), self.peek_format(0)? == b'^');
        self.format = self.format.wrapping_add(is_negated.into());
        for count in 0..MAX_BYTES {
            match self.take_format()? {
                0 => return None,
                b']' if count > 0 => return Some((set, is_negated)),
                first if self.peek_format(0)? == b'-' && self.peek_format(1)? != b']' => {
                    self.take_format()?;
                    (first..=self.take_format()?).for_each(|byte| set.insert(byte));
                }
                byte => set.insert(byte),
            }
        }
        None
    }
}
