//! The calls to the C, C++ and Rust libraries that the runtime imitates for twins, and those that twins may make.

use crate::analysis::{effects::Effect, known::Known};
use crate::ir::{Function, Value};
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

/// Whether a call to the C library has no effect but on `errno` and the floating-point flags, whatever numbers it is given.
/// Keys are often made with these. The types must fit too: another library may have a `logf` that writes to a log.
pub fn only_computes(call: Value) -> bool {
    const MATHS: &str = "log log2 log10 log1p exp exp2 pow sqrt cbrt sin cos fmod floor ceil round lround llround";
    let (name, arguments) = (callee_name(call), call.arguments());
    let takes_floats = !arguments.is_empty() && arguments.iter().all(|one| one.ty().is_float());
    takes_floats && (is_among(MATHS, &name) || name.strip_suffix('f').is_some_and(|name| is_among(MATHS, name)))
        || takes_an_int(call) && is_among("tolower toupper", &name)
        || is_among("__ctype_b_loc __ctype_tolower_loc __ctype_toupper_loc", &name)
}

/// The same, provided that its argument is a byte.
pub fn classifies_a_byte(call: Value) -> bool {
    takes_an_int(call) && is_among("isalnum isalpha isdigit islower ispunct isspace isupper", &callee_name(call))
}

fn takes_an_int(call: Value) -> bool {
    matches!(call.arguments()[..], [one] if one.ty().int_bits() == Some(32))
}

fn callee_name(call: Value) -> String {
    call.callee().map(Function::name).unwrap_or_default()
}

fn is_among(names: &str, name: &str) -> bool {
    names.split(' ').any(|known| known == name)
}
