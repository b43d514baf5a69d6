//! One iteration of a loop, as a runahead slice sees it: only the usual paths, and only values that it can compute.
//!
//! Exits, unwinding and rare calls and loops are cut away, so that bounds checks and a table's growth need no
//! code in the slice. A branch on something that the slice cannot know always goes the way that leads to most of what
//! it looks for. All of this is guesswork, and costs at worst a wrong prediction.

mod fixed;
mod reloads;

pub use self::fixed::Cell;
use self::fixed::{Fixed, fresh_fields};
use super::detours::DETOUR_RATIO;
use crate::analysis::access::{Access, is_hash, strings_read};
use crate::analysis::{cfg::Cfg, effects::Effect, induction::are_alike, loops::Loop, loops::Loops};
use crate::effort;
use crate::ir::{Block, Function, Opcode, Predicate, Value};
use crate::rewrite::advice::Advice;
use petgraph::{algo::dominators, graph::DiGraph};
use std::collections::{HashMap, HashSet};

/// What copying and trimming the graph costs, in steps of [`effort`].
const STEPS_PER_BLOCK: usize = 32;
/// A call is rare if it ran in fewer than one in this many iterations.
const RARE: u64 = 32;
/// A comparison of keys that ran in fewer than one in this many lookups may be due only to collisions of hashes.
const FALSE_ALARMS: u64 = 4;

/// The state that a loop gathers one iteration before it uses it.
#[derive(Clone)]
pub struct Lag {
    pub phis: Vec<Value>,
    /// Every path round the loop passes here before it computes any of their next values.
    pub turn: Block,
}

/// The part of a loop that a slice replays.
pub struct Region<'a> {
    pub covered: &'a Loop,
    /// In reverse post-order.
    pub blocks: Vec<Block>,
    /// The edges that are kept. One to the header ends the iteration.
    edges: HashMap<Block, Vec<Block>>,
    /// Phis that are left with one value, and loads whose values are known.
    aliases: HashMap<Value, Value>,
    unknown: HashSet<Value>,
    /// The comparisons that the slice expects to find a difference.
    pub false_alarms: HashSet<Value>,
    /// The nearest block that every path from a block passes; the header stands for the next iteration.
    joins: HashMap<Block, Block>,
    /// The branches that decide whether a block runs.
    deciders: HashMap<Block, Vec<Block>>,
    /// By the load that each comes before.
    swaps: HashMap<Value, Value>,
    pub fixed: Fixed,
    pub lag: Option<Lag>,
}

impl<'a> Region<'a> {
    /// `sought` are the accesses worth predicting, and the slice may not load what `is_barred`. It starts with
    /// these `aliases`.
    pub fn new(
        loops: &Loops,
        covered: &'a Loop,
        advice: &Advice,
        sought: &[Value],
        aliases: HashMap<Value, Value>,
        is_gathered: impl Fn(Value) -> bool,
        is_barred: impl Fn(Value) -> bool,
    ) -> Option<Self> {
        if effort::is_spent() {
            return None;
        }
        let cfg = &loops.cfg;
        let sought: HashSet<_> = sought.iter().filter_map(|access| access.block()).collect();
        let rare_count = advice.runs(covered).iterations.div_ceil(RARE);
        let is_rare_call = |call: Value| {
            call.is_call()
                && !call.callee().is_some_and(Function::is_intrinsic)
                && advice.call_count(call) < rare_count
                // Moving on to a queue's next block frees the last; that is rare, but no detour.
                && !matches!(Effect::of(call, &|_| false), Effect::Accesses | Effect::Allocator { frees: true, fills: false })
        };
        let is_rare_loop = |inner: &Loop| advice.runs(inner).entries < advice.runs(covered).iterations / DETOUR_RATIO;
        let is_rare = |block: Block| {
            block != covered.header && loops.headed_by(block).is_some_and(is_rare_loop)
                || block.instructions().into_iter().any(is_rare_call)
        };
        let comparisons = covered.instructions().into_iter().filter(|&one| is_comparison(one));
        let mut region = Self {
            covered,
            blocks: covered.blocks.clone(),
            edges: HashMap::new(),
            aliases,
            unknown: HashSet::new(),
            false_alarms: comparisons.filter(|&one| is_false_alarm(cfg, covered, advice, one)).collect(),
            joins: HashMap::new(),
            deciders: HashMap::new(),
            swaps: HashMap::new(),
            fixed: Fixed::default(),
            lag: None,
        };
        for &block in &covered.blocks {
            let mut targets = block.successors();
            let mut seen = HashSet::new();
            targets.retain(|&target| covered.contains(target) && target.landing_pad().is_none() && seen.insert(target));
            region.edges.insert(block, targets);
        }
        region.aliases.extend(fresh_fields(cfg, covered));
        region.trim();
        let rare: Vec<_> =
            covered.blocks.iter().copied().filter(|&block| !sought.contains(&block) && is_rare(block)).collect();
        let detours = region.leading_to(&rare);
        for &block in &rare {
            region.try_edges(block, Vec::new(), &sought);
        }
        region.find_aliases();
        region.find_unknowns(cfg, is_barred);
        region.guess_branches(&sought, &detours);
        if effort::is_spent() {
            return None;
        }
        region.find_aliases();
        region.find_control();
        region.fixed = Fixed::find(cfg, &region, is_gathered);
        region.aliases.extend(region.fixed.aliases.drain());
        region.find_aliases();
        region.alias_reloads(loops);
        region.find_swaps();
        (!region.blocks.is_empty()).then_some(region)
    }

    /// The block at which the slice begins an iteration of this loop, or of one inside it.
    pub fn start_of(&self, unit: &Loop) -> Block {
        self.lag.as_ref().filter(|_| unit.id == self.covered.id).map_or(unit.header, |lag| lag.turn)
    }

    /// The instructions of the blocks that are kept.
    pub fn instructions(&self) -> Vec<Value> {
        self.blocks.iter().flat_map(|block| block.instructions()).collect()
    }

    /// Whether an instruction's block is kept.
    pub fn holds(&self, instruction: Value) -> bool {
        instruction.block().is_some_and(|block| self.edges.contains_key(&block))
    }

    /// The kept successors of a kept block.
    pub fn successors(&self, block: Block) -> &[Block] {
        &self.edges[&block]
    }

    /// A phi's kept edges.
    pub fn incoming(&self, phi: Value) -> Vec<(Value, Block)> {
        let block = phi.block().expect("an instruction");
        let is_pinned = |from: &Block| self.edges.get(from).is_some_and(|targets| targets.contains(&block));
        phi.incoming()
            .into_iter()
            .filter(|(_, from)| is_pinned(from))
            .map(|(value, from)| (self.resolve(value), from))
            .collect()
    }

    /// The value that stands for this one on the kept paths.
    pub fn resolve(&self, mut value: Value) -> Value {
        while let Some(&alias) = self.aliases.get(&value) {
            value = alias;
        }
        value
    }

    /// Whether the slice can compute a value.
    pub fn is_known(&self, value: Value) -> bool {
        !self.unknown.contains(&self.resolve(value))
    }

    /// The compare-and-swap of fixed values that comes before a load of the same word. A slice stores nothing, so it must
    /// allow for that: a search that has just claimed a vertex finds it claimed.
    pub fn swap_before(&self, load: Value) -> Option<Value> {
        self.swaps.get(&load).copied()
    }

    fn find_swaps(&mut self) {
        let instructions = self.instructions();
        let is_fixed = |value: Value| !self.covered.defines(value) || self.fixed.contains(value);
        let mut swaps = HashMap::new();
        for (place, &swap) in instructions.iter().enumerate() {
            if swap.opcode() == Some(Opcode::LLVMAtomicCmpXchg)
                && swap.operands()[1..].iter().all(|&operand| is_fixed(self.resolve(operand)))
            {
                let reloads = |load: &&Value| {
                    load.is_load()
                        && !self.fixed.contains(**load)
                        && load.ty() == swap.operand(1).ty()
                        && are_alike(load.operand(0), swap.operand(0))
                };
                swaps.extend(instructions[place..].iter().filter(reloads).map(|&load| (load, swap)));
            }
        }
        self.swaps = swaps;
    }

    /// Where to go on from a block whose branch does not matter.
    pub fn join(&self, block: Block) -> Block {
        self.joins[&block]
    }

    /// The blocks whose branches decide whether this one runs.
    pub fn deciders(&self, block: Block) -> &[Block] {
        self.deciders.get(&block).map_or(&[], Vec::as_slice)
    }

    /// Drops the blocks that are on no path from the header to the next iteration.
    fn trim(&mut self) {
        let header = self.covered.header;
        let mut sources: HashMap<Block, Vec<Block>> = HashMap::new();
        for (&from, targets) in &self.edges {
            targets.iter().for_each(|&to| sources.entry(to).or_default().push(from));
        }
        let (reached, reaching) = (spread(header, &self.edges), spread(header, &sources));
        let is_pinned = |block: &Block| reached.contains(block) && reaching.contains(block);
        self.blocks.retain(is_pinned);
        self.edges.retain(|block, _| is_pinned(block));
        self.edges.values_mut().for_each(|targets| targets.retain(is_pinned));
    }

    /// Gives a block these successors, unless that cuts off the next iteration or one of `needed`.
    fn try_edges(&mut self, block: Block, targets: Vec<Block>, needed: &HashSet<Block>) -> bool {
        if !self.edges.contains_key(&block) {
            return true;
        }
        if effort::is_spent() {
            return false;
        }
        effort::spend(STEPS_PER_BLOCK * self.blocks.len());
        let before = (self.blocks.clone(), self.edges.clone());
        self.edges.insert(block, targets);
        self.trim();
        let is_lost = |block: &Block| before.1.contains_key(block) && !self.edges.contains_key(block);
        let is_harmless = !self.blocks.is_empty() && !needed.iter().any(is_lost);
        if !is_harmless {
            (self.blocks, self.edges) = before;
        }
        is_harmless
    }

    fn find_aliases(&mut self) {
        let inner_blocks = self.blocks.iter().filter(|&&block| block != self.covered.header);
        let mut phis: Vec<_> = inner_blocks.flat_map(|block| block.phis()).collect();
        loop {
            let before = self.aliases.len();
            phis.retain(|phi| !self.aliases.contains_key(phi));
            for &phi in &phis {
                let mut values = self.incoming(phi).into_iter().map(|edge| edge.0).filter(|&value| value != phi);
                if let Some(only) = values.next().filter(|&first| values.all(|value| value == first)) {
                    self.aliases.insert(phi, only);
                }
            }
            if self.aliases.len() == before {
                return;
            }
        }
    }

    fn find_unknowns(&mut self, cfg: &Cfg, is_barred: impl Fn(Value) -> bool) {
        let mut values = self.instructions();
        values.retain(|&value| !value.ty().is_void() && self.resolve(value) == value && !is_comparison(value));
        self.unknown.extend(values.iter().filter(|&&value| !is_replayable(value) || is_barred(value)));
        loop {
            let before = self.unknown.len();
            for &value in &values {
                let is_known = match value.opcode() {
                    // Where only some paths bring a value, the slice takes zero on the others.
                    Some(Opcode::LLVMPHI) => self.incoming(value).into_iter().any(|(incoming, from)| {
                        let block = value.block().expect("an instruction");
                        self.is_known(incoming) && (block == self.covered.header || !cfg.dominates(block, from))
                    }),
                    Some(Opcode::LLVMAtomicRMW) => self.is_known(value.operand(0)),
                    Some(Opcode::LLVMAtomicCmpXchg) => value.operands()[..2].iter().all(|&used| self.is_known(used)),
                    _ => value.operands().into_iter().all(|operand| self.is_known(operand)),
                };
                if !is_known {
                    self.unknown.insert(value);
                }
            }
            if self.unknown.len() == before {
                return;
            }
        }
    }

    /// The kept edges, without those that go round a loop.
    fn forward_edges(&self) -> HashMap<Block, Vec<Block>> {
        let order: HashMap<_, _> = self.blocks.iter().copied().zip(0..).collect();
        let mut forward = self.edges.clone();
        forward.iter_mut().for_each(|(from, targets)| targets.retain(|to| order[to] > order[from]));
        forward
    }

    /// For each block, how many of `goals` it can lead to in this iteration.
    fn leading_to(&self, goals: &[Block]) -> HashMap<Block, usize> {
        let mut sources: HashMap<Block, Vec<Block>> = HashMap::new();
        for (from, targets) in self.forward_edges() {
            targets.into_iter().for_each(|to| sources.entry(to).or_default().push(from));
        }
        let mut counts = HashMap::new();
        for block in goals.iter().flat_map(|&goal| spread(goal, &sources).into_iter().chain([goal])) {
            *counts.entry(block).or_default() += 1;
        }
        counts
    }

    /// Of two ways that find as much, the likelier is the one with fewer `detours` ahead of it.
    fn guess_branches(&mut self, sought: &HashSet<Block>, detours: &HashMap<Block, usize>) {
        let order: HashMap<_, _> = self.blocks.iter().copied().zip(0..).collect();
        for block in self.blocks.clone().into_iter().take_while(|_| !effort::is_spent()) {
            let is_unknown = block.terminator().condition().is_some_and(|condition| !self.is_known(condition));
            let Some(mut targets) = self.edges.get(&block).filter(|targets| is_unknown && targets.len() > 1).cloned()
            else {
                continue;
            };
            let forward = self.forward_edges();
            let finds = |target: &Block| {
                spread(*target, &forward).iter().chain([target]).filter(|b| sought.contains(b)).count()
            };
            targets.sort_by_key(|target| {
                (order[target] <= order[&block], std::cmp::Reverse(finds(target)), detours.get(target))
            });
            targets.into_iter().any(|target| self.try_edges(block, vec![target], &HashSet::new()));
        }
    }

    /// Post-dominators, and from them control dependences (Ferrante, Ottenstein and Warren).
    fn find_control(&mut self) {
        let header = self.covered.header;
        let mut reversed = DiGraph::<Block, ()>::new();
        let next_iteration = reversed.add_node(header);
        let nodes: HashMap<_, _> = self.blocks.iter().map(|&block| (block, reversed.add_node(block))).collect();
        for block in &self.blocks {
            for target in &self.edges[block] {
                reversed.add_edge(if *target == header { next_iteration } else { nodes[target] }, nodes[block], ());
            }
        }
        let tree = dominators::simple_fast(&reversed, next_iteration);
        let join = |block: &Block| tree.immediate_dominator(nodes[block]).map_or(header, |node| reversed[node]);
        self.joins = self.blocks.iter().map(|block| (*block, join(block))).collect();
        for block in &self.blocks {
            for &target in &self.edges[block] {
                let mut decided = target;
                while decided != self.joins[block] && decided != header {
                    self.deciders.entry(decided).or_default().push(*block);
                    decided = self.joins[&decided];
                }
            }
        }
    }
}

/// The blocks that one or more edges lead to from `start`.
fn spread(start: Block, edges: &HashMap<Block, Vec<Block>>) -> HashSet<Block> {
    let mut found = HashSet::new();
    let mut pending = vec![start];
    while let Some(block) = pending.pop() {
        pending.extend(edges.get(&block).into_iter().flatten().filter(|&&next| found.insert(next)));
    }
    found
}

/// Whether a comparison seems to run only when hashes agree by chance: it is rare, and nothing is planned for a match.
fn is_false_alarm(cfg: &Cfg, covered: &Loop, advice: &Advice, comparison: Value) -> bool {
    let count =
        Access::of(comparison).iter().filter_map(|side| advice.planned(side)).map(|planned| planned.count).max();
    let on_match = |test: Value| {
        let branch = test.users().into_iter().find(|user| user.opcode() == Some(Opcode::LLVMBr))?;
        let side = [Predicate::LLVMIntEQ, Predicate::LLVMIntNE].iter().position(|&it| test.predicate() == Some(it))?;
        Some(branch.successors()[side]).filter(|&target| cfg.predecessors(target).len() == 1)
    };
    let is_idle = |first: Block| {
        let after: Vec<_> = covered.blocks.iter().copied().filter(|&block| cfg.dominates(first, block)).collect();
        advice.planned_in(&after).is_empty()
    };
    // A loop that takes only its own share of the rows makes fewer lookups than iterations.
    let leads_there = |&block: &Block| comparison.block().is_some_and(|own| own != block && cfg.dominates(block, own));
    let earlier = advice.planned_in(&covered.blocks.iter().copied().filter(leads_there).collect::<Vec<_>>());
    let probes = earlier.iter().filter(|(_, planned)| planned.pattern.is_random()).map(|(_, planned)| planned.count);
    let lookups = probes.max().unwrap_or(u64::MAX).min(advice.runs(covered).iterations);
    count.is_some_and(|count| count < lookups / FALSE_ALARMS)
        && comparison.users().into_iter().all(|test| on_match(test).is_some_and(is_idle))
}

/// Whether this compares two ranges of memory. A slice expects them to be equal: a hash has usually said so already.
pub fn is_comparison(value: Value) -> bool {
    // Without that, C strings are compared all along a chain, and a slice had better see the whole of it.
    let follows_hash = || {
        let sources = value.block().map(Block::predecessors).unwrap_or_default();
        let test = sources.first().and_then(|source| source.terminator().condition()).filter(|_| sources.len() == 1);
        test.is_some_and(|test| test.opcode() == Some(Opcode::LLVMICmp) && !test.operand(1).is_constant())
    };
    value.is_call() && matches!(&Access::of(value)[..], [left, right] if !left.writes() && !right.writes())
        || strings_read(value).len() == 2 && follows_hash()
}

/// Whether an instruction can be run with any operands, without trapping and without a side effect.
///
/// A division gets a safe divisor. Floating-point arithmetic, and the calls to the maths library that some of it becomes,
/// may raise exceptions and set `errno`: the runtime masks the first while a slice runs, and restores both afterwards.
fn is_replayable(value: Value) -> bool {
    use Opcode::*;
    match value.opcode() {
        Some(LLVMLoad | LLVMAtomicRMW | LLVMAtomicCmpXchg) => {
            !value.is_volatile() && Access::of(value).first().is_some_and(Access::is_narrow)
        }
        Some(LLVMUDiv | LLVMSDiv | LLVMURem | LLVMSRem) => value.ty().int_bits().is_some(),
        Some(LLVMCall) if is_hash(value) => true,
        Some(LLVMCall) => value.callee().is_some_and(|callee| {
            // The processor's own arithmetic is not marked as speculatable, but does not trap.
            let is_total = callee.attribute("speculatable").is_some() || callee.name().starts_with("llvm.x86.");
            callee.is_intrinsic() && callee.attribute("memory") == Some(0) && is_total
        }),
        Some(LLVMInvoke | LLVMAlloca | LLVMVAArg | LLVMLandingPad) | None => false,
        Some(_) => true,
    }
}
