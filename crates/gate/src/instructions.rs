//! Searching machine code for system calls.

use farside_abi::PAGE_BYTES;
use iced_x86::{Decoder, DecoderOptions, Mnemonic};

pub(crate) const MOVE_TO_EAX: u8 = 0xb8;
pub(crate) const SYSCALL: [u8; 2] = [0x0f, 0x05];

/// Whether `code`, which begins a page, has a `syscall` instruction that returns to this offset in any page. Other bytes can pass for one.
pub fn has_call_returning_to(code: &[u8], offset: usize) -> bool {
    (offset..=code.len()).step_by(PAGE_BYTES).any(|end| code[..end].ends_with(&SYSCALL))
}

/// How many bytes the instructions take that cover the first `least_bytes` of a function. `None` unless they would do the same elsewhere.
pub fn movable_start(code: &[u8], least_bytes: usize) -> Option<usize> {
    use Mnemonic::{Endbr64, Lea, Mov, Push, Sub, Xor};
    let mut decoder = Decoder::new(64, code, DecoderOptions::NONE);
    while decoder.position() < least_bytes {
        let next = decoder.decode();
        if next.is_ip_rel_memory_operand() || !matches!(next.mnemonic(), Endbr64 | Lea | Mov | Push | Sub | Xor) {
            return None;
        }
    }
    Some(decoder.position())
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
