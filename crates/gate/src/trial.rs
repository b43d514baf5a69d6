//! Trying out a program's own seccomp filter, before the kernel makes it last for good.

use libc::{BPF_A, BPF_ALU, BPF_JMP, BPF_LD, BPF_LDX, BPF_MISC, BPF_RET, BPF_ST, BPF_STX, BPF_X};
use zerocopy::IntoBytes;

use crate::Call;
use crate::filter::AUDIT_ARCH_X86_64;

/// The action that a filter, given as the bytes of its classic BPF instructions, takes on `call`. `None` if the filter
/// is invalid. It is told that the call comes from this code, as the runtime's own calls do.
pub fn run_filter(instructions: &[u8], call: &Call) -> Option<u32> {
    let header = [u32::try_from(call.number).ok()?, AUDIT_ARCH_X86_64];
    let caller = (run_filter as *const ()).addr();
    let data = [header.as_bytes(), caller.as_bytes(), call.arguments.as_bytes()].concat();
    let (mut a, mut x, mut scratch, mut next) = (0_u32, 0_u32, [0_u32; 16], 0);
    // Jumps only go forwards, so this ends.
    loop {
        let &[code, _, if_true, if_false, ref k @ ..] = instructions.as_chunks::<8>().0.get(next)?;
        let (code, k) = (u32::from(code), u32::from_ne_bytes(*k));
        let (class, mode, operation) = (code & 0x07, code & 0xe0, code & 0xf0);
        let operand = if code & BPF_X == 0 { k } else { x };
        next += 1;
        match class {
            BPF_LD | BPF_LDX => {
                *(if class == BPF_LD { &mut a } else { &mut x }) = match mode {
                    libc::BPF_IMM => k,
                    libc::BPF_ABS => u32::from_ne_bytes(*data.get(k as usize..)?.first_chunk()?),
                    libc::BPF_MEM => *scratch.get(k as usize)?,
                    libc::BPF_LEN => data.len().try_into().ok()?,
                    _ => return None,
                }
            }
            BPF_ST | BPF_STX => *scratch.get_mut(k as usize)? = if class == BPF_ST { a } else { x },
            BPF_ALU => a = compute(operation, a, operand)?,
            BPF_JMP if operation == libc::BPF_JA => next += k as usize,
            BPF_JMP => next += usize::from(if compare(operation, a, operand)? { if_true } else { if_false }),
            BPF_RET => return Some(if code & BPF_A == 0 { k } else { a } & libc::SECCOMP_RET_ACTION_FULL),
            BPF_MISC if code & libc::BPF_TXA == 0 => x = a,
            _ => a = x,
        }
    }
}

fn compute(operation: u32, a: u32, operand: u32) -> Option<u32> {
    Some(match operation {
        libc::BPF_ADD => a.wrapping_add(operand),
        libc::BPF_SUB => a.wrapping_sub(operand),
        libc::BPF_MUL => a.wrapping_mul(operand),
        libc::BPF_DIV => a.checked_div(operand)?,
        libc::BPF_OR => a | operand,
        libc::BPF_AND => a & operand,
        libc::BPF_XOR => a ^ operand,
        libc::BPF_LSH => a.wrapping_shl(operand),
        libc::BPF_RSH => a.wrapping_shr(operand),
        libc::BPF_NEG => a.wrapping_neg(),
        _ => return None,
    })
}

fn compare(operation: u32, a: u32, operand: u32) -> Option<bool> {
    Some(match operation {
        libc::BPF_JEQ => a == operand,
        libc::BPF_JGT => a > operand,
        libc::BPF_JGE => a >= operand,
        libc::BPF_JSET => a & operand != 0,
        _ => return None,
    })
}

#[cfg(test)]
mod tests {
    use farside_abi::FAR_RANGE;

    use super::*;

    #[test]
    fn the_gates_own_filter_stops_what_its_rules_say() {
        let encode = |step: &libc::sock_filter| [step.code.as_bytes(), &[step.jt, step.jf], step.k.as_bytes()].concat();
        let filter: Vec<_> = crate::filter::compile().iter().flat_map(encode).collect();
        let action = |address| run_filter(&filter, &Call::new(libc::SYS_mlock, &[address, 4096]));
        assert_eq!(action(FAR_RANGE.start), Some(libc::SECCOMP_RET_USER_NOTIF));
        assert_eq!(action(4096), Some(libc::SECCOMP_RET_ALLOW));
        assert_eq!(run_filter(&filter[..8], &Call::new(libc::SYS_mlock, &[])), None);
    }
}
