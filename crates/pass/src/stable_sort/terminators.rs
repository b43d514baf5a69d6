//! Ends the C++ library's copy of an element with a zero.
//!
//! While it inserts an element, a sort compares a copy that is on its stack. If the copy's last field is text without a terminator, `strcmp`
//! reads on into whatever an earlier call left there. That is usually a zero in the stock build's small frame. A rewritten frame has other
//! things there, and not the same in each version, so its runs would not even repeat.

use crate::analysis::access::strings_read;
use crate::analysis::address::split_offset;
use crate::analysis::known::Known;
use crate::ir::{Builder, Function, Value};

/// How the symbols of `std`'s free functions start.
const LIBRARY_PREFIX: &str = "_ZSt";

/// Adds a zero to each variable that is read as text in a function of the library.
pub fn terminate_copies(function: Function) {
    if !function.name().starts_with(LIBRARY_PREFIX) {
        return;
    }
    let texts = |call: Value| {
        let is_bounded = Known::imported_by(call) == Some(Known::CompareStringsUpTo) && call.arguments().len() == 3;
        let operands = if is_bounded { &[0, 1] } else { strings_read(call) };
        operands.iter().map(move |&at| split_offset(function.unit(), call.operand(at)).0)
    };
    let read: Vec<_> = function.instructions().into_iter().flat_map(texts).collect();
    for variable in function.entry().instructions().into_iter().filter(|one| read.contains(one)) {
        if let Some(bytes) = variable.variable_bytes() {
            terminate(variable, bytes);
        }
    }
}

fn terminate(variable: Value, bytes: u64) {
    let builder = Builder::before(variable);
    let (unit, byte) = (builder.unit(), builder.unit().int(8));
    let longer = builder.alloca(byte.array(bytes + 1)).aligned(variable.alignment());
    variable.replace_uses_with(longer);
    variable.erase();
    // The variable loses its contents wherever its life starts again.
    let is_start = |user: &Value| user.callee().is_some_and(|callee| callee.name().starts_with("llvm.lifetime.start"));
    let starts: Vec<_> = longer.users().into_iter().filter(is_start).collect();
    for start in if starts.is_empty() { vec![longer] } else { starts } {
        let builder = Builder::after(start);
        builder.store(byte.zero(), builder.offset(longer, unit.i64(bytes)));
    }
}
