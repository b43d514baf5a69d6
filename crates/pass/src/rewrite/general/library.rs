//! The calls to the C, C++ and Rust libraries that the runtime imitates for twins.

use crate::analysis::known::Known;
use crate::ir::Value;
use farside_abi::general::Library;

/// The imitation of a direct call to a function that the program does not define, and its three operands.
pub fn imitation(call: Value) -> Option<(Library, [Value; 3])> {
    let (callee, arguments) = (call.callee()?, call.arguments());
    let unit = callee.unit();
    let (zero, unlimited) = (unit.i64(0), unit.i64(u64::MAX));
    let (function, operands) = match (Known::called_by(call), &arguments[..]) {
        (Some(Known::Copy), &[to, from, bytes, ..]) => (Library::Copy, [to, from, bytes]),
        (Some(Known::Fill), &[to, byte, bytes, ..]) => (Library::Fill, [to, byte, bytes]),
        (Some(Known::Compare), &[left, right, bytes]) => (Library::Compare, [left, right, bytes]),
        (Some(Known::CompareStrings), &[left, right]) => (Library::CompareStrings, [left, right, unlimited]),
        (Some(Known::CompareStringsUpTo), &[left, right, bytes]) => (Library::CompareStrings, [left, right, bytes]),
        (Some(Known::Find), &[start, byte, bytes]) => (Library::Find, [start, byte, bytes]),
        (Some(Known::StringLength), &[string]) => (Library::Length, [string, zero, zero]),
        (Some(Known::Hash), &[start, bytes, seed]) => (Library::Hash, [start, bytes, seed]),
        (Some(Known::Lock | Known::Unlock), &[mutex]) => (Library::Lock, [mutex, zero, zero]),
        _ if call.call_attribute("allocsize").is_none() || !call.ty().is_pointer() => return None,
        (_, &[block, .., bytes]) if block.ty().is_pointer() => (Library::Allocate, [block, bytes, zero]),
        _ => (Library::Allocate, [zero, zero, zero]),
    };
    let is_word = |value: &Value| value.ty().is_pointer() || value.ty().int_bits().is_some_and(|bits| bits <= 64);
    (operands.iter().all(is_word) && (call.ty().is_void() || is_word(&call))).then_some((function, operands))
}
