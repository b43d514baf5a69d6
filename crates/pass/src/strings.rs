//! Spells `strcpy` and `strncpy` out as a length and a copy, which profiles, sectors and twins all know.
//!
//! The library's own would take a page fault for each name that a join copies from or to a random record.

use crate::ir::{Builder, Opcode, Unit, Value};

/// Changes each such call of the module, unless it was compiled with `-fno-builtin`.
pub fn spell_out_copies(unit: Unit) {
    for function in ["strcpy", "strncpy"].into_iter().filter_map(|name| unit.function(name)) {
        let is_the_librarys = |call: &Value| {
            call.opcode() == Some(Opcode::LLVMCall)
                && call.callee() == Some(function)
                && !function.is_defined()
                && !call.is_must_tail()
                && call.call_attribute("nobuiltin").is_none()
        };
        let calls = unit.definitions().into_iter().flat_map(|caller| caller.instructions()).filter(is_the_librarys);
        calls.collect::<Vec<_>>().into_iter().for_each(|call| spell_out(unit, call, function.name() == "strncpy"));
    }
}

fn spell_out(unit: Unit, call: Value, has_limit: bool) {
    let (pointer, word, flag, arguments) = (unit.pointer(), unit.int(64), unit.int(1), call.arguments());
    let types = &[pointer, pointer, word][..2 + usize::from(has_limit)];
    let (name, signature) = (if has_limit { "strnlen" } else { "strlen" }, word.function(&types[1..]));
    if call.ty() != pointer
        || arguments.iter().map(|argument| argument.ty()).ne(types.iter().copied())
        || unit.function(name).is_some_and(|own| own.is_defined() || own.ty() != signature)
    {
        return;
    }
    let measure = unit.declare(name, signature);
    // A variable of the program's has that name.
    if measure.name() != name {
        return measure.erase();
    }
    let (builder, to) = (Builder::before(call), arguments[0]);
    let length = builder.call(measure, &arguments[1..]);
    let bytes = builder.binary(Opcode::LLVMAdd, length, unit.i64((!has_limit).into()));
    let copy = unit.declare("llvm.memmove.p0.p0.i64", unit.void().function(&[pointer, pointer, word, flag]));
    builder.call(copy, &[to, arguments[1], bytes, flag.zero()]);
    if has_limit {
        let fill = unit.declare("llvm.memset.p0.i64", unit.void().function(&[pointer, unit.int(8), word, flag]));
        let rest = builder.binary(Opcode::LLVMSub, arguments[2], length);
        builder.call(fill, &[builder.offset(to, length), unit.int(8).zero(), rest, flag.zero()]);
    }
    call.replace_uses_with(to);
    call.erase();
}
