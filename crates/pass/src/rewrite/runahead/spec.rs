//! Chooses the loop that a runahead slice replays, and what it looks for there.
//!
//! The loop's own state must not depend on gathered values, or there would be nothing to run ahead with; and one
//! entry must bring enough accesses to fill a request. The innermost loop that has both is the cheapest to replay.

use super::blocks::{self, Whole};
use super::detours::{DETOUR_RATIO, is_detour, is_on_detour};
use super::gaps;
use super::gathered::{is_gathered, reads, section_of, waits};
use super::hindsight;
use super::lag;
use super::lists::List;
use super::region::Region;
use super::slice::Slice;
use super::stages::Stages;
use crate::analysis::access::{Access, is_hash};
use crate::analysis::{address::Linear, induction, loops::Loop, loops::Loops};
use crate::ir::{Block, Opcode, Value};
use crate::rewrite::{advice::Advice, checks::Layout, sections::Member, sections::Section};
use farside_abi::Kind;
use farside_plan::Obstacle;
use farside_plan::scales::BATCH_ITERATIONS;
use std::cell::OnceCell;
use std::collections::{BTreeSet, HashMap};

/// Each value that is tried as the reason why a slice must wait costs an analysis of the whole loop.
const MAX_SUSPECTS: usize = 32;
/// A loop gets a slice of its own if it makes at least this many accesses each time it is entered.
const FULL_BATCH: u64 = 512;
/// An inner loop that averages fewer iterations is not expected ever to run long, as it would over a hub's edges.
const MIN_HUB_TRIPS: u64 = 2;

/// What one slice is to do: the loop that it replays, and what it asks for there.
pub struct SliceSpec<'a> {
    pub region: Region<'a>,
    /// The accesses whose addresses it computes.
    pub targets: Vec<Access>,
    /// The accesses whose addresses it cannot compute.
    pub lost: Vec<Access>,
    /// The lists that it asks for whole. Their accesses are not among the targets.
    pub lists: Vec<List<'a>>,
    /// The small blocks that it asks for whole.
    pub blocks: Vec<Whole>,
    /// The branches at which the real loop ends by counting.
    pub ends: Vec<Value>,
    /// What it asks for on behalf of later loops.
    pub forecasts: Vec<Forecast>,
    /// The base addresses that it publishes for the forecasts of earlier loops.
    pub origins: Vec<Origin>,
    /// The outer slice whose sections this one takes over, when one run of its loop is longer than a batch.
    pub takes_over_from: Option<u32>,
    /// Its loop walks a [long list](crate::rewrite::list_ranking) or is a [detour](super::detours), so no outer slice enters it.
    pub is_skipped_by_outer: bool,
}

/// A record that a slice asks for on behalf of a later loop. Its address is the value that `store` stores, times `scale`,
/// plus the [`Origin`] in the slot of `check`.
pub struct Forecast {
    pub store: Value,
    pub scale: i64,
    pub check: usize,
}

/// The base address of a [`Forecast`]: `target`'s address for an `index` of zero. The later loop's slice leaves it in the slot.
pub struct Origin {
    pub target: Access,
    pub index: Value,
    pub scale: i64,
    pub check: usize,
}

impl<'a> SliceSpec<'a> {
    /// All that the slice computes.
    pub fn slice(&'a self) -> Slice<'a> {
        let mut slice = Slice::new(&self.region, self.region.covered);
        for target in &self.targets {
            [target.address(), target.length]
                .into_iter()
                .for_each(|value| slice.demand(value, block_of(target.instruction)));
        }
        for list in &self.lists {
            list.inputs.iter().for_each(|&input| slice.demand(input, list.preheader));
        }
        self.blocks.iter().for_each(|block| slice.demand(block.pointer, block_of(block.pointer)));
        self.forecasts.iter().for_each(|forecast| slice.demand(forecast.store.operand(0), block_of(forecast.store)));
        self.demand_ends(&mut slice);
        slice
    }

    /// Adds the conditions of the ends to a slice.
    pub fn demand_ends(&self, slice: &mut Slice) {
        self.ends.iter().for_each(|end| slice.demand(end.operand(0), block_of(*end)));
    }

    /// Gives a slot to each load of the slice that the real loop does not check, and to each block.
    pub fn reserve_slots(&mut self, layout: &mut Layout) {
        self.blocks.iter_mut().for_each(|block| block.check = layout.add_block(&block.access));
        let slice = self.slice();
        let loads = self.region.instructions().into_iter().filter(|&load| slice.contains(load) && reads(load));
        for access in loads.chain(self.lists.iter().flat_map(|list| list.loads.clone())).flat_map(Access::of) {
            layout.place_for_runahead(&access);
        }
    }
}

/// A section's accesses, apart from those on rare paths.
fn usual_accesses(section: &Section) -> impl Iterator<Item = Access> {
    let least = section.hottest().map_or(0, |hottest| hottest.planned.count / DETOUR_RATIO);
    section.members.iter().filter(move |member| member.planned.count >= least).map(|member| member.access)
}

fn block_of(instruction: Value) -> Block {
    instruction.block().expect("an instruction")
}

/// Chooses the slices of a nest. Each section that wants a slice is given one, or the reason why it has none.
pub fn choose<'a>(
    loops: &'a Loops,
    nest: &'a Loop,
    advice: &Advice,
    stages: &Stages,
    layout: &mut Layout,
) -> Vec<SliceSpec<'a>> {
    let surveyed = loops.all().iter().map(|found| (found.header, OnceCell::new())).collect();
    let chooser = Chooser { loops, nest, advice, stages, layout, surveyed };
    let mut choices: Vec<_> = layout.sections.iter().map(|section| chooser.loop_for(section)).collect();
    // A short loop that would run on by itself gives way to a slice around it, which may need its values. And a
    // detour's sections are the outer slice's until the detour's own slice takes them over.
    for index in 0..choices.len() {
        let gives_way = |&(inner, runs_on): &(&Loop, bool)| runs_on || is_detour(loops, advice, nest, inner);
        let Some((inner, _)) = choices[index].filter(gives_way) else { continue };
        let is_around = |(outer, _): &(&Loop, bool)| outer.id != inner.id && outer.contains(inner.header);
        if let Some(outer) = choices.iter().flatten().copied().filter(is_around).min_by_key(|(outer, _)| outer.id) {
            choices[index] = Some(outer);
        }
    }
    chooser.follow_feeders(&mut choices);
    let mut specs = Vec::new();
    let mut runaheads = vec![None; choices.len()];
    for covered in loops.all() {
        let is_fed = |index: usize| choices[index].is_some_and(|(chosen, _)| chosen.id == covered.id);
        let fed: Vec<_> = (0..choices.len()).filter(|&index| is_fed(index)).collect();
        let runs_on = fed.iter().all(|&index| choices[index].is_some_and(|(_, runs_on)| runs_on));
        if let Some(spec) = chooser.spec(covered, &fed, runs_on) {
            fed.iter().for_each(|&index| runaheads[index] = u32::try_from(specs.len()).ok());
            specs.push(spec);
        }
    }
    for (number, outer) in (0..).zip(0..specs.len()) {
        for inner in loops.all() {
            let kind = |index: usize| layout.sections[index].kind;
            let is_fed =
                |&index: &usize| runaheads[index] == Some(number) && matches!(kind(index), Kind::Gather | Kind::Shared);
            let fed: Vec<_> = (0..runaheads.len()).filter(is_fed).collect();
            // Only a gather's misses call for a takeover. Sectors go along, as its addresses may come from them.
            if (chooser.is_skipped_by_outer(inner) || fed.iter().any(|&index| kind(index) == Kind::Gather))
                && specs.iter().all(|spec: &SliceSpec| spec.region.covered.id != inner.id)
                && let Some(takeover) = chooser.takeover(inner, &specs[outer], &fed)
            {
                specs.push(SliceSpec { takes_over_from: Some(number), ..takeover });
            }
        }
    }
    for (section, runahead) in layout.sections.iter_mut().zip(runaheads) {
        let walked = section.link.and_then(|link| loops.innermost(block_of(link)));
        let walks_it = |spec: &SliceSpec| walked.is_some_and(|walked| walked.id == spec.region.covered.id);
        section.runahead = runahead.or((0..).zip(&specs).find_map(|(number, spec)| walks_it(spec).then_some(number)));
        let own = specs.iter().zip(0..).find(|&(_, number)| runahead == Some(number));
        section.unpredicted = own.map_or(Vec::new(), |(spec, _)| spec.lost.clone());
        section.unpredicted.retain(|access| specs.iter().all(|spec| !spec.targets.contains(access)));
        // A store to a sector needs no fetch.
        let fetches = section.kind == Kind::Gather
            || section.kind == Kind::Shared && usual_accesses(section).any(|access| access.reads());
        if runahead.is_none() && fetches {
            section.obstacle = Some(Obstacle::Unpredictable);
        }
    }
    specs
}

struct Chooser<'a, 'b> {
    loops: &'a Loops,
    nest: &'a Loop,
    advice: &'b Advice,
    stages: &'b Stages<'b>,
    layout: &'b Layout,
    /// By a loop's header, its region for all random accesses of the nest. Every section asks for that.
    surveyed: HashMap<Block, OnceCell<Option<Region<'a>>>>,
}

impl<'a> Chooser<'a, '_> {
    /// The loop from which to predict a section's hottest access, and whether it runs on from one entry to the next.
    /// Sectors also serve what cannot be predicted and need not be, such as a block that has just been allocated.
    fn loop_for(&self, section: &Section) -> Option<(&'a Loop, bool)> {
        const MAX_TRIES: usize = 12;
        let hottest = section.hottest().filter(|_| section.wants_runahead())?;
        // A rehash may make most of the accesses, but its slice only takes over for a while from that of the loop around it.
        let is_aside = |member: &Member| is_on_detour(self.loops, self.advice, self.nest, member.access.instruction);
        if section.kind != Kind::Shared {
            let usual = section.members.iter().rev().filter(|member| !is_aside(member));
            return self.loop_to_predict(usual.max_by_key(|member| member.planned.count).unwrap_or(hottest));
        }
        let mut members: Vec<_> = section.members.iter().collect();
        let is_in_walk =
            |member: &Member| self.loops.around(block_of(member.access.instruction)).any(|around| self.walks(around));
        members.sort_by_key(|member| {
            (!member.access.reads(), is_in_walk(member) || is_aside(member), std::cmp::Reverse(member.planned.count))
        });
        members.into_iter().take(MAX_TRIES).find_map(|member| self.loop_to_predict(member))
    }

    /// A gather belongs to one slice. So if one section's addresses come from another, both go to the outer of their loops,
    /// however much there is to fetch in the inner: a walk of two hops needs each neighbour's header for that neighbour's list.
    fn follow_feeders(&self, choices: &mut [Option<(&'a Loop, bool)>]) {
        let feeders = |(section, choice): (&Section, &Option<(&Loop, bool)>)| {
            let region = self.surveyed[&choice.as_ref()?.0.header].get()?.as_ref()?;
            let slice = self.predict(region, &section.hottest()?.access)?;
            let loads = slice.iter().filter(|&load| is_gathered(self.layout, load)).flat_map(Access::of);
            Some(loads.filter_map(|access| self.layout.section_of(&access)).collect::<BTreeSet<_>>())
        };
        let feeders: Vec<_> = self.layout.sections.iter().zip(&*choices).map(feeders).collect();
        let pairs = feeders.iter().enumerate().flat_map(|(fed, all)| all.iter().flatten().map(move |&one| [fed, one]));
        let pairs = pairs.flat_map(|[fed, feeder]| [[fed, feeder], [feeder, fed]]);
        let lies_outside = |inner: Option<(&Loop, bool)>, outer: Option<(&Loop, bool)>| {
            inner.zip(outer).is_some_and(|((inner, _), (outer, _))| {
                outer.id != inner.id && outer.contains(inner.header) && !self.walks(inner)
            })
        };
        while let Some([inner, outer]) = pairs.clone().find(|&[one, other]| lies_outside(choices[one], choices[other]))
        {
            choices[inner] = choices[outer];
        }
    }

    fn loop_to_predict(&self, hottest: &Member) -> Option<(&'a Loop, bool)> {
        let random = self.layout.sections.iter().filter(|section| section.wants_runahead());
        let sought: Vec<_> = random.flat_map(usual_accesses).map(|access| access.instruction).collect();
        let mut best = None;
        for around in self.loops.around(block_of(hottest.access.instruction)) {
            if !self.nest.contains(around.header) {
                break;
            }
            let region = self.surveyed[&around.header].get_or_init(|| self.region(around, &sought, |_| false));
            let Some(region) = region else { continue };
            let Some(slice) = self.predict(region, &hottest.access) else { continue };
            let is_stage = self.stages.handovers.iter().any(|handover| slice.contains(handover.load))
                || self.stages.is_repeated(hottest.access.instruction, |copy| !around.defines(copy));
            // A stage of a batch needs more accesses, because its slice cannot look past the batch's end.
            let enough = if is_stage { BATCH_ITERATIONS } else { FULL_BATCH };
            // A flattening loop is entered for each item that it yields, and goes on where it was.
            if region.lag.is_some()
                || self.walks(around)
                || hottest.planned.count / self.advice.runs(around).entries.max(1) >= enough
            {
                return Some((around, false));
            }
            let runs_on = !is_stage && self.runs_on(region, &slice);
            if runs_on && !gaps::may_have(self.loops, around, &slice) {
                return Some((around, true));
            }
            best = Some((around, runs_on));
        }
        best
    }

    fn spec(&self, covered: &'a Loop, fed: &[usize], runs_on: bool) -> Option<SliceSpec<'a>> {
        let mut targets: Vec<_> = fed.iter().flat_map(|&index| usual_accesses(&self.layout.sections[index])).collect();
        let sought: Vec<_> = targets.iter().map(|target| target.instruction).collect();
        if sought.is_empty() {
            return None;
        }
        // A gather's slot belongs to one slice.
        let is_foreign = |load: Value| {
            let section = Access::of(load).first().and_then(|access| self.layout.section_of(access));
            is_gathered(self.layout, load) && !section.is_some_and(|section| fed.contains(&section))
        };
        let region = self.region(covered, &sought, is_foreign)?;
        // A pinned object's lines would have left the processor's cache again by the time that a far gather has arrived.
        let is_hint = |target: &Access| matches!(self.section(target).kind, Kind::Tile | Kind::Scatter);
        // A scatter is seldom pinned, and not worth the slice's own misses on the counters that place its stores.
        let is_random = |load: Value| section_of(self.layout, load).is_some_and(Section::wants_runahead);
        let is_dear =
            |target: &Access, slice: &Slice| self.section(target).kind == Kind::Scatter && slice.iter().any(is_random);
        let is_lost = |target: &mut Access| {
            self.predict(&region, target)
                .is_none_or(|slice| is_hint(target) && waits(self.layout, &slice) || is_dear(target, &slice))
        };
        let lost: Vec<_> = targets.extract_if(.., is_lost).collect();
        let is_shared = |target: &Access| self.section(target).kind == Kind::Shared;
        let mut blocks = blocks::take(self.loops, self.advice, &region, &mut targets, is_shared);
        let lists = self.take_lists(&region, &mut targets);
        let all = targets.clone();
        let is_needed =
            |load| all.iter().any(|one| self.predict(&region, one).is_some_and(|slice| slice.contains(load)));
        // A list's nodes need not start where lines do.
        let walks = self.walks(covered);
        if walks {
            let unused = |target: &&Access| is_shared(target) && !is_needed(target.instruction);
            blocks.extend(blocks::moved(self.loops, self.layout, &region, all.iter().filter(unused), &lost));
        }
        targets.retain(|target| {
            (walks || !all.iter().any(|first| self.brings(first, target)))
                && !self.stages.is_repeated(target.instruction, is_needed)
        });
        let exits = region.blocks.iter().map(|block| block.terminator());
        let ends = exits.filter(|&branch| !runs_on && self.is_counted_exit(&region, branch)).collect();
        (!targets.is_empty() || !lists.is_empty() || !blocks.is_empty()).then_some(SliceSpec {
            region,
            targets,
            lost,
            lists,
            blocks,
            ends,
            forecasts: Vec::new(),
            origins: Vec::new(),
            takes_over_from: None,
            is_skipped_by_outer: self.is_skipped_by_outer(covered),
        })
    }

    /// A slice for a counted loop inside `outer`'s loop, if it picks gathered records by what it reads. A loop over a vertex's edges is
    /// short on average, but a hub's may be longer than any batch, and a slice cannot begin in mid-iteration.
    fn takeover(&self, inner: &'a Loop, outer: &SliceSpec, gathers: &[usize]) -> Option<SliceSpec<'a>> {
        let is_own =
            |target: &Access| self.loops.innermost(block_of(target.instruction)).is_some_and(|own| own.id == inner.id);
        if self.is_skipped_by_outer(inner) && outer.region.covered.contains(inner.header) {
            return self.spec(inner, gathers, false).filter(|_| inner.preheader.is_some());
        }
        if !outer.targets.iter().any(is_own) || self.advice.runs(inner).trip_count() < MIN_HUB_TRIPS {
            return None;
        }
        let spec =
            self.spec(inner, gathers, false).filter(|spec| !spec.ends.is_empty() && spec.region.lag.is_none())?;
        let is_picked = |target: &Access| {
            let varies = |load: Value| reads(load) && !induction::is_invariant(inner, load);
            self.predict(&spec.region, target).is_some_and(|slice| slice.iter().any(varies))
        };
        (inner.preheader.is_some() && spec.targets.iter().any(is_picked)).then_some(spec)
    }

    fn is_skipped_by_outer(&self, found: &Loop) -> bool {
        self.walks(found) || is_detour(self.loops, self.advice, self.nest, found)
    }

    /// Whether a loop walks a ranked list.
    fn walks(&self, found: &Loop) -> bool {
        let mut links = self.layout.sections.iter().filter_map(|section| section.link);
        links.any(|link| self.loops.innermost(block_of(link)).is_some_and(|around| around.id == found.id))
    }

    fn section(&self, target: &Access) -> &Section {
        &self.layout.sections[self.layout.section_of(target).expect("a target has a check")]
    }

    /// Whether the line of `first` is likely to hold `later`, which always comes after it. The slice then need not wait for
    /// the values that decide whether `later` runs.
    fn brings(&self, first: &Access, later: &Access) -> bool {
        let section = self.section(first);
        let member = |target: &Access| section.members.iter().find(|member| member.access == *target);
        let Some((one, other)) = member(first).zip(member(later)).filter(|_| section.aligned) else { return false };
        let scales = one.form.terms.iter().fold(u64::from(section.line_bytes), |all, term| all | term.1.unsigned_abs());
        let piece = |offset: i64| offset >> scales.trailing_zeros();
        let blocks = [first, later].map(|access| block_of(access.instruction));
        blocks[0] != blocks[1]
            && self.loops.cfg.dominates(blocks[0], blocks[1])
            && !later.instruction.is_call()
            && one.shares_record(other)
            && [other.start(), other.end() - 1].iter().all(|&offset| piece(offset) == piece(one.start()))
    }

    /// Turns the targets that scan lists into those lists. The first field of a record stands for all.
    fn take_lists(&self, region: &Region, targets: &mut Vec<Access>) -> Vec<List<'a>> {
        let member = |target: &Access| self.section(target).members.iter().find(|member| member.access == *target);
        let mut lists: Vec<List> = Vec::new();
        targets.retain(|target| {
            let is_hashed = self.section(target).aligned && !target.instruction.is_call()
                || self.section(target).kind == Kind::Shared && target.is_plain() && target.reads();
            let Some(list) = List::scanned_by(self.loops, region, *target).filter(|_| is_hashed) else { return true };
            let is_same = |other: &&mut List| {
                let records = member(&other.access).zip(member(target));
                other.preheader == list.preheader && records.is_some_and(|(left, right)| left.shares_record(right))
            };
            let start = |list: &List| member(&list.access).map(Member::start);
            match lists.iter_mut().find(is_same) {
                Some(other) if start(&list) < start(other) => {
                    *other = List { readers: [&list.readers[..], &other.readers].concat(), ..list };
                }
                Some(other) => other.readers.push(target.instruction),
                None => lists.push(list),
            }
            false
        });
        lists
    }

    /// A loop's region, without whatever state it carries that depends on gathered values. A count of matches, say,
    /// cannot be known far ahead; but a branch on it can be guessed.
    fn region(&self, covered: &'a Loop, sought: &[Value], is_foreign: impl Fn(Value) -> bool) -> Option<Region<'a>> {
        // A table's rehash makes many accesses, but is no more on the usual path than the allocation before it.
        let fewest_entries = self.advice.runs(covered).iterations / DETOUR_RATIO;
        let is_usual = |access: &Value| {
            let mut between = self.loops.around(block_of(*access)).take_while(|around| around.id != covered.id);
            !covered.defines(*access) || between.all(|inner| self.advice.runs(inner).entries >= fewest_entries)
        };
        let sought: &[Value] = &sought.iter().copied().filter(is_usual).collect::<Vec<_>>();
        let barring = |stuck: &[Value]| {
            // An exchange in place is a lock or a claim, whose outcome will have changed by the time that it is made.
            let is_fickle =
                |value: Value| value.opcode() == Some(Opcode::LLVMAtomicCmpXchg) && !is_gathered(self.layout, value);
            // A slice copies what it hashes a sector at a time, which a gather's lines may be shorter than.
            let is_out_of_reach =
                |value| is_hash(value) && section_of(self.layout, value).is_some_and(|section| section.is_buffered());
            let (handovers, others): (Vec<_>, Vec<_>) =
                self.stages.handovers.iter().partition(|handover| covered.contains(handover.batches.header));
            let is_stranded = |value| others.iter().any(|handover| handover.added.contains(&value));
            let is_barred = |value| {
                is_stranded(value)
                    || is_foreign(value)
                    || is_fickle(value)
                    || is_out_of_reach(value)
                    || stuck.contains(&value)
            };
            let aliases = handovers.iter().map(|handover| (handover.load, handover.value)).collect();
            Region::new(
                self.loops,
                covered,
                self.advice,
                sought,
                aliases,
                |load| is_gathered(self.layout, load),
                is_barred,
            )
        };
        let plain = barring(&[])?;
        let hindsight = hindsight::find(self.loops, self.layout, &plain, sought, barring);
        let unlagged = |stuck: &[Value]| barring(&[stuck, &hindsight].concat());
        let plain = if hindsight.is_empty() { plain } else { unlagged(&[])? };
        let lag = lag::find(self.loops, &plain, &self.stuck_state(&plain), sought);
        let without = |stuck: &[Value]| {
            let mut region = unlagged(stuck)?;
            region.lag = lag.clone().filter(|lag| region.blocks.contains(&lag.turn));
            Some(region)
        };
        let whole = if lag.is_some() { without(&[])? } else { plain };
        let stuck = self.stuck_state(&whole);
        if stuck.is_empty() {
            return Some(whole);
        }
        if stuck.len() > MAX_SUSPECTS {
            return without(&stuck);
        }
        // Leave out as little state as possible. A growing table's address, for example, depends on gathered values
        // only through its count of entries, so it is enough to leave out the count.
        let is_culprit = |state: &Value| {
            let others: Vec<_> = stuck.iter().copied().filter(|other| other != state).collect();
            without(&others).is_none_or(|region| self.stuck_state(&region).contains(state))
        };
        let culprits: Vec<_> = stuck.iter().copied().filter(is_culprit).collect();
        without(&culprits).filter(|region| self.stuck_state(region).is_empty()).or_else(|| without(&stuck))
    }

    /// The phis and variables of a region's loop whose next values have to wait for a gather.
    fn stuck_state(&self, region: &Region) -> Vec<Value> {
        let is_stuck = |&state: &Value| {
            let mut slice = Slice::new(region, region.covered);
            slice.demand(state, region.covered.header);
            waits(self.layout, &slice.carried_by(region.covered))
        };
        let variables =
            region.instructions().into_iter().filter(|&load| load.is_load() && region.fixed.cell(load).is_some());
        region.covered.header.phis().into_iter().chain(variables).filter(is_stuck).collect()
    }

    /// The slice for one address, if it can be computed for many iterations at once.
    fn predict<'r>(&self, region: &'r Region<'r>, target: &Access) -> Option<Slice<'r>> {
        if !region.holds(target.instruction) || !region.is_known(target.address()) {
            return None;
        }
        let mut slice = Slice::new(region, region.covered);
        slice.demand(target.address(), block_of(target.instruction));
        let state = slice.carried_by(region.covered);
        let advances = state.iter().any(|value| value.is_phi() || value.is_store());
        (advances && !waits(self.layout, &state) && !self.passes_through_memory(region, &slice)).then_some(slice)
    }

    /// Whether one inner loop loads what another has stored in the same iteration, which a slice would not see.
    fn passes_through_memory(&self, region: &Region, slice: &Slice) -> bool {
        let unit = region.covered.header.function().unit();
        let describe = |instruction: Value| {
            let mut children = region.covered.children.iter();
            let child = children.find(|&&child| self.loops.get(child).defines(instruction))?;
            let access = Access::of(instruction).pop().filter(|_| region.fixed.cell(instruction).is_none())?;
            let is_random = section_of(self.layout, instruction).is_some_and(Section::wants_runahead);
            Some((*child, Linear::of(unit, access.address()).root.filter(|_| !is_random)?))
        };
        let stored: Vec<_> =
            region.instructions().into_iter().filter(|store| store.is_store()).filter_map(describe).collect();
        let mut loaded = slice.iter().filter(|load| load.is_load()).filter_map(describe);
        loaded.any(|(reader, root)| {
            stored.iter().any(|&(writer, other)| writer < reader && induction::are_alike(root, other))
        })
    }

    /// Whether a short loop's next entry carries on where this one ends, as over the edges of consecutive vertices:
    /// it reads a sequential array, and nothing else that its addresses depend on changes between entries.
    fn runs_on(&self, region: &Region, slice: &Slice) -> bool {
        let Some(parent) = region.covered.parent.map(|id| self.loops.get(id)) else { return false };
        let unit = parent.header.function().unit();
        let is_sequential = |load: Value| {
            let moves = || {
                induction::stride(unit, region.covered, &Linear::of(unit, load.operand(0))).is_some_and(|by| by != 0)
            };
            section_of(self.layout, load).is_some_and(|section| {
                !section.wants_runahead() && section.kind != Kind::Guard && section.range_share == 0.0
            }) && moves()
        };
        // What only locates the sequential array may change: a slice's pointer does.
        let locates = |input: Value| {
            let mut loads = slice.iter().filter(|&load| is_sequential(load));
            loads.any(|load| Linear::of(unit, load.operand(0)).parts().any(|(part, _)| part == input))
                || input.users().into_iter().filter(|&user| slice.contains(user)).all(Value::is_gep)
                    && slice.iter().any(|load| is_sequential(load) && load.operand(0).operands().contains(&input))
        };
        self.nest.contains(parent.header)
            && slice.iter().any(is_sequential)
            && slice.inputs.iter().all(|&input| induction::is_invariant(parent, input) || locates(input))
    }

    fn is_counted_exit(&self, region: &Region, branch: Value) -> bool {
        let (block, covered) = (block_of(branch), region.covered);
        let Some(condition) = branch.condition().filter(|_| branch.opcode() == Some(Opcode::LLVMBr)) else {
            return false;
        };
        let Some(exit) = branch.successors().into_iter().find(|&target| !covered.contains(target)) else {
            return false;
        };
        let mut slice = Slice::new(region, covered);
        slice.demand(condition, block);
        region.is_known(condition) && region.deciders(block).is_empty() && !exit.fails() && !waits(self.layout, &slice)
    }
}
