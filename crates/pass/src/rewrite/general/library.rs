//! The calls to the C, C++ and Rust libraries that the runtime imitates for twins.

use crate::analysis::access::HASH_BYTES;
use crate::ir::Value;
use farside_abi::general::Library;

/// The imitation of a direct call to a function that the program does not define, and its three operands.
pub fn imitation(call: Value) -> Option<(Library, [Value; 3])> {
    let (callee, arguments) = (call.callee()?, call.arguments());
    let (name, unit) = (callee.name(), callee.unit());
    let (zero, unlimited) = (unit.i64(0), unit.i64(u64::MAX));
    let stem = name.strip_prefix("llvm.").and_then(|rest| rest.split_once(".p0")).map_or(&*name, |(stem, _)| stem);
    let (function, operands) = match (stem, &arguments[..]) {
        ("memcpy" | "memcpy.inline" | "memmove", &[to, from, bytes, ..]) => (Library::Copy, [to, from, bytes]),
        ("memset" | "memset.inline", &[to, byte, bytes, ..]) => (Library::Fill, [to, byte, bytes]),
        ("memcmp" | "bcmp", &[left, right, bytes]) => (Library::Compare, [left, right, bytes]),
        ("strcmp", &[left, right]) => (Library::CompareStrings, [left, right, unlimited]),
        ("strncmp", &[left, right, bytes]) => (Library::CompareStrings, [left, right, bytes]),
        ("memchr", &[start, byte, bytes]) => (Library::Find, [start, byte, bytes]),
        ("strlen", &[string]) => (Library::Length, [string, zero, zero]),
        (HASH_BYTES, &[start, bytes, seed]) => (Library::Hash, [start, bytes, seed]),
        ("pthread_mutex_lock" | "pthread_mutex_unlock", &[mutex]) => (Library::Lock, [mutex, zero, zero]),
        _ if call.call_attribute("allocsize").is_none() || !call.ty().is_pointer() => return None,
        (_, &[block, .., bytes]) if block.ty().is_pointer() => (Library::Allocate, [block, bytes, zero]),
        _ => (Library::Allocate, [zero, zero, zero]),
    };
    let is_word = |value: &Value| value.ty().is_pointer() || value.ty().int_bits().is_some_and(|bits| bits <= 64);
    (operands.iter().all(is_word) && (call.ty().is_void() || is_word(&call))).then_some((function, operands))
}
