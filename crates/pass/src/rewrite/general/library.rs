//! The calls to the C, C++ and Rust libraries that the runtime imitates for twins, and those that twins may make.

use crate::analysis::{address::Linear, effects::Effect, known::Known};
use crate::ir::{Function, Type, Value};
use farside_abi::general::Library;

/// The imitation of a direct call to a function that the program does not define, and its three operands.
pub fn imitation(call: Value) -> Option<(Library, [Value; 3])> {
    let (callee, arguments) = (call.callee()?, call.arguments());
    let unit = callee.unit();
    let (zero, unlimited) = (unit.i64(0), unit.i64(u64::MAX));
    let padded = [0, 1, 2].map(|index| arguments.get(index).copied().unwrap_or(zero));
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
        (Some(Known::FindCharacter), &[string, byte]) if callee.name() == "strchr" => {
            (Library::FindCharacter, [string, byte, zero])
        }
        (Some(Known::FindCharacter | Known::ReadString), &[string, ..]) => (Library::ReadStrings, [string, zero, zero]),
        (Some(Known::FindString | Known::ReadStrings), &[left, right, ..]) => {
            (Library::ReadStrings, [left, right, zero])
        }
        (Some(Known::WriteToStream), &[stream, text, bytes]) => (Library::ReadBytes, [stream, text, bytes]),
        (Some(Known::ParseInteger), _) => (Library::ParseInteger, padded),
        (Some(Known::ParseFloat), _) => (Library::ParseFloat, padded),
        (Some(Known::ReadLine), _) => (Library::ReadLine, padded),
        (Some(Known::ReadLineToBlock), &[block, room, .., file]) => (Library::ReadLineToBlock, [block, room, file]),
        (Some(Known::ExtractLine), &[stream, string, delimiter]) => (Library::ExtractLine, [stream, string, delimiter]),
        (Some(Known::ExtractLine), &[stream, string]) => {
            (Library::ExtractLine, [stream, string, unit.i64(b'\n'.into())])
        }
        (Some(Known::ExtractWord), _) => (Library::ExtractWord, padded),
        (Some(Known::ExtractInteger(bytes)), &[stream, to]) => {
            (Library::ExtractInteger, [stream, to, unit.i64(bytes.into())])
        }
        (Some(Known::ExtractFloat(bytes)), &[stream, to]) => {
            (Library::ExtractFloat, [stream, to, unit.i64(bytes.into())])
        }
        (Some(Known::ExtractBytes), _) => (Library::ExtractBytes, padded),
        (Some(Known::ExtractCharacter), &[stream, to]) => (Library::ExtractCharacter, [stream, to, unit.i64(1)]),
        (Some(Known::GetCharacter), &[_, _]) => (Library::ExtractCharacter, padded),
        (Some(Known::GetCharacter), _) => (Library::GetCharacter, padded),
        (Some(Known::PeekCharacter), _) => (Library::PeekCharacter, padded),
        (Some(Known::Ignore), &[stream]) => (Library::Ignore, [stream, unit.i64(1), unlimited]),
        (Some(Known::Ignore), &[stream, most]) => (Library::Ignore, [stream, most, unlimited]),
        (Some(Known::Ignore), _) => (Library::Ignore, padded),
        (Some(Known::NextToken), _) => (Library::NextToken, padded),
        (Some(Known::NextField), _) => (Library::NextField, padded),
        (Some(Known::ScanText | Known::ScanFile), &[_, _, .., last]) => (Library::ScanField, [last, zero, zero]),
        (Some(Known::AttachBuffer), _) => (Library::AttachBuffer, padded),
        (Some(Known::OpenString), _) => (Library::OpenString, padded),
        (Some(Known::NextChunk), _) => (Library::NextChunk, [zero, zero, zero]),
        _ if !allocates(call) => return None,
        (_, &[block, .., bytes]) if block.ty().is_pointer() => (Library::Allocate, [block, bytes, zero]),
        _ => (Library::Allocate, [zero, zero, zero]),
    };
    operands.iter().all(|operand| is_word(operand.ty())).then_some((function, operands))
}

/// The imitations that come before a call's own, or before its twin.
pub fn preludes(call: Value) -> Vec<(Library, [Value; 3])> {
    let Some(zero) = call.callee().map(|callee| callee.unit().i64(0)) else { return Vec::new() };
    let mut preludes = match (Known::called_by(call), &call.arguments()[..]) {
        // A twin cannot follow the library's choice to rehash.
        (Some(Known::NeedsRehash), &[policy, buckets, elements, ..]) => {
            vec![(Library::MayRehash, [policy, buckets, elements])]
        }
        (Some(known @ (Known::ScanText | Known::ScanFile)), &[input, format, ref fields @ .., _]) => {
            let begin = if known == Known::ScanText { Library::BeginTextScan } else { Library::BeginFileScan };
            let fields = fields.iter().map(|&to| (Library::ScanField, [to, zero, zero]));
            [(begin, [input, format, zero])].into_iter().chain(fields).collect()
        }
        _ => Vec::new(),
    };
    preludes.retain(|(_, operands)| operands.iter().all(|operand| is_word(operand.ty())));
    preludes
}

/// Whether an imitation can take or give a value of this type.
pub fn is_word(ty: Type) -> bool {
    ty.is_pointer() || ty.int_bits().is_some_and(|bits| bits <= 64)
}

/// Whether a load gives some loop the first node of a list, as a hash table's own code does: the head lies a few words into
/// the table, and each node starts with its link.
pub fn starts_list(load: Value) -> bool {
    const HEAD_OFFSET: i64 = 16;
    let unit = load.block().expect("an instruction").function().unit();
    let is_cursor =
        |phi: &Value| phi.is_phi() && phi.incoming().iter().any(|(next, _)| next.is_load() && next.operand(0) == *phi);
    load.is_load()
        && load.ty().is_pointer()
        && load.operand(0).ty().is_pointer()
        && Linear::of(unit, load.operand(0)).constant >= HEAD_OFFSET
        && load.users().iter().any(is_cursor)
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
