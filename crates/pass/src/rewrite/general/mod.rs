//! The general tier: versions of loops and functions that need no pattern.
//!
//! A function that the plan names gets a speculative [`twin`]. Its governed loops each get a general [`version`], which sends
//! every access through the shared cache and now and then has the runtime run the twin ahead. If such a loop can call the
//! function, all of it gets a general version too, which runs whenever its caller is general code.
//!
//! Code that walks a long linked list keeps to its plan. That is a chain, which only [`list_ranking`] can serve, and a thread
//! cannot leave a general version in the middle of an inner loop.
//!
//! Versions are copied before any nest is rewritten, and nothing jumps to them until afterwards. So they hold the
//! program's own code, and the analyses of planned nests do not see them.

mod bulk;
pub mod comparators;
mod flow;
mod guesses;
mod instruction_set;
mod library;
mod twin;
mod version;

pub use bulk::keep_checks_out_of_line;
pub use version::Versions;

use super::advice::Advice;
use super::version::spill_escaping_values;
use super::{list_ranking, nests, polls};
use crate::analysis::{access::Access, effects::Defines, loops::Loop, loops::Loops};
use crate::frames::plain;
use crate::ir::{Block, Builder, Function, Unit, Value};
use farside_plan::{FunctionId, GeneralPlan, Ordinal, Plan};
use flow::Flow;
use guesses::Guesses;
use std::collections::{BTreeSet, HashMap};

/// The twins of one module.
pub struct Twins<'a> {
    plan: &'a Plan,
    defines: Defines<'a>,
    /// Each function with its twin, in the module's order.
    pairs: Vec<(Function, Function)>,
    of: HashMap<Function, Function>,
}

/// What a call reaches, as far as a twin can follow it.
enum Callee {
    Twin(Function),
    /// It may have a twin, which the runtime finds by its address.
    Elsewhere,
    /// The program does not define it.
    Library,
    Unknown,
}

impl<'a> Twins<'a> {
    /// Declares a twin for each function of the module that the plan names, and that can have one.
    pub fn new(unit: Unit, plan: &'a Plan, defines: Defines<'a>) -> Self {
        let signature = unit.int(1).function(&[unit.pointer(), unit.int(64), unit.int(32)]);
        let is_named = |function: &Function| plan.general.contains_key(&FunctionId::new(&function.name()));
        let declare = |real: Function| {
            let twin = unit.add_function(&format!("{}.twin", real.name()), signature);
            twin.copy_target_from(real);
            twin.add_attribute("nounwind");
            // This keeps the vectorisers out. They find nothing in a twin, but take minutes over its phis.
            twin.add_attribute("noimplicitfloat");
            (real, twin)
        };
        let named = unit.definitions().into_iter().filter(is_named);
        let pairs: Vec<_> =
            named.filter(|&function| flow::can_be_copied(function) && plain::may_grow(function)).map(declare).collect();
        Self { plan, defines, of: pairs.iter().copied().collect(), pairs }
    }

    fn plan_of(&self, function: Function) -> Option<&'a GeneralPlan> {
        self.plan.general.get(&FunctionId::new(&function.name()))
    }

    fn callee(&self, call: Value) -> Callee {
        let Some(callee) = call.callee() else {
            return if call.called_value().ty().is_pointer() && !call.called_value().is_inline_assembly() {
                Callee::Elsewhere
            } else {
                Callee::Unknown
            };
        };
        match self.of.get(&callee) {
            _ if library::allocates(call) => Callee::Library,
            Some(&twin) => Callee::Twin(twin),
            None if callee.is_defined() => Callee::Unknown,
            None if callee.is_intrinsic() || !(self.defines)(&callee.name()) => Callee::Library,
            None if self.plan_of(callee).is_some() => Callee::Elsewhere,
            None => Callee::Unknown,
        }
    }

    fn follows(&self, instruction: Value) -> bool {
        instruction.is_call() && matches!(self.callee(instruction), Callee::Twin(_) | Callee::Elsewhere)
    }

    /// Whether an instruction may wait for far memory, itself or in a callee.
    fn may_miss(&self, instruction: Value) -> bool {
        self.follows(instruction) || Access::of(instruction).iter().any(Access::may_be_far)
    }

    /// The headers of the loops that get a general version. One that lies in a planned nest gives way to that nest.
    /// A planned nest that may miss at random gets one too, however short the profile found it: it has no other way out of a
    /// wrong plan.
    pub fn governed(&self, loops: &Loops, advice: &Advice, nests: &[Block]) -> Vec<Block> {
        let function = loops.cfg.blocks()[0].function();
        let Some(plan) = self.plan_of(function).filter(|_| self.of.contains_key(&function)) else { return Vec::new() };
        let mut governed = Vec::new();
        let may_crawl = |nest: &&Loop| {
            nests::obstacle(loops, nest, advice, self.defines).is_none()
                && loops.all().iter().any(|inner| {
                    nest.contains(inner.header)
                        && inner.children.is_empty()
                        && !polls::only_sweeps(loops, inner, self.defines)
                })
        };
        let planned = nests.iter().filter_map(|&header| loops.headed_by(header)).filter(may_crawl);
        for found in named(loops, advice, &plan.governed_loops).chain(planned) {
            let found = loops.around(found.header).find(|around| nests.contains(&around.header)).unwrap_or(found);
            if nests::unsupported(found).is_none()
                && !list_ranking::is_needed(loops, advice, &found.blocks)
                && !governed.contains(&found.header)
            {
                governed.push(found.header);
            }
        }
        governed
    }

    /// A function's twin, if it has one.
    pub fn twin(&self, function: Function) -> Option<Function> {
        self.of.get(&function).copied()
    }

    /// Builds a function's twin, and copies its general versions. Those of loops are for the `governed` headers.
    pub fn prepare(&self, function: Function, advice: &Advice, governed: &[Block]) -> Versions {
        let (Some(&twin), Some(plan)) = (self.of.get(&function), self.plan_of(function)) else {
            return Versions::default();
        };
        let loops = Loops::new(function);
        governed.iter().filter_map(|&header| loops.headed_by(header)).for_each(spill_escaping_values);
        let is_called = plan.is_called && !list_ranking::is_needed(&loops, advice, loops.cfg.blocks());
        let flow = Flow::new(function, |loops, header| {
            let is_general = is_called || loops.around(header).any(|around| governed.contains(&around.header));
            let may_miss = |found: &Loop| found.instructions().into_iter().any(|one| self.may_miss(one));
            is_general && loops.headed_by(header).is_none_or(may_miss)
        });
        let long_loops = named(&loops, advice, &plan.long_loops).map(|found| found.header).collect();
        let is_general = |&block: &Block| is_called || loops.around(block).any(|one| governed.contains(&one.header));
        let is_bulky = bulk::is_bulky(flow.blocks.iter().copied().filter(is_general), plan.is_hot);
        let guesses = Guesses { loops: &flow.loops, long_loops };
        twin::build(self, function, twin, &flow, &guesses, plan.is_hot && !is_bulky);
        if is_bulky {
            bulk::keep_slots(twin);
        }
        twin.make_internal();
        let is_called = is_called && function.instructions().into_iter().any(|one| self.may_miss(one));
        let mut versions = Versions::new(self, twin, &flow, governed, is_called);
        versions.is_bulky = is_bulky;
        versions
    }

    /// Tells the runtime of the twins that calls through pointers, or from other modules, may need.
    pub fn register(&self, unit: Unit) {
        let is_wanted = |(real, _): &&(Function, Function)| {
            real.may_escape() && self.plan_of(*real).is_some_and(|plan| plan.is_called)
        };
        let row = |&(real, twin): &(Function, Function)| {
            unit.constant_struct(&[real.as_value(), twin.as_value(), unit.i64(instruction_set::of(twin))])
        };
        let rows: Vec<_> = self.pairs.iter().filter(is_wanted).map(row).collect();
        let Some(first) = rows.first() else { return };
        let table = unit.add_constant("farside.twins", first.ty().constant_array(&rows)).aligned(8);
        let [load, unload] = ["farside_register_twins", "farside_forget_twins"].map(|name| {
            let hook = unit.add_function(&format!("{name}.here"), unit.void().function(&[]));
            let builder = Builder::at_end(hook.add_block("entry"));
            let callee = unit.declare(name, unit.void().function(&[unit.pointer(), unit.int(64)]));
            builder.call(callee, &[table, unit.i64(rows.len() as u64)]);
            builder.ret(None);
            hook.make_internal();
            hook
        });
        unit.run_at_load_and_unload(load, unload);
    }
}

fn named<'a>(loops: &'a Loops, advice: &'a Advice, ordinals: &'a BTreeSet<Ordinal>) -> impl Iterator<Item = &'a Loop> {
    loops.all().iter().filter(|found| advice.loop_ordinal(found).is_some_and(|ordinal| ordinals.contains(&ordinal)))
}
