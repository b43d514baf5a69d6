//! Calls that the stock build cannot inline, such as those from one of Rust's crates to another.
//!
//! They stay calls in the first link and in [plain copies](super::plain), whose frames would otherwise gain their callees' variables.

use super::plain::is_copy;
use crate::ir::{Function, Unit, Value};
use crate::module::Module;

const KEPT: &str = "farside-kept";

impl Module {
    /// Keeps the calls of each function for which `is_kept` holds, given its symbol and whether it is local.
    pub fn keep_calls(&self, is_kept: impl Fn(&str, bool) -> bool) {
        for callee in self.unit().functions() {
            if callee.is_intrinsic() || !is_kept(&callee.name(), callee.is_local()) {
                continue;
            }
            for call in callee.as_value().users().into_iter().filter(|user| user.callee() == Some(callee)) {
                if ["alwaysinline", "noinline"].iter().all(|name| call.call_attribute(name).is_none()) {
                    call.add_call_attribute("noinline");
                    call.set_call_note(KEPT, "");
                }
            }
        }
    }
}

/// Lets them be inlined everywhere but in copies.
pub fn release(unit: Unit) {
    let is_kept = |one: &Value| one.is_call() && one.call_note(KEPT).is_some();
    let tuned = unit.definitions().into_iter().filter(|&function| !is_copy(function));
    for call in tuned.flat_map(Function::instructions).filter(is_kept) {
        call.remove_call_attribute("noinline");
        call.remove_call_note(KEPT);
    }
}
