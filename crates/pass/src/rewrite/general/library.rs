//! The calls to the C, C++ and Rust libraries that the runtime imitates for twins, and those that twins may make.

use crate::analysis::{effects::Effect, known::Known};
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
        _ if !allocates(call) => return None,
        (_, &[block, .., bytes]) if block.ty().is_pointer() => (Library::Allocate, [block, bytes, zero]),
        _ => (Library::Allocate, [zero, zero, zero]),
    };
    let is_word = |value: &Value| value.ty().is_pointer() || value.ty().int_bits().is_some_and(|bits| bits <= 64);
    (operands.iter().all(is_word) && (call.ty().is_void() || is_word(&call))).then_some((function, operands))
}

/// Whether a call returns a new block. Rust's allocator is reached through several layers, of which only the first says so.
pub fn allocates(call: Value) -> bool {
    let is_named = matches!(Effect::of(call, &|_| false), Effect::Allocator { .. });
    call.ty().is_pointer() && (is_named || call.call_attribute("allocsize").is_some())
}

/// Whether a function of the C library has no effect but on `errno` and the floating-point flags, whatever numbers it is
/// given. Keys are often made with these.
pub fn only_computes(name: &str) -> bool {
    const NAMES: &str = "tolower toupper __ctype_b_loc __ctype_tolower_loc __ctype_toupper_loc \
                         log log2 log10 log1p exp exp2 pow sqrt cbrt sin cos fmod floor ceil round lround llround";
    NAMES.split(' ').any(|known| known == name || Some(known) == name.strip_suffix('f'))
}

/// The same, provided that its argument is a byte.
pub fn classifies_a_byte(name: &str) -> bool {
    "isalnum isalpha isdigit islower ispunct isspace isupper".split(' ').any(|known| known == name)
}
