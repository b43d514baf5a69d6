//! Searching machine code for system calls.

use farside_abi::PAGE_BYTES;
use yaxpeax_arch::LengthedInstruction;
use yaxpeax_x86::long_mode::{InstDecoder, Opcode, Operand, RegSpec};

pub(crate) const MOVE_TO_EAX: u8 = 0xb8;
pub(crate) const SYSCALL: [u8; 2] = [0x0f, 0x05];
const LONGEST_INSTRUCTION_BYTES: usize = 15;
/// A decoder that begins this far ahead of an instruction has fallen into step by then.
const LEAD_BYTES: usize = 128;

/// Whether `code`, which begins a page, has a `syscall` instruction that returns to this offset in any page. Other bytes can pass for one.
pub fn has_call_returning_to(code: &[u8], offset: usize) -> bool {
    (offset..=code.len()).step_by(PAGE_BYTES).any(|end| code[..end].ends_with(&SYSCALL))
}

/// Whether `code` has a `syscall` instruction that may change the caller's user: one whose number is such a call's, or is computed.
pub fn may_set_user(code: &[u8]) -> bool {
    let mut candidates = code.windows(SYSCALL.len()).enumerate().filter(|(_, bytes)| *bytes == SYSCALL);
    candidates.any(|(at, _)| leads_to_change_of_user(&code[at.saturating_sub(LEAD_BYTES)..at]))
}

/// Judges the bytes of a `syscall` by those that `lead` up to them.
fn leads_to_change_of_user(lead: &[u8]) -> bool {
    let (mut rest, mut number) = (lead, None);
    while let Some(&first_byte) = rest.first() {
        let Ok(next) = InstDecoder::default().decode_slice(rest) else {
            // Near the end, the bytes in question are a part of this instruction.
            if rest.len() < LONGEST_INSTRUCTION_BYTES {
                return false;
            }
            rest = &rest[1..];
            continue;
        };
        let names_the_number = |operand| matches!(operand, Operand::Register { reg } if reg.num() == 0);
        if first_byte == MOVE_TO_EAX {
            number = rest[1..].first_chunk().copied().map(i32::from_le_bytes);
        } else if next.operand_count() > 0 && names_the_number(next.operand(0)) {
            number = None;
        }
        rest = &rest[usize::try_from(next.len().to_const()).expect("an instruction is short")..];
    }
    number.is_none_or(|number| crate::sets_user(number.into()))
}

/// How many bytes the instructions take that cover the first `least_bytes` of a function. `None` unless they would do the same elsewhere.
pub fn movable_start(code: &[u8], least_bytes: usize) -> Option<usize> {
    use Opcode::{ENDBR64, LEA, MOV, PUSH, SUB, XOR};
    let is_relative =
        |operand| matches!(operand, Operand::MemDeref { base } | Operand::Disp { base, .. } if base == RegSpec::RIP);
    let mut bytes = 0;
    while bytes < least_bytes {
        let next = InstDecoder::default().decode_slice(&code[bytes..]).ok()?;
        let mut operands = (0..next.operand_count()).map(|index| next.operand(index));
        if !matches!(next.opcode(), ENDBR64 | LEA | MOV | PUSH | SUB | XOR) || operands.any(is_relative) {
            return None;
        }
        bytes += usize::try_from(next.len().to_const()).ok()?;
    }
    Some(bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_whole_instructions_that_do_not_depend_on_their_address_can_move() {
        let (push, clear, load_relative) = ([0x55], [0x45, 0x31, 0xc0], [0x8b, 0x05, 0, 0, 0, 0]);
        assert_eq!(movable_start(&[&push[..], &clear, &SYSCALL].concat(), 2), Some(4));
        assert_eq!(movable_start(&[&push[..], &SYSCALL].concat(), 2), None);
        assert_eq!(movable_start(&load_relative, 2), None);
        assert_eq!(movable_start(&clear[..2], 2), None);
    }

    #[test]
    fn a_call_may_set_the_user_unless_it_plainly_has_another_number() {
        let number = |number: u8| [MOVE_TO_EAX, number, 0, 0, 0];
        let (move_rdi_to_rax, move_to_ecx) = ([0x48, 0x89, 0xf8], [0xb9]);
        assert!(may_set_user(&[&number(105)[..], &SYSCALL].concat()));
        assert!(may_set_user(&[&number(39)[..], &move_rdi_to_rax, &SYSCALL].concat()));
        assert!(!may_set_user(&[&number(39)[..], &SYSCALL].concat()));
        assert!(!may_set_user(&[&number(105)[..], &move_to_ecx, &SYSCALL, &[0, 0]].concat()));
    }

    #[test]
    fn a_call_is_found_in_any_page_even_across_two() {
        let mut code = vec![0; 3 * PAGE_BYTES];
        code[2 * PAGE_BYTES - 1..][..2].copy_from_slice(&SYSCALL);
        assert_eq!([0, 1, 2].map(|offset| has_call_returning_to(&code, offset)), [false, true, false]);
    }
}
