//! Searching machine code for system calls.

use farside_abi::PAGE_BYTES;
use yaxpeax_arch::LengthedInstruction;
use yaxpeax_x86::long_mode::{InstDecoder, Opcode, Operand, RegSpec};

pub(crate) const MOVE_TO_EAX: u8 = 0xb8;
pub(crate) const SYSCALL: [u8; 2] = [0x0f, 0x05];

/// Whether `code`, which begins a page, has a `syscall` instruction that returns to this offset in any page. Other bytes can pass for one.
pub fn has_call_returning_to(code: &[u8], offset: usize) -> bool {
    (offset..=code.len()).step_by(PAGE_BYTES).any(|end| code[..end].ends_with(&SYSCALL))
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
    fn a_call_is_found_in_any_page_even_across_two() {
        let mut code = vec![0; 3 * PAGE_BYTES];
        code[2 * PAGE_BYTES - 1..][..2].copy_from_slice(&SYSCALL);
        assert_eq!([0, 1, 2].map(|offset| has_call_returning_to(&code, offset)), [false, true, false]);
    }
}
