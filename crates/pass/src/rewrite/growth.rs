//! Offers a nest's copies and frees to its growth log, which may put them off.
//!
//! The runtime either takes the work over, or ends every claim that is in its way, as a guard would. The program's own call stays
//! where it is, but then does nothing: a copy is given a length of zero, and the allocator is swapped for an empty function.

use crate::analysis::{access::Access, known::Known};
use crate::ir::{Builder, Opcode, Predicate, Value};
use crate::rewrite::copies::is_plain_intrinsic;
use crate::rewrite::fast_paths::call;

/// What every block of `malloc`'s is aligned to.
const MALLOC_ALIGN_BYTES: i64 = 16;

/// Whether an instruction is a copy that can be offered.
pub fn is_copy(instruction: Value) -> bool {
    Known::imported_by(instruction) == Some(Known::Copy)
        && is_plain_intrinsic(instruction)
        && instruction.callee().is_some_and(|callee| !callee.name().contains(".inline."))
        && matches!(&Access::of(instruction)[..], [source, _] if source.length.ty().int_bits() == Some(64))
}

/// `holder` is the stack slot of the frame.
pub fn offer_copy(holder: Value, copy: Value) {
    let arguments = [holder, copy.operand(0), copy.operand(1), copy.operand(2)];
    copy.set_operand(2, call(&Builder::before(copy), "farside.log_copy", &arguments));
    copy.remove_call_attribute("range");
}

/// Offers a call that frees or resizes a block. Returns a condition under which the call then fills nothing; or `None` if it
/// cannot be offered, and so still needs its guard.
pub fn offer_block(holder: Value, allocator: Value) -> Option<Value> {
    let (builder, block) = (Builder::before(allocator), allocator.operand(0));
    let is_word = |value: Value| value.ty().int_bits() == Some(64);
    let is_usual = |align: Value| align.as_int().is_some_and(|bytes| (1..=MALLOC_ALIGN_BYTES).contains(&bytes));
    let resize = |bytes| call(&builder, "farside.log_realloc", &[holder, block, bytes]);
    let taken = match (Known::called_by(allocator)?, &allocator.arguments()[..]) {
        (Known::Free, _) if allocator.ty().is_void() => call(&builder, "farside.log_free", &[holder, block]),
        (Known::Reallocate, &[_, bytes]) if is_word(bytes) => resize(bytes),
        // Rust's.
        (Known::Reallocate, &[_, _, align, bytes]) if is_word(bytes) && is_usual(align) => resize(bytes),
        _ => return None,
    };
    let is_taken = builder.compare(Predicate::LLVMIntNE, taken, taken.ty().zero());
    let idle = builder.unit().add_function("farside.taken_over", allocator.call_type());
    idle.make_internal();
    idle.add_attribute("nounwind");
    Builder::at_end(idle.add_block("entry")).ret((!allocator.ty().is_void()).then(|| idle.parameters()[0]));
    allocator.set_operand(0, builder.select(is_taken, taken, block));
    let callee = builder.select(is_taken, idle.as_value(), allocator.called_value());
    allocator.set_operand(allocator.operand_count() - 1, callee);
    ["builtin", "captures", "memory", "noalias"].into_iter().for_each(|name| allocator.remove_call_attribute(name));
    Some(builder.binary(Opcode::LLVMOr, is_taken, builder.compare(Predicate::LLVMIntEQ, block, block.ty().zero())))
}
