//! Recovers the arithmetic that the first compilation did itself after it had saved its bitcode.
//!
//! Clang saves bitcode before it vectorises and unrolls. Those passes can turn the arguments of an [open call](open_calls) into
//! constants, in some rounds of a loop and not in others. LLVM then *folds* the call, and may get another last bit than the machine would.
//!
//! So clang's remaining passes are run again on the file's own bitcode, twice: as they are, and with folding forbidden. The second result
//! computes what the settled bitcode does. Where a function comes out the same both times, its machine code does so too, and it keeps
//! its bitcode. Any other function takes its body from the first result, which is what its machine code was generated from.
//! Either way, each call that is left was left to run time, and can be settled.

use std::collections::{HashMap, HashSet};

use super::arithmetic::{self, open_calls};
use super::comparisons;
use crate::analysis::loops::Loops;
use crate::ir::{Function, Unit};
use crate::module::{LlvmError, Module};

/// Marks a function that is `optnone` only during a replay.
const SET_ASIDE: &str = "farside-set-aside";

/// In a printed pipeline, the only sign that loops are not unrolled without a pragma.
const DOES_NOT_UNROLL: &str = "loop-vectorize<interleave-forced-only";
/// It drops the bodies of other files' functions, which tuning wants to inline.
const DROP_IMPORTS: &str = "elim-avail-extern,";

/// The text of each function, by its name.
type Bodies = HashMap<String, String>;

/// Whether a module has a call that later passes might fold.
pub fn has_open_calls(module: &Module) -> bool {
    module.unit().definitions().into_iter().any(|function| !function.is_imported() && is_open(function))
}

fn is_open(function: Function) -> bool {
    !open_calls(function).is_empty() || function.instructions().into_iter().any(comparisons::is_open)
}

/// A file's `bitcode`, with all that `passes` fold; or none if they fold nothing that matters. They are clang's remaining passes.
pub fn with_folded_calls(bitcode: &[u8], passes: &str) -> Result<Option<Vec<u8>>, LlvmError> {
    let module = Module::parse(bitcode)?;
    let involved = involved(module.unit());
    let (whole, stock, folded) = compare(module, bitcode, passes, |name| involved.contains(name))?;
    if folded.is_empty() {
        return Ok(None);
    }

    // The file's other loops are tuned best while they are rolled. But what LLVM knows of a callee may matter to its caller.
    let is_folded = |name: &str| folded.contains(name);
    let few = replay(Module::parse(bitcode)?, &passes.replace(DROP_IMPORTS, ""), is_folded)?;
    let (bitcode, few) = (few.to_bitcode(), bodies(few));
    Ok(Some(if folded.iter().all(|name| few.get(name) == stock.get(name)) { bitcode } else { whole }))
}

/// The functions of a module in which the `passes` of a link with LTO fold something.
pub fn folded_by_link(bitcode: &[u8], passes: &str) -> Result<HashSet<String>, LlvmError> {
    let module = Module::parse(bitcode)?;
    if !module.unit().definitions().into_iter().any(is_open) {
        return Ok(HashSet::new());
    }
    let before = module.function_names();
    let (_, _, folded) = compare(module, bitcode, passes, |_| true)?;
    // Those passes add functions too, which only the module's own can call.
    let is_new = folded.iter().any(|name| !before.contains(name));
    Ok(if is_new { before.into_iter().collect() } else { folded })
}

/// The result of `passes` for `module`, which was read from `bitcode`; its bodies; and the names of those that differ without folding.
fn compare(
    module: Module,
    bitcode: &[u8],
    passes: &str,
    is_wanted: impl Fn(&str) -> bool,
) -> Result<(Vec<u8>, Bodies, HashSet<String>), LlvmError> {
    let stock = replay(module, passes, &is_wanted)?;
    let (whole, stock) = (stock.to_bitcode(), bodies(stock));
    let unfolded = Module::parse(bitcode)?;
    comparisons::forbid_folding(unfolded.unit());
    arithmetic::forbid_folding(unfolded.unit());
    let unfolded = bodies(replay(unfolded, passes, is_wanted)?);
    let folded = stock.keys().filter(|&name| stock.get(name) != unfolded.get(name)).cloned().collect();
    Ok((whole, stock, folded))
}

fn may_fold(function: Function) -> bool {
    !function.is_imported() && function.attribute("optnone").is_none() && is_open(function)
}

/// The functions with open calls, and all that they call.
fn involved(unit: Unit) -> HashSet<String> {
    let mut pending: Vec<_> = unit.definitions().into_iter().filter(|&function| may_fold(function)).collect();
    let mut found: HashSet<_> = pending.iter().copied().collect();
    while let Some(caller) = pending.pop() {
        let callees = caller.instructions().into_iter().filter_map(|call| call.callee());
        pending.extend(callees.filter(|&callee| found.insert(callee)));
    }
    found.into_iter().map(Function::name).collect()
}

/// Runs `passes` over the functions for whose names `is_wanted` holds.
pub fn replay(module: Module, passes: &str, is_wanted: impl Fn(&str) -> bool) -> Result<Module, LlvmError> {
    for function in module.unit().definitions().into_iter().filter(|one| one.attribute("optnone").is_none()) {
        if !is_wanted(&function.name()) {
            function.add_attribute("optnone");
            function.set_string_attribute(SET_ASIDE, "true");
        } else if passes.contains(DOES_NOT_UNROLL) {
            let loops = Loops::new(function);
            loops.all().iter().flat_map(|one| &one.latches).for_each(|latch| latch.terminator().forbid_unrolling());
        }
    }
    module.discard_names();
    module.optimise_by(passes)?;
    for function in module.unit().functions().into_iter().filter(|one| !one.string_attribute(SET_ASIDE).is_empty()) {
        function.remove_attribute("optnone");
        function.remove_string_attribute(SET_ASIDE);
    }
    Ok(module)
}

/// The text of each function once it is settled, without what cannot change a result: attributes, metadata and `tail`.
fn bodies(module: Module) -> Bodies {
    module.unit().function(arithmetic::ANCHOR).into_iter().for_each(Function::erase);
    arithmetic::settle(module.unit());
    comparisons::settle(&module);
    module.strip_debug_information();
    let without_numbers = |definition: &str| {
        let words = definition.split("\n}\n").next().unwrap_or_default().split_whitespace();
        words.filter(|word| !word.starts_with(['#', '!']) && *word != "tail").collect::<Vec<_>>().join(" ")
    };
    let names = module.unit().definitions().into_iter().map(Function::name);
    names.zip(module.to_text().split("\ndefine ").skip(1).map(without_numbers)).collect()
}
