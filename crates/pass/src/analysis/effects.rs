//! What an instruction means to a thread's load and store buffers.
//!
//! The answer errs towards [`Effect::Opaque`], which is always safe: buffers are drained before such an instruction
//! and revalidated after it. Everything milder rests on LLVM's own attributes, or on the contract of the C library's
//! and the languages' allocation functions, provided that the program has not replaced them.

use super::{access::Access, address::may_be_far, duration::is_brief_call, known::Known};
use crate::ir::{Function, Opcode, Ordering, Value};

/// Bits of the `memory` attribute: a read bit and a write bit for each kind of location.
const ARGUMENT_MEMORY: u64 = 0b11;
/// In LLVM's `memory` attribute: what only the callee can reach, such as an allocator's state.
pub const INACCESSIBLE_MEMORY: u64 = 0b11 << 2;
const ERRNO_MEMORY: u64 = 0b11 << 4;
const WRITE_BITS: u64 = 0xaaaa_aaaa;

/// Says whether the program itself, in any module, defines the function with this symbol.
pub type Defines<'a> = &'a dyn Fn(&str) -> bool;

/// The ways in which an instruction can matter to buffers.
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub enum Effect {
    /// It touches none of the program's memory, and it returns.
    None,
    /// It touches only memory that is not far, and it returns. Buffers need not care, but no access may move past it:
    /// a pointer that is usually far may name that memory.
    Local,
    /// It touches exactly what [`Access::of`] says.
    Accesses,
    /// It allocates or frees.
    Allocator {
        /// Its first argument is freed, or moved.
        frees: bool,
        /// It writes the block that it returns.
        fills: bool,
    },
    /// It may read anything, but writes nothing that is far, and it returns.
    Reads,
    /// It is an atomic access that acquires, and does not release. Earlier stores may still sink past it.
    Acquires,
    /// It is a fence, or an atomic access that may release.
    Synchronises,
    /// It may do anything, or take any time.
    Opaque,
}

impl Effect {
    /// Classifies an instruction.
    pub fn of(instruction: Value, defines: Defines) -> Self {
        use Ordering::*;
        match instruction.ordering() {
            LLVMAtomicOrderingNotAtomic | LLVMAtomicOrderingUnordered | LLVMAtomicOrderingMonotonic => {}
            // An exchange is reported by one of its two orderings, so it might release all the same.
            LLVMAtomicOrderingAcquire
                if !Access::of(instruction).is_empty() && instruction.opcode() != Some(Opcode::LLVMAtomicCmpXchg) =>
            {
                return Self::Acquires;
            }
            _ => return Self::Synchronises,
        }
        match instruction.opcode() {
            Some(Opcode::LLVMLoad | Opcode::LLVMStore | Opcode::LLVMAtomicRMW | Opcode::LLVMAtomicCmpXchg) => {
                // What is left has a pointer into another address space, such as a segment.
                if Access::of(instruction).is_empty() { Self::Opaque } else { Self::Accesses }
            }
            Some(Opcode::LLVMVAArg) => Self::Opaque,
            Some(Opcode::LLVMCall | Opcode::LLVMInvoke) => Self::of_call(instruction, defines),
            _ => Self::None,
        }
    }

    fn of_call(call: Value, defines: Defines) -> Self {
        if call.called_value().is_inline_assembly() {
            return Self::Opaque;
        }
        let is_intrinsic = call.callee().is_some_and(Function::is_intrinsic);
        if let Some(name) = call.callee().filter(|callee| !callee.is_defined()).map(Function::name) {
            let known = Known::named(&name);
            if known == Some(Known::Marker) {
                return Self::None;
            }
            if is_intrinsic || !defines(&name) {
                if !Access::of(call).is_empty() {
                    return Self::Accesses;
                }
                if let Some(effect) = Self::of_allocator(call, known) {
                    return effect;
                }
            }
        }
        let has = |attribute| call.call_attribute(attribute).is_some();
        let returns = has("nounwind") && (has("willreturn") || is_intrinsic && !has("noreturn"));
        let Some(mut memory) = call.call_attribute("memory").filter(|_| returns) else { return Self::Opaque };
        let is_idle = memory & !INACCESSIBLE_MEMORY == 0;
        memory &= !ERRNO_MEMORY;
        if has("nosync") {
            memory &= !INACCESSIBLE_MEMORY;
            let may_point_far = |argument: Value| {
                let ty = argument.ty();
                ty.is_pointer() && may_be_far(argument) || ty.element().is_some_and(|lane| lane.is_pointer())
            };
            if !call.arguments().into_iter().any(may_point_far) {
                memory &= !ARGUMENT_MEMORY;
            }
        }
        match memory {
            _ if memory & WRITE_BITS != 0 || !is_brief_call(call, defines) => Self::Opaque,
            0 if is_idle => Self::None,
            0 => Self::Local,
            _ => Self::Reads,
        }
    }

    fn of_allocator(call: Value, known: Option<Known>) -> Option<Self> {
        let (frees, fills) = match known? {
            Known::AllocatorCheck => return Some(Self::None),
            Known::Allocate => (false, false),
            Known::AllocateZeroed => (false, true),
            Known::Reallocate => (true, true),
            Known::Free => (true, false),
            _ => return None,
        };
        // An exception must find a landing pad, where the frame is left; and a result is guarded straight after its call.
        // `new` throws even where its caller was built with `-fno-exceptions`.
        let is_new = call.callee().is_some_and(|callee| callee.name().starts_with("_Zn"));
        let unwinds = is_new || call.call_attribute("nounwind").is_none();
        let fits = if call.is_terminator() { !fills } else { !unwinds };
        let typed = (!frees || call.arguments().first().is_some_and(|block| block.ty().is_pointer()))
            && (!fills || call.ty().is_pointer());
        (fits && typed).then_some(Self::Allocator { frees, fills })
    }
}

/// Whether LLVM knows that a call returns, and that it does nothing but compute and read where its arguments point.
pub fn only_reads_arguments(call: Value) -> bool {
    ["nounwind", "willreturn"].iter().all(|name| call.call_attribute(name).is_some())
        && call.call_attribute("memory").is_some_and(|memory| memory & !(ARGUMENT_MEMORY & !WRITE_BITS) == 0)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Module;

    fn bits(effects: &str) -> u64 {
        let module = Module::parse(format!("declare void @f() memory({effects})").as_bytes()).unwrap();
        module.unit().function("f").unwrap().attribute("memory").unwrap()
    }

    /// The encoding is private to LLVM. If it shifted, calls that write would pass for harmless.
    #[test]
    fn the_bits_of_the_memory_attribute_are_llvms() {
        let (reads, writes) = (bits("read"), bits("write"));
        assert_eq!((bits("none"), bits("readwrite")), (0, reads | writes));
        assert_eq!((reads & WRITE_BITS, writes & WRITE_BITS, reads << 1), (0, writes, writes));
        for (location, mask) in
            [("argmem", ARGUMENT_MEMORY), ("inaccessiblemem", INACCESSIBLE_MEMORY), ("errnomem", ERRNO_MEMORY)]
        {
            assert_eq!(bits(&format!("{location}: readwrite")), mask, "{location}");
            assert_eq!(bits(&format!("{location}: write")), mask & WRITE_BITS, "{location}");
            assert_eq!(bits(&format!("readwrite, {location}: none")), (reads | writes) & !mask, "{location}");
        }
    }
}
