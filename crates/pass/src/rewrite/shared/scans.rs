//! Has `sscanf` put its numbers on the stack, from where they are stored through sectors.
//!
//! The library's own store would fault, and recall a line that the code around the call has just shared. That is several round trips a row.
//!
//! `sscanf` calls none of the program's code, so a store that comes late can be seen only through what the call still reads or writes.
//! So only the numbers at the format's end are put off, only those that go to far memory, and only the last if the text is far too.

use super::MARK;
use crate::analysis::{address::may_be_far, known::Known};
use crate::ir::{Builder, Opcode, Predicate, Value};
use crate::rewrite::fast_paths::call;

/// The text and the format come before the fields.
const FIRST_FIELD: usize = 2;

/// A call of `sscanf` with a constant format.
pub struct Scan {
    call: Value,
    /// The numbers that follow the last text: each one's place among the fields, and its bytes.
    numbers: Vec<(usize, u32)>,
}

impl Scan {
    pub fn of(call: Value) -> Option<Self> {
        if Known::imported_by(call)? != Known::ScanText || call.is_terminator() || call.is_must_tail() {
            return None;
        }
        let arguments = call.arguments();
        let fields = stored_fields(&arguments.get(1)?.constant_text()?)?;
        let is_typed = call.ty().int_bits() == Some(32) && arguments.iter().all(|argument| argument.ty().is_pointer());
        if !is_typed || arguments.len() != FIRST_FIELD + fields.len() {
            return None;
        }
        let first = fields.iter().rposition(|&field| field == Field::Text).map_or(0, |last_text| last_text + 1);
        let numbers = fields.into_iter().enumerate().skip(first).filter_map(|(place, field)| match field {
            Field::Number { bytes } if may_be_far(arguments[FIRST_FIELD + place]) => Some((place, bytes)),
            _ => None,
        });
        let numbers: Vec<_> = numbers.collect();
        (!numbers.is_empty()).then_some(Self { call, numbers })
    }

    /// Adds a marked store for each number. One that was not put off, or not converted, is stored to its own slot.
    pub fn put_off_stores(&self) {
        let (scan, before, after) = (self.call, Builder::before(self.call), Builder::after(self.call));
        let (unit, function) = (before.unit(), before.block().function());
        let last_place = scan.arguments().len() - FIRST_FIELD - 1;
        let is_text_far = call(&before, "farside.is_far", &[scan.operand(0)]);
        let is_text_local = before.compare(Predicate::LLVMIntEQ, is_text_far, is_text_far.ty().zero());
        scan.forget_tail();
        for &(place, bytes) in &self.numbers {
            let (ty, target) = (unit.int(8 * bytes), scan.operand(FIRST_FIELD + place));
            let slot = function.add_stack_slot(ty).aligned(8).named("scanned");
            let mut is_put_off = call(&before, "farside.is_far", &[target]);
            if place != last_place {
                is_put_off = before.binary(Opcode::LLVMAnd, is_put_off, is_text_local);
            }
            before.store(ty.zero(), slot);
            scan.set_operand(FIRST_FIELD + place, before.select(is_put_off, slot, target));

            // The call returns how many fields it has stored.
            let is_converted = after.compare(Predicate::LLVMIntSGT, scan, scan.ty().constant(place as u64));
            let is_due = after.binary(Opcode::LLVMAnd, is_put_off, is_converted);
            let number = after.load(ty, slot);
            after.store(number, after.select(is_due, target, slot)).aligned(1).add_flag(MARK);
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Field {
    Number { bytes: u32 },
    Text,
}

/// What a format stores, in order. `None` if it has any but the usual conversions.
fn stored_fields(format: &[u8]) -> Option<Vec<Field>> {
    let mut rest = &format[..format.iter().position(|&byte| byte == 0)?];
    let mut fields = Vec::new();
    while let Some(percent) = rest.iter().position(|&byte| byte == b'%') {
        rest = &rest[percent + 1..];
        let is_skipped = rest.first() == Some(&b'*');
        rest = &rest[usize::from(is_skipped)..];
        rest = &rest[rest.iter().position(|byte| !byte.is_ascii_digit())?..];
        let (length, conversion) = rest.split_at(rest.iter().position(|byte| !b"hljzt".contains(byte))?);
        let (&kind, mut after) = conversion.split_first()?;
        let field = match (length, kind) {
            (_, b'd' | b'i' | b'u' | b'o' | b'x' | b'X') => Field::Number { bytes: integer_bytes(length)? },
            (b"", b'e' | b'f' | b'g') => Field::Number { bytes: 4 },
            (b"l", b'e' | b'f' | b'g') => Field::Number { bytes: 8 },
            (b"", b'c' | b's') => Field::Text,
            (b"", b'[') => {
                // A set's first member may be a bracket.
                let members = after.strip_prefix(b"^").unwrap_or(after).get(1..)?;
                after = &members[members.iter().position(|&byte| byte == b']')? + 1..];
                Field::Text
            }
            _ => return None,
        };
        if !is_skipped {
            fields.push(field);
        }
        rest = after;
    }
    Some(fields)
}

fn integer_bytes(length: &[u8]) -> Option<u32> {
    match length {
        b"hh" => Some(1),
        b"h" => Some(2),
        b"" => Some(4),
        b"l" | b"ll" | b"j" | b"z" | b"t" => Some(8),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_format_gives_the_sizes_of_its_stored_fields_unless_it_is_unusual() {
        let number = |bytes| Field::Number { bytes };
        let usual = stored_fields(b"%15[^]%d],%*f,%hhu %3lf;%zx%d\0%n");
        assert_eq!(usual, Some(vec![Field::Text, number(1), number(8), number(8), number(4)]));
        for unusual in ["%d%n\0", "%2$d\0", "%ms\0", "%Lf\0", "%d%%\0", "%[a\0", "%\0", "%d"] {
            assert_eq!(stored_fields(unusual.as_bytes()), None, "{unusual}");
        }
    }
}
