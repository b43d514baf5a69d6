//! Decides which checks a nest makes: one for each planned access, and a guard for whatever else could meet a buffer.
//!
//! Neighbouring accesses at exact distances from one pointer share a check, where that is safe:
//!
//! - Mapped accesses stay where they are. Only a buffered access or a call can make the runtime claim an object, so a
//!   guard holds until the next of those.
//! - Buffered loads move up to the first of them, past nothing that writes or might not return.
//! - Buffered stores move down to the last of them, past nothing that touches memory, and only if together they
//!   cover one range exactly, because a store buffer remembers whole ranges.

use super::sections::{Member, Section};
use super::write::partitions;
use crate::analysis::access::{Access, Direction};
use crate::analysis::effects::{Defines, Effect};
use crate::analysis::{address::split_offset, loops::Loop, loops::Loops};
use crate::ir::{Block, Unit, Value};
use farside_abi::{Kind, MAX_WIDTH};
use farside_plan::Obstacle;
use std::collections::HashMap;

/// One slot of the frame, and the accesses that go through it.
pub struct Check {
    pub section: usize,
    /// The accesses in program order, each with its distance from the first byte that is checked.
    pub parts: Vec<(Access, u32)>,
    /// Zero if the length is known only at run time.
    pub width: u32,
    pub stores: bool,
    /// See [`Member::offset`].
    pub offset: u32,
    /// Whether the real loop makes this check. If not, the slot is there only for a runahead slice.
    pub active: bool,
    /// If the slot serves a forecast: the slice of the earlier loop that makes it.
    pub forecaster: Option<usize>,
    /// In a partition: see [`partitions::key`].
    pub key: Option<Value>,
}

/// A nest's sections and checks.
pub struct Layout {
    pub sections: Vec<Section>,
    pub checks: Vec<Check>,
    /// The frees and zeroing allocations that are guarded. They change a whole block, round the buffers.
    pub allocator_guards: Vec<(Value, Effect)>,
    /// The copies that are offered to the growth log. They have no checks.
    pub logged_copies: Vec<Value>,
    /// The nest calls the allocator, which may give it a block that another thread has written since the last acquire.
    pub allocates: bool,
    /// For each access that has a check: which, and its distance from the first byte that is checked.
    places: HashMap<(Value, usize), (usize, u32)>,
    /// Loads that only slices make, each with the one whose slot it uses.
    copies: HashMap<Value, Value>,
}

/// Accesses that may yet share a check.
struct Run {
    section: usize,
    base: Value,
    parts: Vec<(Access, i64)>,
}

impl Run {
    fn hull(&self) -> (i64, i64) {
        let end = |(access, start): &(Access, i64)| start.saturating_add_unsigned(access.bytes().unwrap_or(0));
        (self.parts.iter().map(|part| part.1).min().unwrap_or(0), self.parts.iter().map(end).max().unwrap_or(0))
    }

    fn is_gapless(&self) -> bool {
        let mut parts = self.parts.clone();
        parts.sort_by_key(|part| part.1);
        parts.windows(2).all(|pair| Some(pair[1].1.abs_diff(pair[0].1)) == pair[0].0.bytes())
    }
}

impl Layout {
    /// Lays out a nest. The last section is that of the guards.
    pub fn new(loops: &Loops, nest: &Loop, mut sections: Vec<Section>, defines: Defines) -> Self {
        let mut planned = HashMap::new();
        for (index, section) in sections.iter().enumerate().filter(|(_, section)| !section.holds_arguments) {
            planned.extend(section.members.iter().map(|member| (key(&member.access), index)));
        }
        sections.push(Section::new(Kind::Guard, Vec::new()));
        let allocates =
            nest.instructions().into_iter().any(|one| matches!(Effect::of(one, defines), Effect::Allocator { .. }));
        let mut layout = Self {
            sections,
            checks: Vec::new(),
            allocator_guards: Vec::new(),
            logged_copies: Vec::new(),
            allocates,
            places: HashMap::new(),
            copies: HashMap::new(),
        };
        // What was loaded from a block may outlive it, if only a guarded store can give those addresses a value again.
        let fills = |instruction| matches!(Effect::of(instruction, defines), Effect::Allocator { fills: true, .. });
        let guards_allocator =
            layout.buffers_stores() || layout.buffers() && nest.instructions().into_iter().any(fills);
        for &block in &nest.blocks {
            layout.lay_out_block(block, &planned, guards_allocator, defines);
        }
        layout.add_arguments();
        layout.add_ranked_lists();
        layout.refuse_uneven_logs();
        layout.choose_partitions(loops);
        if !layout.buffers() {
            layout.thin_hints(loops);
        }
        layout
    }

    /// Whether any section has buffers.
    pub fn buffers(&self) -> bool {
        self.sections.iter().any(Section::is_buffered)
    }

    /// Whether a store may wait in a buffer.
    pub fn buffers_stores(&self) -> bool {
        self.sections.iter().any(|section| section.is_buffered() && section.stores())
    }

    /// Whether it has a growth log.
    pub fn logs_growth(&self) -> bool {
        self.sections.iter().any(|section| section.kind == Kind::Growth)
    }

    /// The pointers that get no guard, because the nest runs untouched if any of them is far.
    pub fn local_pointers(&self) -> Vec<Value> {
        self.sections.iter().flat_map(|section| &section.fill).flatten().copied().collect()
    }

    /// The check of an access, and the access's distance from the first byte that is checked.
    pub fn place(&self, access: &Access) -> Option<(usize, u32)> {
        self.places.get(&key(&self.original(access))).copied()
    }

    /// The check and distance of an access that a slice makes. One that the real loop does not check gets a slot of its own.
    pub fn place_for_runahead(&mut self, access: &Access) -> (usize, u32) {
        self.place(access).unwrap_or_else(|| {
            let access = self.original(access);
            self.add_check(&Run { section: self.guards(), base: access.address(), parts: vec![(access, 0)] }, false);
            (self.checks.len() - 1, 0)
        })
    }

    /// Lets a slice's copy of a load use the slot of its original.
    pub fn add_copy(&mut self, copy: Value, original: Value) {
        self.copies.insert(copy, original);
    }

    /// The copies are about to be erased.
    pub fn forget_copies(&mut self) {
        self.copies.clear();
    }

    fn original(&self, access: &Access) -> Access {
        Access { instruction: *self.copies.get(&access.instruction).unwrap_or(&access.instruction), ..*access }
    }

    /// Adds a twin of a gather's check, for the forecasts of a slice.
    pub fn add_forecast(&mut self, check: usize, runahead: usize) -> usize {
        self.checks.push(Check { parts: Vec::new(), active: false, forecaster: Some(runahead), ..self.checks[check] });
        self.checks.len() - 1
    }

    /// Adds a check through which a slice asks for the whole block that an access of a shared section is in.
    pub fn add_block(&mut self, access: &Access) -> usize {
        let (check, _) = self.place(access).expect("a target has a check");
        self.checks.push(Check { parts: Vec::new(), width: 1, stores: false, active: false, ..self.checks[check] });
        self.checks.len() - 1
    }

    /// The check through which a slice is told the value of a load, if that is the link of a long list.
    pub fn ranked_list_of(&self, load: Value) -> Option<usize> {
        let section = self.sections.iter().position(|section| section.link == Some(load))?;
        self.checks.iter().position(|check| check.section == section)
    }

    /// The section that serves an access.
    pub fn section_of(&self, access: &Access) -> Option<usize> {
        self.place(access).map(|(check, _)| self.checks[check].section)
    }

    fn guards(&self) -> usize {
        self.sections.len() - 1
    }

    fn member(&self, section: usize, access: &Access) -> Option<&Member> {
        self.sections[section].members.iter().find(|member| member.access == *access)
    }

    fn lay_out_block(
        &mut self,
        block: Block,
        planned: &HashMap<(Value, usize), usize>,
        guards_allocator: bool,
        defines: Defines,
    ) {
        let unit = block.function().unit();
        let (guards_stores, guards_loads) = (self.buffers(), self.buffers_stores());
        let local = self.local_pointers();
        let mut open: Vec<Run> = Vec::new();
        for instruction in block.instructions() {
            let effect = Effect::of(instruction, defines);
            if effect == Effect::None {
                // Even the end of a stack slot's life must not be passed by a store that might go there.
                if instruction.is_call() {
                    self.close(&mut open, |_, section| section.is_buffered() && section.stores());
                }
                continue;
            }
            if effect != Effect::Accesses || instruction.is_call() {
                self.close(&mut open, |_, _| true);
            }
            if guards_allocator && matches!(effect, Effect::Allocator { frees, fills } if frees || fills) {
                self.allocator_guards.push((instruction, effect));
            }
            let is_logged =
                |access: &Access| planned.get(&key(access)).is_some_and(|&at| self.sections[at].kind == Kind::Growth);
            if instruction.is_call() && Access::of(instruction).iter().any(is_logged) {
                self.logged_copies.push(instruction);
                continue;
            }
            for access in Access::of(instruction) {
                let may_be_far = access.may_be_far() && !local.contains(&split_offset(unit, access.address()).0);
                let is_guarded = may_be_far && if access.writes() { guards_stores } else { guards_loads };
                match planned.get(&key(&access)).copied().or(is_guarded.then(|| self.guards())) {
                    Some(section) if self.sections[section].fill.is_some() => {
                        self.close(&mut open, |_, _| true);
                        self.add_fill(unit, section, &access);
                    }
                    section => self.extend(unit, &mut open, access, section),
                }
            }
            if effect != Effect::Accesses || instruction.is_call() {
                self.close(&mut open, |_, _| true);
            }
        }
        self.close(&mut open, |_, _| true);
    }

    /// Gives all of a section's members one check, when the first of them is met.
    fn add_fill(&mut self, unit: Unit, section: usize, access: &Access) {
        if self.place(access).is_none() {
            let part = |member: &Member| (member.access, split_offset(unit, member.access.address()).1);
            let parts = self.sections[section].members.iter().map(part).collect();
            self.add_check(&Run { section, base: split_offset(unit, access.address()).0, parts }, true);
        }
    }

    /// Ends the runs that cannot go on past `access`, and adds it to one, if it has a section.
    fn extend(&mut self, unit: Unit, open: &mut Vec<Run>, access: Access, section: Option<usize>) {
        let (base, start) = split_offset(unit, access.address());
        let is_buffered = section.is_some_and(|section| self.sections[section].is_buffered());
        let joins = |run: &Run| {
            let (low, high) = run.hull();
            let end = access.bytes().map_or(i64::MAX, |bytes| start.saturating_add_unsigned(bytes));
            (Some(run.section), run.base) == (section, base)
                && high.max(end).abs_diff(low.min(start)) <= MAX_WIDTH as u64
        };
        self.close(open, |run, of| match of.kind {
            Kind::Guard | Kind::Tile | Kind::Shared => is_buffered,
            Kind::Stream | Kind::Gather if !of.stores() => access.direction != Direction::Read || !access.is_plain(),
            Kind::Combining | Kind::Scatter | Kind::Growth => !joins(run),
            _ => true,
        });
        let Some(section) = section else { return };
        match open.iter_mut().find(|run| !access.instruction.is_call() && joins(run)) {
            Some(run) => run.parts.push((access, start)),
            None => open.push(Run { section, base, parts: vec![(access, start)] }),
        }
    }

    fn close(&mut self, open: &mut Vec<Run>, ends: impl Fn(&Run, &Section) -> bool) {
        let ended: Vec<_> = open.extract_if(.., |run| ends(run, &self.sections[run.section])).collect();
        for run in ended {
            let section = &self.sections[run.section];
            let offset_of =
                |access: &Access| self.member(run.section, access).map_or(0, |member| i64::from(member.offset));
            let shift = |(access, start): &(Access, i64)| start.wrapping_sub(offset_of(access));
            let can_share = match section.kind {
                Kind::Combining | Kind::Scatter | Kind::Growth => {
                    run.is_gapless() && run.parts.iter().all(|part| part.0.is_plain())
                }
                // The line must hold the whole run.
                Kind::Gather if section.aligned => run.parts.len() == 1,
                // An atomic load is validated where it stands.
                Kind::Gather => run.parts.iter().all(|part| shift(part) == shift(&run.parts[0]) && !part.0.is_atomic()),
                _ => true,
            };
            if can_share {
                self.add_check(&run, true);
            } else {
                run.parts.iter().for_each(|&part| self.add_check(&Run { parts: vec![part], ..run }, true));
            }
        }
    }

    fn add_check(&mut self, run: &Run, active: bool) {
        let (low, high) = run.hull();
        let distance = |to: i64| u32::try_from(to.abs_diff(low)).unwrap_or(0);
        let parts: Vec<_> = run.parts.iter().map(|&(access, start)| (access, distance(start))).collect();
        self.places.extend(parts.iter().map(|(access, distance)| (key(access), (self.checks.len(), *distance))));
        let width = if high.abs_diff(low) <= MAX_WIDTH as u64 { distance(high) } else { 0 };
        let stores = parts.iter().any(|(access, _)| access.writes());
        let members = parts.iter().filter_map(|(access, _)| self.member(run.section, access));
        let offset = members.map(|member| member.offset).min().unwrap_or(0);
        self.checks.push(Check {
            section: run.section,
            parts,
            width,
            stores,
            offset,
            active,
            forecaster: None,
            key: None,
        });
    }

    /// Gives a slot to each pointer that is handed to a call, for the slice's sake.
    fn add_arguments(&mut self) {
        let sections = self.sections.iter().enumerate().filter(|(_, section)| section.holds_arguments);
        let members = sections.flat_map(|(index, section)| section.members.iter().map(move |one| (index, one.access)));
        for (section, access) in members.collect::<Vec<_>>() {
            self.add_check(&Run { section, base: access.address(), parts: vec![(access, 0)] }, false);
        }
    }

    /// Gives each ranked list its slot.
    fn add_ranked_lists(&mut self) {
        for section in (0..self.sections.len()).filter(|&section| self.sections[section].kind == Kind::ListRanking) {
            let (parts, stores, offset, active, forecaster, key) = Default::default();
            let width = usize::BITS / u8::BITS;
            self.checks.push(Check { section, parts, width, stores, offset, active, forecaster, key });
        }
    }

    /// A log has entries of one width, which is known only now that stores have been joined.
    fn refuse_uneven_logs(&mut self) {
        for (index, section) in self.sections.iter_mut().enumerate() {
            let mut widths = self.checks.iter().filter(|check| check.section == index).map(|check| check.width);
            let is_uneven = widths.next().is_some_and(|first| widths.any(|width| width != first));
            if section.kind == Kind::Scatter && is_uneven {
                section.demote(Obstacle::Unsupported { what: "random stores of several widths".into() });
            }
        }
    }

    /// A key stands for one cursor, so the appends of a partition must all be to one record.
    fn choose_partitions(&mut self, loops: &Loops) {
        for (index, section) in self.sections.iter_mut().enumerate().filter(|(_, section)| section.has_many_cursors()) {
            let is_one_record = section.members.iter().all(|member| member.shares_record(&section.members[0]));
            let checks: Vec<_> = self.checks.iter_mut().filter(|check| check.section == index).collect();
            let keys: Option<Vec<_>> =
                checks.iter().map(|check| partitions::key(loops, &check.parts.last()?.0)).collect();
            if let Some(keys) = keys.filter(|_| is_one_record) {
                section.kind = Kind::Partition;
                checks.into_iter().zip(keys).for_each(|(check, key)| check.key = Some(key));
            }
        }
    }

    /// Without buffers a check is only a hint, and one that follows another for the same record says nothing new.
    fn thin_hints(&mut self, loops: &Loops) {
        for later in 0..self.checks.len() {
            let describe = |check: &Check| {
                let access = &check.parts.first().filter(|_| check.active && check.width > 0)?.0;
                Some((self.member(check.section, access)?, access.instruction.block()?))
            };
            let Some((member, block)) = describe(&self.checks[later]) else { continue };
            let covers = |check: &Check| {
                check.section == self.checks[later].section
                    && describe(check)
                        .is_some_and(|(first, at)| first.shares_record(member) && loops.cfg.dominates(at, block))
            };
            if let Some(earlier) = self.checks[..later].iter().position(covers) {
                self.checks[earlier].stores |= self.checks[later].stores;
                self.checks[later].active = false;
            }
        }
    }
}

fn key(access: &Access) -> (Value, usize) {
    (access.instruction, access.operand)
}
