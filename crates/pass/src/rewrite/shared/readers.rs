//! Hands copies of far text to the C library's functions that only read it, and would otherwise fault on it.
//!
//! None of them takes a lock, allocates or calls the program's code, so the program can see neither the copy nor when it was made.
//!
//! A text of up to [`MAX_WIDTH`](farside_abi::MAX_WIDTH) bytes is copied to the stack, and a pointer into the copy that the
//! function gives back is moved to the original. A longer text is used in place.

use super::redirect;
use crate::analysis::access::{Access, Direction};
use crate::analysis::{address::may_be_far, known::Known};
use crate::ir::{Builder, Value};
use crate::rewrite::fast_paths::call;

/// A call of such a function.
pub struct Reader {
    call: Value,
    known: Known,
    /// How many of its first operands are texts.
    texts: usize,
}

impl Reader {
    pub fn of(call: Value) -> Option<Self> {
        let (known, unit) = (Known::imported_by(call)?, call.block()?.function().unit());
        let texts = match known {
            Known::Find | Known::StringLength | Known::FindCharacter | Known::ReadString => 1,
            Known::ParseInteger | Known::ParseFloat => 1,
            Known::CompareStrings | Known::CompareStringsUpTo | Known::ReadStrings | Known::FindString => 2,
            _ => return None,
        };
        let (reader, arguments) = (Self { call, known, texts }, call.arguments());
        let has = |operand: usize, ty| arguments.get(operand).is_some_and(|argument| argument.ty() == ty);
        let is_typed =
            (0..texts).all(|text| has(text, unit.pointer())) && (known != Known::Find || has(2, unit.int(64)));
        let may_give_pointer = (!reader.returns_pointer() || call.ty().is_pointer())
            && (!reader.stores_end() || has(1, unit.pointer()))
            && !call.is_terminator();
        let gives_pointer = reader.returns_pointer() || reader.stores_end();
        let is_fit = is_typed && (!gives_pointer || may_give_pointer);
        (is_fit && arguments[..texts].iter().copied().any(may_be_far)).then_some(reader)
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
        for (operand, scratch) in (0..self.texts).zip(scratch) {
            let used = call(&builder, "farside.check_out_string", &[instruction.operand(operand), scratch]);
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
