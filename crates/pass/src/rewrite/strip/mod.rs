//! Runs an innermost loop in *strips*: runs of iterations for which its strided accesses are checked all at once.
//!
//! ```text
//! header ── how many iterations stay in their views? ── none ──► one checked iteration ──► header
//!                       └─ some ──► the quick copy ── another check misses ──┘ (in mid-iteration)
//! ```
//!
//! The quick copy calls nothing, so no view changes while it runs. An access whose address moves by an exact
//! stride is inside its view if the strip's first and last are. An array's base that the loop reloads is tested for
//! being the same, and any other access for being in its view. If a test fails, the copy hands the rest of the iteration to the checked loop.
//! Where those tests can keep the stores off the loop's variables, the variables are [loaded once](fixed).

mod fixed;
mod foresight;
mod prefetch;
mod track;

use super::advice::Advice;
use super::checks::Layout;
use super::fast_paths::call;
use super::protocol::Frame;
use super::runahead::Runahead;
use super::version::copy_instructions;
use crate::analysis::effects::{Defines, Effect};
use crate::analysis::{access::Access, induction::Countdown, loops::Loop, loops::Loops};
use crate::ir::{Block, Builder, Opcode, Predicate, Value};
use farside_abi::Kind;
use farside_plan::Pattern;
pub use foresight::prefetch_without_strips;
use std::collections::HashMap;
use track::{LastSeen, Track};

/// A longer loop spends too little of its time on checks to be worth a third version.
const MAX_INSTRUCTIONS: usize = 300;
/// Nor does one with fewer iterations for each entry.
const MIN_TRIPS: u64 = 6;
/// The alias scope of cursors' tables and buffers.
const APPENDS: &str = "farside.appends";

/// The innermost loops of a nest that could run in strips. Ask before the checks are inserted.
pub fn candidates<'a>(loops: &'a Loops, nest: &Loop, advice: &Advice, defines: Defines) -> Vec<&'a Loop> {
    let is_validated = |access: &Access| {
        access.is_atomic_load()
            && advice.planned(access).is_some_and(|planned| matches!(planned.pattern, Pattern::Gather { .. }))
    };
    // The quick copy cannot log a vector's growth.
    let is_logged = |access: &Access| advice.planned(access).is_some_and(|planned| planned.pattern == Pattern::Growth);
    let is_simple = |instruction: Value| match Effect::of(instruction, defines) {
        _ if instruction.is_terminator() => matches!(instruction.opcode(), Some(Opcode::LLVMBr | Opcode::LLVMSwitch)),
        Effect::None | Effect::Local => instruction.opcode() != Some(Opcode::LLVMAlloca),
        Effect::Accesses => Access::of(instruction)
            .iter()
            .all(|access| access.is_narrow() && !is_validated(access) && !is_logged(access)),
        _ => false,
    };
    let suits = |inner: &&Loop| {
        let instructions = inner.instructions();
        inner.latch().is_some_and(|latch| latch.terminator().opcode() == Some(Opcode::LLVMBr))
            && advice.runs(inner).trip_count() >= MIN_TRIPS
            && instructions.len() <= MAX_INSTRUCTIONS
            && instructions.into_iter().all(is_simple)
    };
    // The quick copy has no poll, so nothing may go round within it.
    loops
        .all()
        .iter()
        .filter(|inner| loops.has_no_inner_cycle(inner) && nest.contains(inner.header))
        .filter(suits)
        .collect()
}

/// A nest whose checks have been inserted.
pub struct Checked<'a> {
    pub loops: &'a Loops,
    pub layout: &'a Layout,
    pub advice: &'a Advice,
    pub frame: &'a Frame,
    /// The call of each active check's fast path, with the check's index.
    pub calls: &'a HashMap<Value, usize>,
}

impl Checked<'_> {
    fn kind(&self, check: usize) -> Kind {
        self.layout.sections[self.layout.checks[check].section].kind
    }
}

/// The quick copy of a loop, while it is being built.
struct Quick<'a> {
    nest: &'a Checked<'a>,
    inner: &'a Loop,
    /// The slot of the runahead slice that replays this loop, if one does.
    runahead: Option<usize>,
    /// The calls of the loop's checks, in order, each with its check's index.
    checks: &'a [(Value, usize)],
    /// By check.
    tracks: HashMap<usize, Track>,
    blocks: HashMap<Block, Block>,
    twins: HashMap<Value, Value>,
    /// The loop's loads that the strip makes only once.
    fixed: Vec<Value>,
    /// How many iterations of the strip came before this one.
    done: Value,
}

/// Gives a loop its quick copy, if that would spare it any check. Returns the block that now has the loop's phis.
pub fn add(nest: &Checked, inner: &Loop, slice: Option<&mut Runahead>) -> Block {
    let checks: Vec<_> =
        inner.instructions().into_iter().filter_map(|call| Some((call, *nest.calls.get(&call)?))).collect();
    let motions: Vec<_> = checks.iter().map(|&(call, index)| track::motion(nest, inner, call, index)).collect();
    // A track moves its entry of the section's table on only when the strip ends, so no other append may use that.
    let can_run = |(&(_, index), motion): (&(Value, usize), &Option<_>)| {
        let section = nest.layout.checks[index].section;
        let sharing = checks.iter().filter(|&&(_, other)| nest.layout.checks[other].section == section);
        nest.layout.sections[section].kind != Kind::Combining || motion.is_none() || sharing.count() == 1
    };
    if !motions.iter().flatten().any(|motion| motion.stride != 0) || !checks.iter().zip(&motions).all(can_run) {
        return inner.header;
    }
    let function = inner.header.function();
    let (unit, originals) = (function.unit(), inner.instructions());
    let (first, measuring) = (function.add_block("strip"), function.add_block("strip"));
    let builder = Builder::at_end(measuring);
    builder.locate_at(inner.header.first_insertion_point());
    let mut last_seen = LastSeen::default();
    let tracks = checks.iter().zip(motions).filter_map(|(&(call, index), motion)| {
        Some((index, Track::new(&builder, nest, call, &motion?, &mut last_seen)))
    });
    let tracks: HashMap<_, _> = tracks.collect();
    let blocks: HashMap<_, _> = inner.blocks.iter().map(|&block| (block, function.add_block("quick"))).collect();
    let done = Builder::at_end(blocks[&inner.header]).phi(unit.int(64)).named("done");
    let runahead = slice.as_ref().map(|slice| slice.slot);
    let mut quick = Quick {
        nest,
        inner,
        runahead,
        checks: &checks,
        tracks,
        blocks,
        twins: HashMap::new(),
        fixed: Vec::new(),
        done,
    };
    quick.fixed = fixed::loads(&quick);

    copy_instructions(&inner.blocks, &quick.blocks, &mut quick.twins, Some(inner.header));
    let (margin, prefetches_all) = prefetch::insert(&quick, &builder);

    let mut limits: Vec<_> =
        checks.iter().filter_map(|(_, index)| Some(quick.tracks.get(index)?.iterations(&builder, margin))).collect();
    limits.extend(
        quick.counters(&builder).into_iter().map(|counter| call(&builder, "farside.iterations_left", &[counter])),
    );
    let countdown = Countdown::of(unit, inner);
    limits.extend(countdown.as_ref().map(|countdown| certain_iterations(&builder, countdown)));
    let least = |left, right| call(&builder, "farside.least", &[left, right]);
    let length = limits.into_iter().reduce(least).expect("there is a track").named("length");
    quick.connect(length, countdown.is_some());
    let misses = quick.settle_checks(&builder, &mut last_seen);
    quick.set_appends_apart();
    let entry = function.add_block("strip");
    fixed::hoist(&mut quick, entry);

    // Only now does the checked loop change, so that all of the above could analyse it.
    for (call, index) in &checks {
        last_seen.record(*call, quick.tracks.get(index));
    }
    let head = Block::split_before(inner.header.first_insertion_point(), "head");
    Builder::at_end(head).jump(first);
    quick.require_pinned(&Builder::at_end(first), measuring);
    let any = builder.compare(Predicate::LLVMIntNE, length, unit.i64(0));
    builder.branch(any, entry, inner.header).set_branch_weights(&[200, 1]);
    quick.enter_from(entry, head);
    for &(check, _) in &misses {
        let block = check.block().expect("an instruction");
        Builder::at_end(Block::split_before(check, "checked")).jump(block);
    }
    for &(check, miss) in &misses {
        Builder::at_end(miss).jump(check.block().expect("an instruction"));
    }
    if !misses.is_empty() {
        originals.into_iter().filter(|value| !value.ty().is_void()).for_each(|value| quick.share(value));
    }
    slice.into_iter().for_each(|slice| (slice.header, slice.strips_prefetch) = (head, prefetches_all));
    head
}

/// The number of iterations that are certain to run before the loop's own count ends it.
fn certain_iterations(builder: &Builder, countdown: &Countdown) -> Value {
    let unit = builder.unit();
    let tested = track::evaluate(builder, &countdown.tested);
    let bound = builder.freeze(builder.to_i64(countdown.bound));
    let distance = builder.binary(Opcode::LLVMSub, bound, tested);
    let distance = builder.select(builder.compare(countdown.goes_on_while, tested, bound), distance, unit.i64(0));
    let more = builder.binary(Opcode::LLVMUDiv, distance, unit.i64(countdown.step));
    builder.binary(Opcode::LLVMAdd, more, unit.i64(1))
}

impl Quick<'_> {
    fn twin(&self, value: Value) -> Value {
        self.twins.get(&value).copied().unwrap_or(value)
    }

    /// What the checked loop counts down in each iteration, and a strip only at its end. A loop with checks always
    /// has a [poll](super::polls).
    fn counters(&self, builder: &Builder) -> Vec<Value> {
        let runahead = self.runahead.map(|slot| self.nest.frame.slot(builder, slot));
        runahead.into_iter().chain([self.nest.frame.countdown]).collect()
    }

    /// Points the copy's branches at its own blocks, and makes it go round only while the strip lasts. If the
    /// strip is `counted`, it ends no later than the loop would, so the loop's own test waits until then.
    fn connect(&self, length: Value, counted: bool) {
        let (header, latch) = (self.inner.header, self.inner.latch().expect("a candidate has one latch"));
        let stepping = header.function().add_block("step");
        for &block in &self.inner.blocks {
            let branch = self.twins[&block.terminator()];
            for (index, target) in block.successors().into_iter().enumerate() {
                let target = match self.blocks.get(&target) {
                    Some(_) if target == header && !counted => stepping,
                    Some(&own) if target != header => own,
                    _ => self.leave(block, target),
                };
                branch.set_successor(index, target);
            }
        }
        let over = if counted {
            Builder::at_end(Block::split_before(self.twins[&latch.terminator()], "quick")).jump(stepping);
            self.blocks[&latch]
        } else {
            self.leave(latch, header)
        };
        let builder = Builder::at_end(stepping);
        let done = builder.binary(Opcode::LLVMAdd, self.done, builder.unit().i64(1));
        let start = self.done.block().expect("an instruction");
        builder.branch(builder.compare(Predicate::LLVMIntNE, done, length), start, over);
        self.done.add_incoming(done, stepping);
        for phi in header.phis() {
            self.twins[&phi].add_incoming(self.twin(phi.incoming_from(latch).expect("the latch leads here")), stepping);
        }
    }

    /// Starts the copy in the state that the checked loop has at `head`.
    fn enter_from(&self, entry: Block, head: Block) {
        Builder::at_end(entry).jump(self.done.block().expect("an instruction"));
        self.done.add_incoming(self.done.ty().zero(), entry);
        head.phis().into_iter().for_each(|phi| self.twins[&phi].add_incoming(phi, entry));
    }

    /// A block that ends the strip just before the checked loop's instruction `at`. The header has counted one
    /// iteration against its counters already.
    fn end(&self, at: Value) -> Builder {
        let builder = Builder::at_end(self.inner.header.function().add_block("end"));
        for counter in self.counters(&builder) {
            call(&builder, "farside.count_iterations", &[counter, self.done]);
        }
        let last = at.block().expect("an instruction");
        for (fast_path, track) in self.checks.iter().filter_map(|(call, index)| Some((*call, self.tracks.get(index)?)))
        {
            track.finish(&builder, || {
                let block = fast_path.block().expect("an instruction");
                let comes_first =
                    || last.instructions().into_iter().take_while(|&one| one != at).any(|one| one == fast_path);
                let has_run = if block == last { comes_first() } else { self.nest.loops.cfg.dominates(block, last) };
                builder.binary(Opcode::LLVMAdd, self.done, builder.unit().i64(has_run.into()))
            });
        }
        builder
    }

    /// A block that ends the strip, and takes an edge of the checked loop to an exit or to its header.
    fn leave(&self, from: Block, to: Block) -> Block {
        let builder = self.end(from.terminator());
        builder.jump(to);
        for phi in to.phis() {
            phi.add_incoming(self.twin(phi.incoming_from(from).expect("the edge exists")), builder.block());
        }
        builder.block()
    }

    /// Replaces each check of the copy by its track, or by a test. Returns the checks that are tested, each with the
    /// unfinished block that its test leads to on a miss.
    fn settle_checks(&mut self, start: &Builder, last_seen: &mut LastSeen) -> Vec<(Value, Block)> {
        let mut misses = Vec::new();
        for &(original, index) in self.checks {
            let twin = self.twins[&original];
            let pointer = if let Some(track) = self.tracks.get(&index) {
                let builder = Builder::before(twin);
                let same = |&(part, seen): &(Value, Value)| {
                    builder.compare(Predicate::LLVMIntEQ, builder.freeze(self.twin(part)), seen)
                };
                let all_same =
                    track.steady.iter().map(same).reduce(|left, right| builder.binary(Opcode::LLVMAnd, left, right));
                misses.extend(all_same.map(|test| (original, self.leave_unless(test, original))));
                track.access(&Builder::before(twin), self.done)
            } else {
                let (kind, slot) = (self.kind(index), track::copy_view(start, self.nest.frame.slot(start, index)));
                if fixed::stores_in_view(self, original, index) {
                    fixed::cut_out(self, start, (original, index), slot, last_seen);
                }
                let hits = track::hits(&Builder::before(twin), kind, slot, twin);
                misses.push((original, self.leave_unless(hits, original)));
                // A field is found as usual; after the test, the optimiser sees that it cannot miss.
                if kind == Kind::Fields {
                    continue;
                }
                track::after_hit(&Builder::before(twin), kind, slot, twin)
            };
            if !twin.ty().is_void() {
                twin.replace_uses_with(pointer);
                self.twins.insert(original, pointer);
            }
            twin.erase();
        }
        misses
    }

    /// Tells the optimiser that appends to many cursors change nothing that the copy's other accesses touch, for here they go
    /// only to buffers. It then keeps in registers what the program's own loop must load again after each.
    fn set_appends_apart(&self) {
        let is_append = |index: usize| matches!(self.kind(index), Kind::Combining | Kind::Partition);
        let checks = self.checks.iter().filter(|(_, index)| is_append(*index) && !self.tracks.contains_key(index));
        let appends: Vec<_> = checks
            .flat_map(|&(call, index)| {
                self.nest.layout.checks[index].parts.iter().map(|part| part.0.instruction).chain([call])
            })
            .collect();
        // A copy from memory also reads, and a track may append to the same buffers.
        let is_tracked = |(_, index): &(Value, usize)| is_append(*index) && self.tracks.contains_key(index);
        let is_copy = |one: &Value| one.is_call() && !self.nest.calls.contains_key(one);
        if appends.is_empty() || appends.iter().any(is_copy) || self.checks.iter().any(is_tracked) {
            return;
        }
        appends.iter().for_each(|append| self.twins[append].add_scope("alias.scope", APPENDS));
        let others = self.inner.instructions().into_iter().filter(|one| one.is_load() || one.is_store());
        others.filter(|one| !appends.contains(one)).for_each(|other| self.twins[&other].add_scope("noalias", APPENDS));
    }

    /// Makes the copy go on to the twin of a check only if `test` holds. Returns the unfinished block that it goes to
    /// otherwise.
    fn leave_unless(&self, test: Value, check: Value) -> Block {
        let twin = self.twins[&check];
        let (rest, miss) = (twin.block().expect("an instruction"), self.end(check).block());
        let builder = Builder::at_end(Block::split_before(twin, "quick"));
        builder.locate_at(twin);
        builder.branch(test, rest, miss).set_branch_weights(&[2000, 1]);
        miss
    }

    fn kind(&self, check: usize) -> Kind {
        self.nest.kind(check)
    }

    /// The copy serves gathers only in place, so it is no use while their objects are not pinned. It
    /// serves appends to many cursors only in buffers.
    fn require_pinned(&self, builder: &Builder, then: Block) {
        let requirement = |&(_, index): &(Value, usize)| {
            let name = match self.kind(index) {
                Kind::Gather => "farside.is_open",
                Kind::Combining | Kind::Partition if !self.tracks.contains_key(&index) => "farside.is_closed",
                _ => return None,
            };
            Some(call(builder, name, &[self.nest.frame.slot(builder, index)]))
        };
        match self
            .checks
            .iter()
            .filter_map(requirement)
            .reduce(|left, right| builder.binary(Opcode::LLVMAnd, left, right))
        {
            Some(all_open) => builder.branch(all_open, then, self.inner.header),
            None => builder.jump(then),
        };
    }

    /// Lets the checked loop use a value from whichever version computed it last, by way of a stack slot.
    fn share(&self, value: Value) {
        let slot = self.inner.header.function().add_stack_slot(value.ty());
        value.load_in_uses(|_| true, || slot);
        Builder::after(value).store(value, slot);
        Builder::after(self.twins[&value]).store(self.twins[&value], slot);
    }
}
