//! Plain copies: what a recursion runs where its stack has no room for tuned frames.
//!
//! A function that may recurse, and that tuning changes, ends up as three. Its symbol only chooses, and jumps:
//!
//! ```text
//! f ──► f.tuned    while the stack has as much left as the program asked for in all, or for a thread's first few such frames
//!   └─► f.plain    otherwise: the program's own code, whose frame is like the stock build's
//! ```
//!
//! Every cycle of calls passes through such a choice, whose copy is made [before anything is inlined](copy_early). Any other function
//! that may recurse is copied just before it is rewritten.

use std::collections::{HashMap, HashSet};

use petgraph::graphmap::DiGraphMap;
use petgraph::visit::{DfsEvent, depth_first_search};

use super::frozen::{freeze, is_frozen};
use super::{entries, is_in_cycle, is_stock_inlined, may_recurse, stop_inlining};
use crate::ir::{Block, Builder, Function, Opcode, Predicate, Unit, Value};
use crate::module::Module;
use farside_abi::{FRAME_IS_FREE, FRAME_IS_REFUSED};

/// A function and its copy have the same value for these attributes, whatever they are renamed to.
const HAS_COPY: &str = "farside-has-copy";
const IS_COPY: &str = "farside-is-copy";
/// Marks a coroutine, and so all functions that LLVM makes of it.
const IS_COROUTINE: &str = "farside-is-coroutine";
/// How the names begin of the variables that have the addresses of the early copies and their functions, so that LLVM neither drops
/// them nor changes their signatures.
const PINS: &str = "farside.pins";
/// Without LTO rustc imports no larger function, and nor does ThinLTO.
const STOCK_IMPORT_INSTRUCTIONS: usize = 100;
const UNKNOWN: &str = "farside.unknown";
/// These would find the function that chooses, where that calls.
const ASK_FOR_CALLER: &[&str] = &["llvm.returnaddress", "llvm.addressofreturnaddress"];
/// Under another name, LLVM would turn the body of one of these into a call of itself.
const KNOWN_BY_NAME: &[&str] = &["calloc", "memcpy", "memmove", "memset", "strlen", "wcslen"];

/// Whether a function can have a plain copy.
///
/// A jump that passes a record on has been a source of LLVM's bugs, and a call would leave a frame behind.
pub fn can_have_copy(function: Function) -> bool {
    !function.is_imported() && can_be_copied(function)
}

fn can_be_copied(function: Function) -> bool {
    let asks_for_caller = |callee: Function| ASK_FOR_CALLER.iter().any(|name| callee.name().starts_with(name));
    !function.is_variadic()
        && !function.takes_a_record()
        && can_be_duplicated(function)
        && !callees(function).any(asks_for_caller)
}

/// Whether a function can have a copy that is called directly, or that assembly jumps to.
fn can_be_duplicated(function: Function) -> bool {
    let is_fit = |one: Value| match one.opcode() {
        Some(Opcode::LLVMIndirectBr | Opcode::LLVMCallBr) => false,
        _ => !one.is_call() || one.call_attribute("noduplicate").is_none(),
    };
    !KNOWN_BY_NAME.contains(&&*function.name())
        && function.attribute("naked").is_none()
        && !function.is_coroutine()
        && function.blocks().into_iter().all(|block| block.address().is_none())
        && function.instructions().into_iter().all(is_fit)
}

/// Whether a function may be rewritten. A frame that a recursion multiplies may grow only if there is a plain copy to fall back on.
pub fn may_grow(function: Function) -> bool {
    let is_multiplied = is_in_cycle(function) || may_recurse(function) && function.takes_a_record();
    !is_frozen(function) && (!is_multiplied || function.is_imported() || can_have_copy(function))
}

/// Whether a function has been given a copy.
pub fn has_copy(function: Function) -> bool {
    !function.string_attribute(HAS_COPY).is_empty()
}

/// Whether a function is one.
pub fn is_copy(function: Function) -> bool {
    !function.string_attribute(IS_COPY).is_empty()
}

/// What runs in a function's place on a stack that the program provides, if it is an [entry](entries).
pub fn copy_of_entry(function: Function) -> Option<Function> {
    let name = entries::name_of_copy(function)?;
    function.unit().definitions().into_iter().find(|copy| copy.string_attribute(IS_COPY) == name)
}

/// Has [`add_choices`] choose between a function and this copy of it.
pub fn pair(function: Function, copy: Function) {
    function.set_string_attribute(HAS_COPY, &copy.name());
    copy.set_string_attribute(IS_COPY, &copy.name());
}

/// Copies the [gates] of all cycles and all [entries] as the stock compiler left them, and the local functions that those call.
/// Copies call copies, so the others are inlined as if there were none. Nothing is inlined into a function of a cycle that cannot be copied.
///
/// A function that may run on any stack and cannot be copied is never tuned. A coroutine is [copied later](copy_coroutines).
pub fn copy_early(unit: Unit) {
    for function in unit.definitions() {
        if !entries::may_run_on_any_stack(function) || can_be_duplicated(function) {
            continue;
        }
        if function.is_coroutine() {
            function.set_string_attribute(IS_COROUTINE, "true");
        } else if function.attribute("naked").is_none() {
            keep_plain(function);
        }
    }
    let mut entries = unit.definitions();
    entries.retain(|&function| is_entry(function) && can_be_duplicated(function));
    copy(unit, entries, gates(unit));
    unit.definitions().into_iter().filter(|&one| stays_alone(one) && is_stock_inlined(one)).for_each(stop_inlining);
}

/// Copies the functions into which LLVM has just split the coroutines. Whoever holds a handle may resume one on any stack.
pub fn copy_coroutines(unit: Unit) {
    let mut parts = unit.definitions();
    parts.retain(|&function| is_part_of_coroutine(function) && is_entry(function));
    let (entries, others): (Vec<_>, Vec<_>) = parts.into_iter().partition(|&part| can_be_duplicated(part));
    others.into_iter().for_each(keep_plain);
    copy(unit, entries, Vec::new());
}

fn is_part_of_coroutine(function: Function) -> bool {
    !function.string_attribute(IS_COROUTINE).is_empty()
}

/// Whether a definition has to choose between its tuned body and its copy.
fn is_entry(function: Function) -> bool {
    let has_no_copy_yet = |caller: Function| is_copy(caller) || is_part_of_coroutine(caller);
    entries::can_be_entry(function) && (function.may_escape() || function.callers().any(has_no_copy_yet))
}

fn copy(unit: Unit, entries: Vec<Function>, gates: Vec<Function>) {
    let (mut copies, mut pending) = (HashMap::new(), [&entries[..], &gates].concat());
    let needs_copy =
        |&callee: &Function| callee.is_local() && can_be_duplicated(callee) && entries::name_of_copy(callee).is_none();
    while let Some(function) = pending.pop() {
        copies.entry(function).or_insert_with(|| {
            pending.extend(callees(function).filter(needs_copy));
            pending.extend(inlined_by_link(function));
            function.copy("plain")
        });
    }
    // In the module's order, since LLVM's results depend on the order of each function's uses.
    for &copy in unit.definitions().iter().filter_map(|function| copies.get(function)) {
        for (call, callee) in copy.instructions().into_iter().filter_map(|call| Some((call, call.callee()?))) {
            if let Some(plain) = copies.get(&callee).filter(|_| !callee.is_interposable()) {
                call.set_operand(call.operand_count() - 1, plain.as_value());
            }
        }
        // It may be the copy of a function that has one already.
        copy.remove_string_attribute(HAS_COPY);
        keep_plain(copy);
    }
    if copies.is_empty() {
        return;
    }
    let (mut pins, unknown) = (Vec::new(), unit.add_opaque_variable(UNKNOWN, unit.i32(0)));
    for (function, copy) in gates.into_iter().map(|function| (function, copies[&function])) {
        pair(function, copy);
        pretend_to_call(function, copy, unknown);
        pins.extend([function.as_value(), copy.as_value()]);
    }
    for (entry, copy) in entries.into_iter().map(|entry| (entry, copies[&entry])) {
        entries::pair(entry, copy);
        // What only plain code can call on another stack must keep its copy's signature too.
        pins.extend((!entry.may_escape()).then(|| entry.as_value()));
        pins.push(copy.as_value());
    }
    // LLVM inlines a local function of any size at its only call.
    let shared = unit.definitions().into_iter().filter(|&function| !function.is_local() && !has_copy(function));
    pins.extend(shared.filter_map(|function| Some(copies.get(&function)?.as_value())));
    unit.add_opaque_variable(PINS, unit.pointer().constant_array(&pins));
}

/// Makes a function its own plain copy, so that it is never tuned.
pub fn keep_plain(function: Function) {
    function.set_string_attribute(IS_COPY, &function.name());
    if is_stock_inlined(function) {
        freeze(function);
    }
    for call in function.instructions() {
        if call.callee().is_some_and(|it| it.is_imported() && it.instructions().len() > STOCK_IMPORT_INSTRUCTIONS) {
            call.add_call_attribute("noinline");
        }
    }
}

/// [Keeps plain](keep_plain) a function that was made from part of another. It cannot fall back on that one's copy.
pub fn keep_part_plain(part: Function) {
    part.remove_string_attribute(HAS_COPY);
    entries::unpair(part);
    keep_plain(part);
}

/// Call it once LLVM has inlined what a stock link would.
pub fn freeze_copies(unit: Unit) {
    unit.definitions().into_iter().filter(|&function| is_copy(function)).for_each(freeze);
}

fn callees(function: Function) -> impl Iterator<Item = Function> {
    let mut seen = HashSet::new();
    function.instructions().into_iter().filter_map(Value::callee).filter(move |&callee| seen.insert(callee))
}

/// The small callees that the stock link may yet inline. Their own bodies would bring along whatever tuning inlines into them.
fn inlined_by_link(function: Function) -> impl Iterator<Item = Function> {
    let calls = if is_stock_inlined(function) { Vec::new() } else { function.instructions() };
    let callees =
        calls.into_iter().filter_map(|call| call.callee().filter(|_| call.call_attribute("noinline").is_none()));
    callees.filter(|&callee| {
        callee.is_defined()
            && !callee.is_interposable()
            && callee.instructions().len() <= STOCK_IMPORT_INSTRUCTIONS
            && can_be_copied(callee)
    })
}

fn stays_alone(function: Function) -> bool {
    is_in_cycle(function) && !function.is_imported() && !can_have_copy(function)
}

/// The functions that must choose, so that a recursion reaches the copies and stays among them: those that a copy cannot call directly,
/// and one in each cycle of direct calls.
fn gates(unit: Unit) -> Vec<Function> {
    let functions = unit.definitions();
    let places: HashMap<_, _> = functions.iter().copied().zip(0..).collect();
    let (mut calls, mut chosen) = (DiGraphMap::<usize, ()>::new(), HashSet::new());
    for (place, &function) in functions.iter().enumerate() {
        calls.add_node(place);
        calls.extend(callees(function).filter_map(|callee| Some((place, *places.get(&callee)?))));
        if stays_alone(function) {
            chosen.extend(calls.neighbors(place));
        }
    }
    let entries: Vec<_> = (0..functions.len()).filter(|&place| functions[place].may_escape()).collect();
    chosen.extend(&entries);
    depth_first_search(&calls, entries, |event| {
        if let DfsEvent::BackEdge(_, callee) = event {
            chosen.insert(callee);
        }
    });
    functions
        .into_iter()
        .filter(|&one| chosen.contains(&places[&one]) && is_in_cycle(one) && can_have_copy(one) && !is_copy(one))
        .collect()
}

/// What LLVM concludes about a function must hold for its copy too: say, that an argument is not used. So the function calls
/// its copy on a condition that stays unknown until the canonical form is finished, and then proves false: that the
/// `unknown` variable holds a constant. The inliner expects it to be false, and so weighs the function by its own body.
fn pretend_to_call(function: Function, copy: Function, unknown: Value) {
    let unit = function.unit();
    let rest = function.entry();
    function.separate_variables();
    let jump = function.entry().terminator();
    let (builder, detour) = (Builder::before(jump), function.entry().add_after("plain"));
    let is_constant = unit.declare("llvm.is.constant.i32", unit.int(1).function(&[unit.int(32)]));
    builder.branch(builder.call(is_constant, &[builder.load(unit.int(32), unknown)]), detour, rest);
    jump.erase();
    builder.move_to_end(detour);
    // A call in a function with debug information must have a line.
    let located = function.instructions().into_iter().find(|one| !one.source_frames().is_empty());
    located.into_iter().for_each(|one| builder.locate_at(one));
    builder.return_result(builder.pass_on(copy));
}

/// Lets go of the early copies and their functions. No pass may run before [`add_choices`], unless the copies are not wanted.
pub fn unpin(unit: Unit) {
    unit.symbols().into_iter().filter(|one| one.name().starts_with(PINS)).for_each(|pins| pins.erase_variable());
}

/// Makes each function that has a plain copy choose between that and its own body. Call it after every other change to them.
pub fn add_choices(module: &Module) {
    let functions = module.unit().definitions();
    let copies: HashMap<_, _> = functions.iter().map(|&copy| (copy.string_attribute(IS_COPY), copy)).collect();
    for &function in functions.iter().filter(|&&function| has_copy(function)) {
        add_choice(function, copies[&function.string_attribute(HAS_COPY)]);
    }
    entries::add_choices(&functions, &copies, |caller| !is_copy(caller));
}

fn add_choice(function: Function, plain: Function) {
    let (unit, tuned) = (function.unit(), function.move_body("tuned"));
    function.forget_promises();
    function.remove_attribute("norecurse");
    function.remove_string_attribute("disable-tail-calls");
    let [entry, counted] = ["entry", "counted"].map(|name| function.add_block(name));
    let builder = Builder::at_end(entry);
    let ticket = builder.call(unit.declare("farside_begin_frame", unit.int(64).function(&[])), &[]);
    let jump_if = |answer: usize, callee: Function, otherwise: Block| {
        let jumping = builder.block().add_after("jump");
        builder.branch(builder.compare(Predicate::LLVMIntEQ, ticket, unit.i64(answer as u64)), jumping, otherwise);
        builder.move_to_end(jumping);
        builder.jump_on(callee);
        builder.move_to_end(otherwise);
    };
    jump_if(FRAME_IS_FREE, tuned, entry.add_after("short"));
    jump_if(FRAME_IS_REFUSED, plain, counted);
    let call = builder.pass_on(tuned);
    builder.call(unit.declare("farside_end_frame", unit.void().function(&[unit.int(64)])), &[ticket]);
    builder.return_result(call);
}
