//! Replaces calls to the out-of-line parts of libstdc++'s containers with stand-ins that are part of the module.
//!
//! Code that we did not compile reaches far memory only by page faults, and neither a profile nor runahead can follow it.
//! One such call in a hot loop, such as the step of a `std::map`'s iterator, would cost a round trip in each iteration.
//! The stand-ins are in `library/libstdcxx.rs`.

use crate::frames::plain::is_copy;
use crate::ir::{Function, Unit};
use std::sync::LazyLock;

const PREFIX: &str = "stand_in.";

/// Without what would tie it to Rust's runtime, or change the flags of the module that it joins. It has no landing pads.
static TEXT: LazyLock<String> = LazyLock::new(|| {
    let text = include_str!(concat!(env!("OUT_DIR"), "/libstdcxx.ll"));
    let lines = text.lines().filter(|line| !line.starts_with("!llvm."));
    let text = lines.collect::<Vec<_>>().join("\n");
    text.replace(" personality ptr @rust_eh_personality", "").replace(r#" "probe-stack"="inline-asm""#, "")
});

/// A tree's iterator and its constant iterator share their stand-ins.
fn stand_in_name(symbol: &str) -> String {
    format!("{PREFIX}{}", symbol.replace("crementPKSt", "crementPSt"))
}

/// Whether a stand-in replaces this function, or may call it.
fn involves(symbol: &str) -> bool {
    /// What LLVM makes of the stand-ins' copies, fills and comparisons.
    const LOWERED: &[&str] = &["bcmp", "memcpy", "memmove", "memset"];
    LOWERED.contains(&symbol) || [symbol, &stand_in_name(symbol)].iter().any(|name| TEXT.contains(&format!("@{name}(")))
}

/// Redirects the module's calls. The stand-ins that it does not need are left for the optimiser to remove.
///
/// `--wrap` reaches a stand-in's calls but not the library's, and calls to the library but not those to a stand-in. So there are
/// no stand-ins if the link has `redefined` a function that they involve.
pub fn stand_in(unit: Unit, redefined: &[String]) {
    if redefined.iter().any(|symbol| involves(symbol)) {
        return;
    }
    let has_stand_in = |function: &Function| {
        let name = function.name();
        !function.is_defined() && name.starts_with("_Z") && TEXT.contains(&format!("@{}(", stand_in_name(&name)))
    };
    let calls_of = |function: Function| {
        function.as_value().users().into_iter().filter(move |user| {
            user.callee() == Some(function) && user.block().is_some_and(|block| !is_copy(block.function()))
        })
    };
    // The stand-ins' own calls to the library are not among these.
    let calls: Vec<_> = unit.functions().into_iter().filter(has_stand_in).flat_map(calls_of).collect();
    if calls.is_empty() {
        return;
    }
    unit.link_text(&TEXT);
    for call in calls {
        let callee = call.callee().expect("a direct call");
        let stand_in = unit.function(&stand_in_name(&callee.name())).expect("it has been linked in");
        if stand_in.ty() == callee.ty() {
            call.set_operand(call.operand_count() - 1, stand_in.as_value());
        }
    }
}
