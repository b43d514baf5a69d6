//! Keeps a recursion that fits its stack in the stock build within that stack.
//!
//! An inlined callee's variables, and all that rewritten code works on, stay on the stack for all of a call. A recursion
//! multiplies them by its depth, of which a small profiling run says nothing. So a function that may recurse has a limit on its
//! variables, in proportion to those that the stock build gave it. The runtime's larger stacks make room for that much.
//! Where there is no such room, the function runs as a [plain copy](plain). So does [all code](entries) on a stack that the program provides.

pub mod cycles;
mod entries;
pub mod frozen;
mod guards;
pub mod kept_calls;
pub mod plain;

use std::collections::{HashMap, HashSet};

use petgraph::algo::kosaraju_scc;
use petgraph::graph::DiGraph;

use crate::analysis::known::Known;
use crate::ir::{Function, Unit, Value};
use crate::module::Module;

/// The limit is this many times the function's own variables, and [`SPARE_BYTES`].
const GROWTH: u64 = 4;
const SPARE_BYTES: u64 = 256;
/// No function gains a callee's variables if they are larger than this, as they would stay on the stack during its other calls.
pub const MAX_CALLEE_STACK_BYTES: u64 = 2048;

/// LLVM's own inliner keeps to this attribute too.
const LIMIT: &str = "inline-max-stacksize";
const MAY_RECURSE: &str = "farside-may-recurse";
const LINK_INLINES: &str = "farside-link-inlines";
const IN_CYCLE: &str = "farside-in-cycle";
/// Marks a known function that may call this program back, as the program has streams of its own.
const CALLS_BACK: &str = "farside-calls-back";

/// Gives each function that may recurse its limit. Call it before anything is inlined, and before the module is cut.
pub fn limit_frames(module: &Module) {
    for (function, is_in_cycle) in recursive(module.unit()).into_iter().filter(|&(one, _)| !may_recurse(one)) {
        function.set_string_attribute(LIMIT, &(GROWTH * function.stack_bytes() + SPARE_BYTES).to_string());
        function.set_string_attribute(MAY_RECURSE, "true");
        if is_in_cycle {
            function.set_string_attribute(IN_CYCLE, "true");
        }
    }
    let is_unlimited = |&one: &Function| !may_recurse(one) && is_stock_inlined(one) && one.name() != "main";
    for function in module.unit().definitions().into_iter().filter(is_unlimited) {
        function.set_string_attribute(LIMIT, &MAX_CALLEE_STACK_BYTES.to_string());
    }
}

/// The same for code that is only compiled again, and so has no plain copies. Its functions that may recurse, or run on any stack, are
/// [frozen], unless the stock build has yet to inline into them.
fn keep_frames(module: &Module) {
    limit_frames(module);
    let is_kept = |&one: &Function| (may_recurse(one) || entries::may_run_on_any_stack(one)) && is_stock_inlined(one);
    module.unit().definitions().into_iter().filter(is_kept).for_each(frozen::freeze);
}

/// Notes that the stock build inlines into a module's functions when it links them.
pub fn expect_inlining_by_link(module: &Module) {
    module.unit().definitions().into_iter().for_each(|function| function.set_string_attribute(LINK_INLINES, "true"));
}

/// Whether [`limit_frames`] has seen the cycle of calls by which a function may recurse.
pub fn is_in_cycle(function: Function) -> bool {
    !function.string_attribute(IN_CYCLE).is_empty()
}

/// Whether all that the stock build inlines into a function has been inlined. Clang, whose attribute this is, does that before it
/// writes bitcode, and rustc and LTO afterwards.
fn is_stock_inlined(function: Function) -> bool {
    !function.string_attribute("stack-protector-buffer-size").is_empty()
        && function.string_attribute(LINK_INLINES).is_empty()
}

fn stop_inlining(function: Function) {
    let may_stay = |call: &Value| {
        call.is_call()
            && call.call_attribute("alwaysinline").is_none()
            && call.callee().is_none_or(Function::is_defined)
    };
    function.instructions().into_iter().filter(may_stay).for_each(|call| call.add_call_attribute("noinline"));
}

/// Whether [`limit_frames`] found that a function may recurse.
pub fn may_recurse(function: Function) -> bool {
    !function.string_attribute(MAY_RECURSE).is_empty()
}

/// The bytes of variables that may still be added to a function.
pub fn room_bytes(function: Function) -> u64 {
    let limit = function.string_attribute(LIMIT).parse().ok().filter(|_| may_recurse(function));
    limit.map_or(u64::MAX, |limit: u64| limit.saturating_sub(function.stack_bytes()))
}

/// Whether a call has to stay a jump, as a chain of such calls may have any length.
pub fn must_stay_a_jump(call: Value) -> bool {
    call.is_must_tail()
        || call.is_in_tail_position()
            && call.block().is_some_and(|block| may_recurse(block.function()))
            && call.callee().map_or_else(|| may_call_back(call), |callee| may_recurse(callee) || may_call_back(call))
}

/// The functions that are in a cycle of calls, or that reach a call which may lead anywhere; and whether it is the first.
fn recursive(unit: Unit) -> Vec<(Function, bool)> {
    // A type stands between the calls through pointers and the functions that they are likely to reach.
    let mut calls = DiGraph::<Option<Function>, ()>::new();
    let definitions = unit.definitions();
    let nodes: HashMap<_, _> = definitions.iter().map(|&one| (one, calls.add_node(Some(one)))).collect();
    let (mut open, mut types) = (HashSet::new(), HashMap::new());
    for function in definitions {
        let mut by_pointer = |calls: &mut DiGraph<_, _>, ty| *types.entry(ty).or_insert_with(|| calls.add_node(None));
        let node = nodes[&function];
        if function.has_its_address_taken() {
            let pointer = by_pointer(&mut calls, function.ty());
            calls.add_edge(pointer, node, ());
        }
        for call in function.instructions().into_iter().filter(|one| one.is_call()) {
            let callee = match call.callee() {
                Some(callee) => nodes.get(&callee).copied(),
                None if !may_call_back(call) => None,
                // Another module may take its address, as for the table of a class.
                None if call.call_type() == function.ty() && !function.is_local() => Some(node),
                None => Some(by_pointer(&mut calls, call.call_type())),
            };
            callee.into_iter().for_each(|callee| _ = calls.add_edge(node, callee, ()));
            open.extend(may_call_back(call).then_some(node));
        }
    }
    let mut found = Vec::new();
    // Callees come before their callers.
    for group in kosaraju_scc(&calls) {
        let is_open = group.iter().any(|&node| calls.neighbors(node).chain([node]).any(|one| open.contains(&one)));
        let is_cycle = group.len() > 1 || calls.contains_edge(group[0], group[0]);
        if is_open {
            open.extend(&group);
        }
        if is_open || is_cycle {
            found.extend(group.into_iter().filter_map(|node| Some((calls[node]?, is_cycle))));
        }
    }
    found.retain(|(function, _)| function.attribute("norecurse").is_none() && function.name() != "main");
    found
}

/// Whether a call leads to code that this module does not hold, and that may call into it.
fn may_call_back(call: Value) -> bool {
    let is_unseen = |callee: Function| !callee.is_defined() && !callee.is_intrinsic() || callee.is_interposable();
    let is_marked = call.callee().is_some_and(|callee| !callee.string_attribute(CALLS_BACK).is_empty());
    !call.called_value().is_inline_assembly()
        && call.call_attribute("noreturn").is_none()
        && (is_marked || Known::imported_by(call).is_none())
        && call.callee().is_none_or(is_unseen)
}
