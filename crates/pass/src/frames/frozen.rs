//! Frozen functions, which get the stock compiler's passes and none of ours. Code that is optimised twice can get larger frames.

use std::collections::HashSet;

use super::stop_inlining;
use crate::ir::Function;
use crate::module::{LlvmError, Module};

const FROZEN: &str = "farside-frozen";

/// Has all passes skip a function until it is [thawed](thaw). One that the stock compiler does not optimise stays so for good.
pub fn freeze(function: Function) {
    stop_inlining(function);
    if !is_frozen(function) {
        ["alwaysinline", "inlinehint"].into_iter().for_each(|name| function.remove_attribute(name));
        // LLVM allows neither beside `optnone`.
        let aims: Vec<_> =
            ["minsize", "optsize"].into_iter().filter(|name| function.attribute(name).is_some()).collect();
        aims.iter().for_each(|name| function.remove_attribute(name));
        ["noinline", "optnone"].into_iter().for_each(|name| function.add_attribute(name));
        function.set_string_attribute(FROZEN, &format!("noinline {}", aims.join(" ")));
    }
}

/// Whether passes skip a function. It is then not in canonical form.
pub fn is_frozen(function: Function) -> bool {
    function.attribute("optnone").is_some()
}

/// Runs the stock compiler's remaining `passes`, if any are given, over the frozen functions. Only code generation may follow.
pub fn thaw(module: Module, passes: Option<&str>) -> Result<Module, LlvmError> {
    let mut names = HashSet::new();
    for function in module.unit().functions().into_iter().filter(|one| !one.string_attribute(FROZEN).is_empty()) {
        function.remove_attribute("optnone");
        function.string_attribute(FROZEN).split_whitespace().for_each(|name| function.add_attribute(name));
        names.insert(function.name());
    }
    match passes.filter(|_| !names.is_empty()) {
        Some(passes) => crate::settle::replay(module, passes, |name| names.contains(name)),
        None => Ok(module),
    }
}
