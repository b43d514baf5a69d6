//! Writes a runahead slice's function.
//!
//! A *unit* is a loop that can go on without gathered values: the covered loop, and some of its inner ones. When a
//! value has not arrived, the slice [suspends](super::contexts) the iteration of the innermost unit around it, and starts
//! that iteration again in a *skip* copy, which computes only the loop's next state.
//!
//! The function has a *pass* for the first round, which runs the covered loop, and one for each unit, in which later
//! rounds finish that unit's suspended iterations. A pass is a copy of its loop's body, and the skip copies within it.

use super::Runahead;
use super::contexts::Contexts;
use super::gathered::{is_gathered, reads, waits};
use super::region::{Cell, Region};
use super::slice::Slice;
use super::spec::SliceSpec;
use super::variables::Variables;
use crate::analysis::{access::Access, loops::Loop, loops::Loops};
use crate::ir::{Block, Builder, Function, Opcode, Value};
use crate::rewrite::checks::Layout;
use crate::rewrite::fast_paths::{call, slot};
use farside_abi::Kind;
use farside_plan::scales::LONG_ITERATIONS;
use std::collections::HashMap;

/// A loop that runs long tells the runtime, which may then let the loop's own slice take over from the outer one. A walk
/// along a list or a detour does so after only this many iterations, because it misses at every step.
const SKIPPED_LOOP_ITERATIONS: u64 = 4;

/// One copy of a loop's body.
struct Copy<'a> {
    slice: &'a Slice<'a>,
    scope: &'a Loop,
    blocks: HashMap<Block, Block>,
    /// A skip copy's cells, each with the slot in which it is saved at the start of each iteration.
    saved: Vec<(Cell, Value)>,
}

struct Pass<'a> {
    main: Copy<'a>,
    /// Outer loops come first.
    skips: Vec<Copy<'a>>,
    /// Where the end of an iteration of the main copy leads.
    end: Block,
    resumes: bool,
}

struct Emitter<'a> {
    loops: &'a Loops,
    spec: &'a SliceSpec<'a>,
    region: &'a Region<'a>,
    layout: &'a Layout,
    /// What each unit does in an iteration that is suspended. Outer loops come first.
    units: &'a [Slice<'a>],
    function: Function,
    own_slot: Value,
    stop: Block,
    variables: Variables<'a>,
    contexts: Contexts,
}

/// Writes the slice that `spec` describes. Its state is in the frame's slot number `slot_index`.
pub fn runahead(loops: &Loops, spec: &SliceSpec, layout: &Layout, slot_index: usize) -> Runahead {
    let region = &spec.region;
    let owner = region.covered.header.function();
    let unit = owner.unit();
    let function = unit.add_function(&format!("{}.runahead", owner.name()), unit.void().function(&[unit.pointer(); 2]));
    function.make_internal();
    function.add_attribute("nounwind");
    function.copy_target_from(owner);
    let [entry, start, stop] = ["entry", "start", "stop"].map(|name| function.add_block(name));
    let prologue = Builder::before(Builder::at_end(entry).jump(start));
    let own_slot = slot(&prologue, function.parameters()[0].named("frame"), slot_index).named("runahead");
    let main = spec.slice();
    let units = units(loops, spec, layout, &main);
    let (variables, contexts) = (Variables::new(region, layout, prologue), Contexts::new(function, own_slot, stop));
    let mut emitter =
        Emitter { loops, spec, region, layout, units: &units, function, own_slot, stop, variables, contexts };

    let builder = Builder::at_end(start);
    let first = call(&builder, "farside.runahead.first", &[own_slot]);
    emitter.variables.begin_iteration(&builder, first);
    emitter.variables.compute_fixed(&builder, &main, stop);
    let once = function.blocks();
    let (beginning, resumes_at_limit) = emitter.first_pass(&main, first);
    let resumed = units.iter().filter(|unit| emitter.contexts.has_unit(unit.scope));
    resumed.collect::<Vec<_>>().into_iter().for_each(|unit| emitter.later_pass(&main, unit.scope));

    let Emitter { variables, contexts, .. } = emitter;
    let fans_out = units[1..].iter().any(|inner| contexts.has_unit(inner.scope));
    let context_bytes = contexts.finish(&builder, beginning, &variables.varying(&once));
    let builder = Builder::at_end(stop);
    call(&builder, "farside.runahead.return", &[own_slot, variables.order(&builder)]);
    builder.ret(None);
    let (header, Variables { arguments, argument_bytes, .. }) = (region.start_of(region.covered), variables);
    let patience = if spec.is_skipped_by_outer { SKIPPED_LOOP_ITERATIONS } else { LONG_ITERATIONS };
    let takes_over_from =
        spec.takes_over_from.zip(region.covered.preheader).map(|(outer, preheader)| (outer, preheader, patience));
    let is_skipped_by_outer = spec.is_skipped_by_outer;
    Runahead {
        function,
        header,
        slot: slot_index,
        arguments,
        argument_bytes,
        context_bytes,
        resumes_at_limit,
        fans_out,
        takes_over_from,
        is_skipped_by_outer,
        strips_prefetch: false,
    }
}

/// The covered loop, and those inner ones that have gathered loads but can go on without them.
fn units<'a>(loops: &'a Loops, spec: &'a SliceSpec, layout: &Layout, main: &Slice<'a>) -> Vec<Slice<'a>> {
    let region = &spec.region;
    let mut loads = region.instructions();
    loads.retain(|&load| main.contains(load) && is_gathered(layout, load));
    let waiting_lists = spec.lists.iter().filter(|list| list.may_wait(layout, main));
    loads.extend(waiting_lists.map(|list| list.preheader.terminator()));
    let mut outermost = main.carried_by(region.covered);
    spec.demand_ends(&mut outermost);
    let inner = loops.all().iter().filter(|inner| {
        inner.id != region.covered.id
            && region.blocks.contains(&inner.header)
            && loads.iter().any(|&load| inner.defines(load))
    });
    let inner = inner.map(|inner| main.carried_by(inner)).filter(|state| !waits(layout, state));
    std::iter::once(outermost).chain(inner).collect()
}

impl<'a> Emitter<'a> {
    /// Returns its first block, and whether a later call can go on from where it has paused.
    fn first_pass(&mut self, main: &'a Slice<'a>, first: Value) -> (Block, bool) {
        let [beginning, next, begin, pause] = ["first", "next", "begin", "pause"].map(|it| self.function.add_block(it));
        let pass = self.add_pass(main, self.region.covered, next, false);
        let count = self.function.add_stack_slot(first.ty());
        let builder = Builder::at_end(beginning);
        builder.store(first, count);
        builder.jump(next);

        builder.move_to_end(next);
        let number = builder.load(first.ty(), count);
        builder.branch(call(&builder, "farside.runahead.may_begin", &[self.own_slot, number]), begin, pause);
        builder.move_to_end(begin);
        builder.store(builder.binary(Opcode::LLVMAdd, number, first.ty().constant(1)), count);
        self.emit_pass(&pass);
        self.variables.begin_iteration(&builder, number);
        builder.jump(pass.main.blocks[&self.region.start_of(self.region.covered)]);

        builder.move_to_end(pause);
        self.variables.leave_state(&builder);
        call(&builder, "farside.runahead.pause", &[self.own_slot]);
        builder.jump(self.stop);
        // Cells would be read afresh, as the real loop has them.
        (beginning, self.cells_stored_by(main).is_empty())
    }

    fn later_pass(&mut self, main: &'a Slice<'a>, unit: &'a Loop) {
        let end = self.contexts.dispatcher();
        let pass = self.add_pass(main, unit, end, true);
        self.emit_pass(&pass);
    }

    fn add_pass(&self, main: &'a Slice<'a>, scope: &'a Loop, end: Block, resumes: bool) -> Pass<'a> {
        let is_skipped = |unit: &&Slice| scope.contains(unit.scope.header) && !(resumes && unit.scope.id == scope.id);
        let skip = |unit: &'a Slice<'a>| {
            let saved = self.cells_stored_by(unit).into_iter();
            let saved = saved.map(|cell| (cell, self.function.add_stack_slot(cell.ty))).collect();
            Copy { saved, ..self.add_copy(unit, unit.scope, "skip") }
        };
        let main = self.add_copy(main, scope, if resumes { "rest" } else { "run" });
        Pass { main, skips: self.units.iter().filter(is_skipped).map(skip).collect(), end, resumes }
    }

    fn add_copy(&self, slice: &'a Slice<'a>, scope: &'a Loop, name: &str) -> Copy<'a> {
        let blocks = self.region.blocks.iter().filter(|&&block| scope.contains(block));
        let blocks = blocks.map(|&block| (block, self.function.add_block(name))).collect();
        Copy { slice, scope, blocks, saved: Vec::new() }
    }

    fn cells_stored_by(&self, slice: &Slice) -> Vec<Cell> {
        let stores = self.region.instructions().into_iter().filter(|&store| store.is_store() && slice.contains(store));
        stores.filter_map(|store| self.region.fixed.cell(store)).collect()
    }

    fn emit_pass(&mut self, pass: &Pass<'a>) {
        for copy in std::iter::once(&pass.main).chain(&pass.skips) {
            for &block in self.region.blocks.iter().filter(|&&block| copy.scope.contains(block)) {
                self.emit_block(block, copy, pass);
            }
        }
    }

    fn emit_block(&mut self, block: Block, copy: &Copy, pass: &Pass<'a>) {
        let is_main = std::ptr::eq(copy, &pass.main);
        let builder = Builder::at_end(copy.blocks[&block]);
        for skip in pass.skips.iter().filter(|skip| is_main && self.region.start_of(skip.scope) == block) {
            for &(cell, saved) in &skip.saved {
                builder.store(builder.load(cell.ty, self.variables.cell(cell)), saved);
            }
        }
        let mut wanted = Vec::new();
        for instruction in block.instructions().into_iter().filter(|one| !one.is_phi()) {
            // A ranked list is followed in order, and only the first round goes on to the next node.
            let is_past = pass.resumes && self.layout.ranked_list_of(instruction).is_some();
            let is_left_out = is_past || instruction.is_terminator() || self.region.fixed.contains(instruction);
            if copy.slice.contains(instruction) && !is_left_out {
                let may_wait = is_main && is_gathered(self.layout, instruction);
                let missing = may_wait.then(|| self.suspension(&builder, instruction, pass)).flatten();
                self.variables.replay(&builder, instruction, missing.unwrap_or(self.stop));
            }
            for target in self.spec.targets.iter().filter(|target| is_main && target.instruction == instruction) {
                if !self.is_asked_for(target, copy.slice, &mut wanted) {
                    self.variables.want(&builder, target);
                }
            }
            for whole in self.spec.blocks.iter().filter(|whole| is_main && whole.pointer == instruction) {
                self.variables.want_block(&builder, whole);
            }
            for origin in self.spec.origins.iter().filter(|origin| is_main && origin.target.instruction == instruction)
            {
                self.variables.note_origin(&builder, origin);
            }
            for forecast in self.spec.forecasts.iter().filter(|forecast| is_main && forecast.store == instruction) {
                self.variables.forecast(&builder, forecast);
            }
        }
        if is_main {
            self.want_lists(&builder, block, pass);
        }
        let terminator = block.terminator();
        if !pass.resumes && self.spec.ends.contains(&terminator) {
            self.note_end(&builder, terminator);
        }
        let kept = self.region.successors(block);
        if copy.slice.contains(terminator) && kept.len() > 1 {
            let condition = builder.freeze(self.variables.read(&builder, terminator.operand(0)));
            let edges: Vec<_> = kept.iter().map(|&target| self.edge(block, target, copy, pass)).collect();
            let branch = builder.copy_bare(terminator);
            branch.set_operand(0, condition);
            for (position, target) in terminator.successors().into_iter().enumerate() {
                branch.set_successor(position, edges[kept.iter().position(|&one| one == target).unwrap_or(0)]);
            }
        } else {
            builder.jump(self.edge(block, self.region.join(block), copy, pass));
        }
    }

    /// Asks for the lists that the loop after `preheader` scans. If the slice needs their values, it waits for them.
    fn want_lists(&mut self, builder: &Builder, preheader: Block, pass: &Pass) {
        let lists: Vec<_> = self.spec.lists.iter().filter(|list| list.preheader == preheader).collect();
        let may_wait = lists.iter().any(|list| list.may_wait(self.layout, pass.main.slice));
        let missing = may_wait.then(|| self.suspension(builder, preheader.terminator(), pass)).flatten();
        let missing = missing.unwrap_or(self.stop);
        let wanted: Vec<_> = lists.iter().map(|list| self.variables.want_list(builder, list, missing)).collect();
        for (_, is_there) in lists.iter().zip(wanted).filter(|(list, _)| list.is_read_by(pass.main.slice)) {
            let arrived = builder.block().add_after("arrived");
            builder.branch(is_there, arrived, missing);
            builder.move_to_end(arrived);
        }
    }

    /// Whether the record of a target is already asked for, by a load of the slice or by an earlier target.
    fn is_asked_for(&self, target: &Access, main: &Slice, wanted: &mut Vec<usize>) -> bool {
        let (check, _) = self.layout.place(target).expect("a target has a check");
        let section = &self.layout.sections[self.layout.checks[check].section];
        let block = target.instruction.block().expect("an instruction");
        let own = section.members.iter().find(|member| member.access == *target).expect("a target is a member");
        let is_one_line = section.kind == Kind::Gather && !section.aligned;
        let asks = |load: Value| main.contains(load) && self.layout.ranked_list_of(load).is_none();
        let mut earlier = section.members.iter().filter(|other| {
            let at = other.access.instruction.block().expect("an instruction");
            let is_first =
                if at == block { asks(other.access.instruction) } else { self.loops.cfg.dominates(at, block) };
            is_first && self.spec.targets.contains(&other.access)
        });
        let is_covered = earlier.any(|other| is_one_line || other.form == own.form && !target.instruction.is_call());
        let is_repeat = wanted.contains(&check);
        wanted.push(check);
        is_covered || is_repeat || asks(target.instruction) && reads(target.instruction)
    }

    fn note_end(&mut self, builder: &Builder, branch: Value) {
        let condition = builder.freeze(self.variables.read(builder, branch.operand(0)));
        let [ending, after] = ["end", "on"].map(|name| self.function.add_block(name));
        if self.region.covered.contains(branch.successors()[0]) {
            builder.branch(condition, after, ending).set_branch_weights(&[2000, 1]);
        } else {
            builder.branch(condition, ending, after).set_branch_weights(&[1, 2000]);
        }
        builder.move_to_end(ending);
        call(builder, "farside.runahead.end", &[self.own_slot, self.variables.order(builder)]);
        builder.jump(after);
        builder.move_to_end(after);
    }

    /// A block that sets the phis of `to` and goes there, in whichever copy it belongs to.
    fn edge(&mut self, from: Block, to: Block, copy: &Copy, pass: &Pass) -> Block {
        let stays_in = |copy: &Copy| copy.scope.contains(to) && to != self.region.start_of(copy.scope);
        let start = self.region.start_of(self.region.covered);
        if pass.resumes && !stays_in(&pass.main) {
            return pass.end;
        }
        let copy = if stays_in(copy) { copy } else { &pass.main };
        let edge = self.function.add_block("edge");
        let builder = Builder::at_end(edge);
        let phis = to.phis().into_iter().filter(|&phi| copy.slice.contains(phi));
        let moves: Vec<_> =
            phis.filter_map(|phi| Some((phi, self.variables.read(&builder, phi.incoming_from(from)?)))).collect();
        moves.into_iter().for_each(|(phi, value)| self.variables.write(&builder, phi, value));
        if to == start {
            builder.jump(pass.end);
        } else if self.loops.cfg.position(to) <= self.loops.cfg.position(from) {
            builder.branch(call(&builder, "farside.runahead.fuel", &[self.own_slot]), copy.blocks[&to], self.stop);
        } else {
            builder.jump(copy.blocks[&to]);
        }
        edge
    }

    /// A block for when the gathered `load`, which `builder` is about to make, has nothing to give. `None` if no unit
    /// can do without it.
    fn suspension(&mut self, builder: &Builder, load: Value, pass: &Pass) -> Option<Block> {
        let unit = self.units.iter().rev().find(|unit| unit.scope.defines(load) && !unit.contains(load))?.scope;
        let going_on = match pass.skips.iter().find(|skip| skip.scope.id == unit.id) {
            // Past the header, an iteration that lags has its next state already.
            Some(_) if !self.loops.cfg.dominates(self.region.start_of(unit), load.block()?) => pass.end,
            Some(skip) => self.start_again(skip),
            None if unit.id == pass.main.scope.id => {
                self.contexts.resume_here(builder, load, unit);
                pass.end
            }
            None => return None,
        };
        Some(self.contexts.suspend(load, unit, going_on))
    }

    /// A block that starts the current iteration again, in a skip copy.
    fn start_again(&self, skip: &Copy) -> Block {
        let builder = Builder::at_end(self.function.add_block("again"));
        for &(cell, saved) in &skip.saved {
            builder.store(builder.load(cell.ty, saved), self.variables.cell(cell));
        }
        if skip.scope.id != self.region.covered.id {
            self.variables.pass_inner_iteration(&builder);
        }
        builder.jump(skip.blocks[&self.region.start_of(skip.scope)]);
        builder.block()
    }
}
