//! One function's plan, looked up by instruction rather than by ordinal.

use crate::analysis::{access::Access, loops::Loop, loops::Loops, numbering::Numbering};
use crate::ir::{Block, Value};
use farside_plan::{CallPlan, FunctionPlan, LoopPlan, Ordinal, Pattern, SiteId};
use std::collections::{BTreeMap, HashMap, HashSet};

/// What the plan asks for one access.
#[derive(Clone, Copy, Debug)]
pub struct PlannedAccess {
    pub ordinal: Ordinal,
    pub pattern: Pattern,
    /// Equal for accesses that were seen in the same object.
    pub object: u64,
    /// How often it ran.
    pub count: u64,
    pub density: f32,
    /// The size of its site's records, if those are mostly scanned by field; else zero.
    pub scanned_record_bytes: u32,
}

/// The plan for one function.
pub struct Advice {
    planned: HashMap<(Value, usize), PlannedAccess>,
    local: HashSet<Value>,
    calls: HashMap<Value, CallPlan>,
    loops: HashMap<Block, (Ordinal, LoopPlan)>,
}

impl Advice {
    /// Ordinals that name nothing suitable are ignored. `scanned` are the [scanned records](farside_plan::Plan::scanned_records).
    pub fn new(plan: &FunctionPlan, scanned: &BTreeMap<SiteId, u32>, numbering: &Numbering, loops: &Loops) -> Self {
        let mut by_operand = HashMap::new();
        for (&ordinal, planned) in &plan.accesses {
            let accesses = numbering.instruction(ordinal).map(Access::observed).unwrap_or_default();
            for access in accesses.into_iter().filter(Access::may_be_far) {
                let (pattern, object) = if access.instruction.is_call() && access.operand == 1 {
                    (planned.source_pattern, planned.source_group.into())
                } else {
                    (Some(planned.pattern), planned.group.into())
                };
                // A growth log serves both halves of a copy that is not turned into a load and a store.
                let is_logged = planned.pattern == Pattern::Growth && !access.is_narrow();
                let Some(pattern) = pattern.filter(|_| access.writes() || !is_logged) else { continue };
                let (count, density) = (planned.count, planned.density);
                let scanned_record_bytes = scanned.get(&planned.site).copied().unwrap_or(0);
                let found = PlannedAccess { ordinal, pattern, object, count, density, scanned_record_bytes };
                by_operand.insert((access.instruction, access.operand), found);
            }
        }
        let calls =
            plan.calls.iter().filter_map(|(&ordinal, call)| Some((numbering.instruction(ordinal)?, call.clone())));
        let loops = loops.all().iter().map(|found| {
            let ordinal = numbering.loop_ordinal(found);
            (found.header, (ordinal, plan.loops.get(&ordinal).cloned().unwrap_or_default()))
        });
        let local = plan.local_accesses.iter().filter_map(|&ordinal| numbering.instruction(ordinal)).collect();
        Self { planned: by_operand, local, calls: calls.collect(), loops: loops.collect() }
    }

    /// What is asked for an access, if it was seen to touch far memory.
    pub fn planned(&self, access: &Access) -> Option<PlannedAccess> {
        self.planned.get(&(access.instruction, access.operand)).copied()
    }

    /// Whether an access ran often, and never touched far memory.
    pub fn is_local(&self, access: &Access) -> bool {
        self.local.contains(&access.instruction)
    }

    /// The accesses of these blocks for which the plan asks more than a guard, in order.
    pub fn planned_in(&self, blocks: &[Block]) -> Vec<(Access, PlannedAccess)> {
        let accesses = blocks.iter().flat_map(|block| block.instructions()).flat_map(Access::of);
        let planned = accesses.filter_map(|access| Some((access, self.planned(&access)?)));
        planned.filter(|(_, planned)| planned.pattern != Pattern::Guard).collect()
    }

    /// Hands an access's plan to the instruction that replaces it.
    pub fn transfer(&mut self, from: &Access, to: Value) {
        self.withdraw(from).into_iter().for_each(|planned| self.assign(to, planned));
    }

    /// Gives an access another plan.
    pub fn replace(&mut self, access: &Access, planned: PlannedAccess) {
        self.planned.insert((access.instruction, access.operand), planned);
    }

    /// Takes an access's plan away from it.
    pub fn withdraw(&mut self, from: &Access) -> Option<PlannedAccess> {
        self.planned.remove(&(from.instruction, from.operand))
    }

    /// Gives a plan to a load or a store that a rewrite has added.
    pub fn assign(&mut self, to: Value, planned: PlannedAccess) {
        self.planned.insert((to, Access::of(to)[0].operand), planned);
    }

    /// Says how much a loop would have run that a rewrite has made of the instruction `ordinal`.
    pub fn add_loop(&mut self, header: Block, ordinal: Ordinal, runs: LoopPlan) {
        self.loops.insert(header, (ordinal, runs));
    }

    /// As [`Block::split_before`]. If the block heads a loop, that keeps its counts.
    pub fn split_before(&mut self, instruction: Value, name: &str) -> Block {
        let head = Block::split_before(instruction, name);
        if let Some(runs) = instruction.block().and_then(|tail| self.loops.remove(&tail)) {
            self.loops.insert(head, runs);
        }
        head
    }

    /// Says that a rewrite has made a call rare.
    pub fn forget_call(&mut self, call: Value) {
        self.calls.remove(&call);
    }

    /// How often a call ran.
    pub fn call_count(&self, call: Value) -> u64 {
        self.calls.get(&call).map_or(0, |call| call.count)
    }

    /// Whether a call leads to a function that uses sectors.
    pub fn call_shares(&self, call: Value) -> bool {
        self.calls.get(&call).is_some_and(|call| call.shares)
    }

    /// The ordinal that a loop had in the canonical function.
    pub fn loop_ordinal(&self, found: &Loop) -> Option<Ordinal> {
        self.loops.get(&found.header).map(|(ordinal, _)| *ordinal)
    }

    /// How much a loop ran.
    pub fn runs(&self, found: &Loop) -> LoopPlan {
        self.loops.get(&found.header).map(|(_, runs)| runs.clone()).unwrap_or_default()
    }

    /// The iterations of a loop's busiest part, for each time that the loop was entered.
    pub fn work_per_entry(&self, loops: &Loops, found: &Loop) -> u64 {
        let nested = loops.all().iter().filter(|inner| found.contains(inner.header));
        nested.map(|inner| self.runs(inner).iterations).max().unwrap_or(0) / self.runs(found).entries.max(1)
    }
}
