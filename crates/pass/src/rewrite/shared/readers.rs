//! Hands copies of far text to the C and C++ library functions that only read it, and would otherwise fault on it.
//!
//! A text of up to [`MAX_WIDTH`] bytes is copied to the stack, and a pointer into the copy that the
//! function gives back is moved to the original. A longer text is used in place.

use super::redirect;
use crate::analysis::access::{Access, Direction};
use crate::analysis::{address::may_be_far, formats::strings_printed, known::Known};
use crate::ir::{Builder, Value};
use crate::rewrite::fast_paths::call;
use farside_abi::MAX_WIDTH;

/// A call of such a function.
pub struct Reader {
    call: Value,
    known: Known,
    /// The operands that it reads, each with the operand that has its length, unless it ends in a zero.
    texts: Vec<(usize, Option<usize>)>,
}

impl Reader {
    pub fn of(call: Value) -> Option<Self> {
        let (known, unit) = (Known::imported_by(call)?, call.block()?.function().unit());
        let texts: &[_] = match known {
            Known::Find => &[(0, Some(2))],
            Known::StringLength | Known::FindCharacter | Known::ReadString => &[(0, None)],
            Known::ParseInteger | Known::ParseFloat => &[(0, None)],
            Known::CompareStrings | Known::CompareStringsUpTo | Known::ReadStrings | Known::FindString => {
                &[(0, None), (1, None)]
            }
            Known::WriteToStream => &[(1, Some(2))],
            Known::AppendString => &[(1, None)],
            Known::Print(_) => &Vec::from_iter(strings_printed(call).into_iter().map(|text| (text, None))),
            _ => return None,
        };
        let (reader, arguments) = (Self { call, known, texts: texts.to_vec() }, call.arguments());
        let has = |operand: usize, ty| arguments.get(operand).is_some_and(|argument| argument.ty() == ty);
        let is_typed = |&(text, length): &(usize, Option<usize>)| {
            has(text, unit.pointer()) && length.is_none_or(|length| has(length, unit.int(64)))
        };
        let may_give_pointer = (!reader.returns_pointer() || call.ty().is_pointer())
            && (!reader.stores_end() || has(1, unit.pointer()))
            && !call.is_terminator();
        let gives_pointer = reader.returns_pointer() || reader.stores_end();
        let is_fit = texts.iter().all(is_typed) && (!gives_pointer || may_give_pointer);
        (is_fit && texts.iter().any(|&(text, _)| may_be_far(arguments[text]))).then_some(reader)
    }

    /// The room that it needs in each of the two places for copies.
    pub fn scratch_bytes(&self) -> u64 {
        (self.texts.len().div_ceil(2) * MAX_WIDTH) as u64
    }

    fn returns_pointer(&self) -> bool {
        matches!(self.known, Known::Find | Known::FindCharacter | Known::FindString)
    }

    fn stores_end(&self) -> bool {
        matches!(self.known, Known::ParseInteger | Known::ParseFloat) && self.call.arguments().len() > 1
    }

    pub fn translate(&self, scratch: [Value; 2]) {
        let (instruction, builder) = (self.call, Builder::before(self.call));
        let (zero, original) = (builder.unit().i64(0), instruction.operand(0));
        // The text may end long before the length that `memchr` is given, so it cannot be copied beforehand.
        if self.known == Known::Find {
            let chosen = call(&builder, "farside.finder", &[original, instruction.called_value()]);
            ["memory", "nosync"].into_iter().for_each(|promise| instruction.remove_call_attribute(promise));
            return instruction.set_operand(instruction.operand_count() - 1, chosen);
        }
        instruction.forget_tail();
        for (index, &(operand, length)) in self.texts.iter().enumerate() {
            let scratch = match index / 2 {
                0 => scratch[index],
                row => builder.offset(scratch[index % 2], builder.unit().i64((row * MAX_WIDTH) as u64)),
            };
            let text = instruction.operand(operand);
            let used = match length {
                Some(at) => call(&builder, "farside.check_out", &[text, zero, instruction.operand(at), scratch]),
                None => call(&builder, "farside.check_out_string", &[text, scratch]),
            };
            redirect(&Access { instruction, operand, length: zero, direction: Direction::Read }, used);
        }
        let used = instruction.operand(0);
        if self.returns_pointer() {
            let moved = call(&Builder::after(instruction), "farside.move_back", &[instruction, used, original]);
            instruction.replace_uses_with(moved);
            moved.set_operand(0, instruction);
        } else if self.stores_end() {
            call(&Builder::after(instruction), "farside.move_end_back", &[instruction.operand(1), used, original]);
        }
    }
}
