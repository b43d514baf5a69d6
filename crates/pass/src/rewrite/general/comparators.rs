//! Fetches ahead for a `qsort` whose comparator looks its keys up, through pointers or indices.
//!
//! The sort is the C library's own, and is given the same comparator. But that reads through sectors, and counts a step in each call.
//! A merge will next compare the elements that follow its two arguments. So when it is due, the comparator has the twin of this loop run:
//!
//! ```c
//! void onward(char *left, char *right) { for (;; left += width, right += width) compare(left, right); }
//! ```
//!
//! The loop itself never runs, and its twin is safe beyond the array's end. If one array holds many groups, that is where the next lie.

use std::borrow::Cow;

use farside_plan::{FunctionId, Pattern, Plan};

use super::Twins;
use super::version::{Launch, count_step};
use crate::analysis::{confinement::is_confined, known::Known};
use crate::ir::{Builder, Function, Opcode, Predicate, Unit, Value};
use crate::rewrite::sections::is_random;

/// glibc sorts wider elements through pointers of its own, so their neighbours are not the next to be compared.
const MAX_WIDTH: u64 = 32;

/// A comparator that is to be fetched for.
pub struct Comparator {
    compare: Function,
    onward: Function,
}

/// Finds the module's comparators whose look-ups the plan expects to miss, and adds what they need to that plan.
pub fn find(unit: Unit, plan: &mut Cow<Plan>) -> Vec<Comparator> {
    let sorts = ["qsort", "qsort_r"].into_iter().filter_map(|name| unit.function(name));
    let mut found = Vec::<Comparator>::new();
    for (compare, width) in sorts.flat_map(|sort| sort.as_value().users()).filter_map(comparator_of) {
        // No profile sees what the C library reads.
        let has_run = plan.functions.contains_key(&FunctionId::new(&compare.name()));
        let picks_texts =
            has_run && reached_by(compare).into_iter().flat_map(Function::instructions).any(reads_linked_text);
        let reached: Vec<_> =
            reached_by(compare).into_iter().map(|function| FunctionId::new(&function.name())).collect();
        let mut accesses = reached.iter().filter_map(|id| plan.functions.get(id)).flat_map(|one| one.accesses.values());
        if found.iter().any(|other| other.compare == compare)
            || !(picks_texts || accesses.any(|access| is_random(access.pattern)))
        {
            continue;
        }
        let (plan, onward) = (plan.to_mut(), add_onward(compare, width));
        for &id in &reached {
            let planned = plan.functions.entry(id).or_default();
            planned.shares = true;
            for access in planned.accesses.values_mut() {
                access.pattern = Pattern::Shared;
                access.source_pattern = access.source_pattern.and(Some(Pattern::Shared));
            }
        }
        for id in reached.into_iter().chain([FunctionId::new(&onward.name())]) {
            plan.general.entry(id).or_default().is_hot = true;
        }
        found.push(Comparator { compare, onward });
    }
    found
}

/// The comparator of a call of `qsort` or `qsort_r`, and the width of its elements, if it reads more than those.
fn comparator_of(call: Value) -> Option<(Function, u64)> {
    let [_, _, width, compare] = *call.is_call().then(|| call.arguments())?.first_chunk()?;
    let width = u64::try_from(width.as_int()?).ok().filter(|&width| width <= MAX_WIDTH)?;
    let compare = compare.as_function().filter(|compare| compare.is_defined() && !compare.is_variadic())?;
    let parameters = compare.parameters();
    let is_typed = parameters.len() >= 2 && parameters.iter().all(|parameter| parameter.ty().is_pointer());
    (is_typed && !is_confined(compare, &parameters[..2])).then_some((compare, width))
}

/// Whether a call has the C library read a string whose address has just been loaded.
fn reads_linked_text(call: Value) -> bool {
    use Known::{CompareStrings, CompareStringsUpTo, ReadStrings};
    let reads_texts = matches!(Known::imported_by(call), Some(CompareStrings | CompareStringsUpTo | ReadStrings));
    let is_linked = |text: Value| text.is_load() || text.is_gep() && text.operand(0).is_load();
    reads_texts && call.arguments().into_iter().take(2).any(is_linked)
}

/// A function, and all of the module's that it may call directly.
fn reached_by(function: Function) -> Vec<Function> {
    let (mut reached, mut pending) = (Vec::new(), vec![function]);
    while let Some(next) = pending.pop() {
        if next.is_defined() && !reached.contains(&next) {
            reached.push(next);
            pending.extend(next.instructions().into_iter().filter_map(Value::callee));
        }
    }
    reached
}

fn add_onward(compare: Function, width: u64) -> Function {
    let unit = compare.unit();
    let types: Vec<_> = compare.parameters().into_iter().map(Value::ty).collect();
    let onward = unit.add_function(&format!("{}.onward", compare.name()), unit.void().function(&types));
    onward.copy_target_from(compare);
    let [entry, each] = ["entry", "each"].map(|name| onward.add_block(name));
    let (builder, mut arguments) = (Builder::at_end(entry), onward.parameters());

    // A sort starts with neighbours. Both cursors would then pass every element, so each takes every other.
    let gap = builder.binary(Opcode::LLVMSub, builder.to_i64(arguments[1]), builder.to_i64(arguments[0]));
    let are_neighbours = builder.compare(Predicate::LLVMIntEQ, gap, unit.i64(width));
    let stride = builder.select(are_neighbours, unit.i64(2 * width), unit.i64(width));
    builder.jump(each);

    builder.move_to_end(each);
    let cursors = [(); 2].map(|()| builder.phi(unit.pointer()));
    for (cursor, argument) in cursors.into_iter().zip(&mut arguments) {
        cursor.add_incoming(std::mem::replace(argument, cursor), entry);
        cursor.add_incoming(builder.offset(cursor, stride), each);
    }
    builder.call(compare, &arguments);
    builder.jump(each);
    onward.make_internal();
    onward
}

impl Comparator {
    /// Has it count its calls, and run ahead. Call it once the module's functions have been rewritten.
    pub fn add_steps(&self, twins: &Twins) {
        let (Some(_), Some(twin)) = (twins.twin(self.compare), twins.twin(self.onward)) else { return };
        let (compare, live) = (self.compare, self.compare.parameters());
        let handed = compare.add_stack_slot(compare.unit().pointer().array(live.len() as u64));
        compare.separate_variables();
        count_step(compare.entry().terminator(), Some(Launch { twin, entry: 0, live, handed }));
        compare.forget_promises();
    }
}
