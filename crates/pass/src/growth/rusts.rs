//! Inlines the growth of Rust's `Vec` into the loops that push onto a different vector in each iteration.
//!
//! The functions are chosen by their names, but their bodies are the program's own, so this is as sound as any inlining. ThinLTO
//! imports no function that is marked never to be inlined, so they are passed from module to module as text.

use std::collections::HashMap;
use std::sync::Arc;

use crate::analysis::{address::may_be_far, induction::is_invariant, known::Known, loops::Loops};
use crate::frames::frozen::is_frozen;
use crate::ir::{Function, Unit, Value};
use crate::module::{LlvmError, Module};

/// How the symbol of a copy starts. Copies have no debug information, so all that they do is ascribed to the line that pushes.
const PREFIX: &str = "growth.";
const PUSHES: &str = "8grow_one";

/// The last step is one of the shims by which Rust reaches its global allocator.
fn is_growth(symbol: &str) -> bool {
    Known::named(symbol.trim_start_matches(PREFIX)).is_some() && symbol.contains("___rust_")
        || symbol.contains("5alloc7raw_vec")
            && [PUSHES, "14grow_amortized", "11finish_grow"].iter().any(|name| symbol.contains(name))
}

/// The functions by which vectors grow, of those that one module can call in another. Each has the text of a module with its copy.
#[derive(Default)]
pub struct GrowthPaths(HashMap<String, Arc<str>>);

impl FromIterator<Self> for GrowthPaths {
    fn from_iter<I: IntoIterator<Item = Self>>(parts: I) -> Self {
        Self(parts.into_iter().flat_map(|part| part.0).collect())
    }
}

impl GrowthPaths {
    /// Those of one module.
    pub fn of(module: Module) -> Result<Self, LlvmError> {
        let is_offered =
            |one: &Function| is_growth(&one.name()) && !one.is_local() && !one.is_imported() && !one.is_interposable();
        let names: Vec<_> = module.unit().definitions().into_iter().filter(is_offered).map(Function::name).collect();
        if names.is_empty() || !module.unit().assembly().is_empty() {
            return Ok(Self::default());
        }
        module.strip_debug_information();
        for symbol in module.unit().symbols().into_iter().filter(|symbol| symbol.is_emitted() && !symbol.is_local()) {
            match symbol.name() {
                name if name.starts_with("llvm.") => symbol.erase_list(),
                name if names.contains(&name) => symbol.leave_comdat(),
                _ => symbol.replace_with_declaration(),
            }
        }
        module.run_passes("elim-avail-extern,globaldce")?;
        let kept: Vec<_> = module.unit().symbols().into_iter().filter(|symbol| symbol.is_emitted()).collect();
        if !kept.iter().all(|symbol| is_growth(&symbol.name())) {
            return Ok(Self::default());
        }
        kept.iter().for_each(|symbol| symbol.rename(&format!("{PREFIX}{}", symbol.name())));
        let text = module.to_text();
        let text: Arc<str> =
            text.lines().filter(|line| !line.starts_with("!llvm.")).collect::<Vec<_>>().join("\n").into();
        Ok(Self(names.into_iter().map(|name| (name, text.clone())).collect()))
    }

    /// Marks the calls that are to be inlined. Returns whether there are any.
    pub(crate) fn mark_calls(&self, unit: Unit) -> bool {
        let mut pending: Vec<_> =
            unit.definitions().into_iter().filter(|&one| !is_frozen(one)).flat_map(scattered_pushes).collect();
        let mut has_marked = false;
        while let Some(call) = pending.pop() {
            let caller = call.block().expect("an instruction").function();
            let copy = call.callee().and_then(|callee| self.copy_of(callee));
            let Some(copy) = copy.filter(|copy| copy.ty() == call.call_type() && copy.target() == caller.target())
            else {
                continue;
            };
            call.set_operand(call.operand_count() - 1, copy.as_value());
            call.remove_call_attribute("noinline");
            call.add_call_attribute("alwaysinline");
            has_marked = true;
            let is_next = |one: &Value| {
                one.callee().is_some_and(|callee| is_growth(&callee.name()))
                    && one.call_attribute("alwaysinline").is_none()
            };
            pending.extend(copy.instructions().into_iter().filter(is_next));
        }
        has_marked
    }

    fn copy_of(&self, function: Function) -> Option<Function> {
        let (unit, name) = (function.unit(), function.name());
        let copys_name = format!("{PREFIX}{}", name.trim_start_matches(PREFIX));
        match unit.function(&copys_name) {
            Some(copy) => return Some(copy),
            None if function.is_interposable() => return None,
            None if function.is_defined() => function.copy("").rename(&copys_name),
            None => unit.link_text(self.0.get(&name)?),
        }
        unit.function(&copys_name)
    }
}

/// The calls that grow a far vector which is not always the same one.
fn scattered_pushes(function: Function) -> Vec<Value> {
    let pushes = |call: &Value| {
        call.callee().map(Function::name).is_some_and(|name| is_growth(&name) && name.contains(PUSHES))
            && call.arguments().first().is_some_and(|&vector| vector.ty().is_pointer() && may_be_far(vector))
    };
    let mut calls: Vec<_> = function.instructions().into_iter().filter(pushes).collect();
    if !calls.is_empty() {
        let loops = Loops::new(function);
        calls.retain(|call| {
            let around = call.block().and_then(|block| loops.innermost(block));
            around.is_some_and(|around| !is_invariant(around, call.operand(0)))
        });
    }
    calls
}
