//! Which instructions a twin may contain. It has those of its function, which the program may call only after asking the
//! processor. A twin can guess that answer wrongly, so it calls only twins with its own instruction set or the basic one.

use crate::ir::Function;
use farside_abi::general::BASIC_INSTRUCTION_SET;
use farside_plan::FunctionId;

/// What every x86-64 processor has.
const BASIC_FEATURES: [&str; 7] = ["cmov", "cx8", "fxsr", "mmx", "sse", "sse2", "x87"];

/// A number that is the same for functions that are compiled for the same processor.
pub fn of(function: Function) -> u64 {
    let [processor, features] = ["target-cpu", "target-features"].map(|key| function.string_attribute(key));
    let mut enabled = features.split(',').filter_map(|feature| feature.strip_prefix('+'));
    if matches!(&*processor, "" | "x86-64") && enabled.all(|feature| BASIC_FEATURES.contains(&feature)) {
        return BASIC_INSTRUCTION_SET;
    }
    FunctionId::new(&format!("{processor},{features}")).0
}

pub fn may_call(caller: Function, callee: Function) -> bool {
    [BASIC_INSTRUCTION_SET, of(caller)].contains(&of(callee))
}
