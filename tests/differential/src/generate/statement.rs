//! The bodies of loops. Each statement asks for a view whose role allows what it does.

use super::dialect::Order;
use super::layout::{Role, View};
use super::phase::{Phase, Style};

/// Inner loops stop nesting here.
const MAX_LOOP_DEPTH: usize = 2;

/// A field of a record.
pub struct Field {
    pub place: String,
    pub bits: u64,
    can_be_atomic: bool,
}

impl Phase<'_> {
    pub fn statements(&mut self) {
        for _ in 0..self.pick(&[1, 2, 2, 3, 3, 4, 6]) {
            // A statement gives up if no view suits it.
            (0..8).find_map(|_| if self.temper.is_wild && self.one_in(3) { self.wild() } else { self.tame() });
        }
    }

    fn tame(&mut self) -> Option<()> {
        let may_nest = self.temper.jumps && self.scope.counters.len() < MAX_LOOP_DEPTH;
        match self.rng.u8(..25) {
            0..8 => self.load(),
            8..13 => self.store(),
            13 | 14 => self.update(),
            15 => self.fill_record(),
            16 => self.unaligned_word(),
            17 => self.atomic_add(Order::Relaxed),
            18 => self.conditional(),
            23 if self.one_in(2) => self.atomic_access(),
            19 | 20 if may_nest => self.inner_range(),
            21 if may_nest => self.probe(),
            22 if may_nest => self.chase(),
            24 if may_nest && self.one_in(2) => self.flattened(),
            24 if may_nest => self.merge(),
            _ => None,
        }
    }

    fn wild(&mut self) -> Option<()> {
        match self.rng.u8(..10) {
            0 => self.locked_add(),
            1 => self.atomic_add(Order::Sequential),
            2 => self.atomic_access(),
            3 | 4 => self.byte_range(),
            5 | 6 if self.style != Style::Team => self.container(),
            7 => self.opaque_call(),
            _ => self.early_exit(),
        }
    }

    pub fn view(&mut self, suits: impl Fn(Role) -> bool) -> Option<View> {
        let suitable: Vec<_> = self.views.iter().filter(|view| suits(view.role)).cloned().collect();
        self.rng.choice(suitable)
    }

    /// A field of `record` that its owner may write.
    pub fn field(&mut self, view: &View, record: &str) -> Field {
        let count = self.arrays[view.array].field_bits.len();
        let number = self.rng.usize(usize::from(view.role == Role::Keyed)..count);
        self.numbered_field(view, record, number)
    }

    pub fn numbered_field(&self, view: &View, record: &str, number: usize) -> Field {
        let array = &self.arrays[view.array];
        let place = format!("{record}.f{number}");
        Field { place, bits: array.field_bits[number], can_be_atomic: array.can_be_atomic(number) }
    }

    /// Makes `value` part of the output, and available to later statements.
    pub fn observe(&mut self, value: &str) -> String {
        let name = self.bind("x", &self.dialect.cast(value, 64));
        let fold = self.pick(&["sum += #;", "sum = sum * 31 + #;"]);
        self.line(fold.replace('#', &name));
        self.scope.values.push(name.clone());
        name
    }

    fn assign(&mut self, field: &Field, operator: &str) {
        let value = self.value();
        self.line(format!("{} {operator} {};", field.place, self.dialect.cast(&value, field.bits)));
    }

    /// Runs `body` now and then.
    pub fn sometimes(&mut self, odds: &[u64], body: impl FnOnce(&mut Self)) {
        let (value, counter, odds) = (self.value(), self.counter().name, self.pick(odds));
        self.block(format!("if (mix({value} + {counter} + 1) % {odds} == 0) {{"), body);
    }

    pub fn load(&mut self) -> Option<()> {
        let view = self.view(Role::is_readable)?;
        if view.role == Role::Keyed && self.rng.bool() {
            // Anyone's key, next to fields that its owner is writing.
            let (counter, length) = (self.counter().name, self.arrays[view.array].length);
            let index = if self.temper.jumps { self.jump(length) } else { format!("{counter} % {length}") };
            self.observe(&format!("{}.f0", self.dialect.record_at(&view.start, &index)));
            return Some(());
        }
        let record = self.record(&view);
        for _ in 0..self.pick(&[1, 1, 2, 3]) {
            let field = self.field(&view, &record);
            self.observe(&field.place);
        }
        Some(())
    }

    fn store(&mut self) -> Option<()> {
        self.write_field("=")
    }

    fn update(&mut self) -> Option<()> {
        let operator = self.pick(&["+=", "^="]);
        self.write_field(operator)
    }

    fn write_field(&mut self, operator: &str) -> Option<()> {
        let view = self.view(Role::is_owned)?;
        let record = self.record(&view);
        let field = self.field(&view, &record);
        self.assign(&field, operator);
        Some(())
    }

    fn fill_record(&mut self) -> Option<()> {
        let view = self.view(Role::owns_whole_records)?;
        let record = self.record(&view);
        self.fill(&view, &record);
        Some(())
    }

    /// Stores to every field of `record`.
    pub fn fill(&mut self, view: &View, record: &str) {
        for number in 0..self.arrays[view.array].field_bits.len() {
            self.assign(&self.numbered_field(view, record, number), "=");
        }
    }

    /// Eight bytes that pay no heed to the fields, so that accesses overlap in part.
    fn unaligned_word(&mut self) -> Option<()> {
        let view = self.view(|role| role == Role::Shared || role.owns_whole_records())?;
        let last_offset = self.arrays[view.array].record_bytes().checked_sub(8)?;
        let record = self.record(&view);
        let address = self.dialect.address(&record, self.rng.u64(..=last_offset));
        if view.role.is_owned() && self.rng.bool() {
            let value = self.value();
            self.line(format!("store_word({address}, {value});"));
        } else {
            self.observe(&format!("load_word({address})"));
        }
        Some(())
    }

    fn conditional(&mut self) -> Option<()> {
        self.sometimes(&[2, 3, 20, 500], |phase| _ = (0..8).find_map(|_| phase.tame()));
        Some(())
    }

    /// Batches in which one loop notes row numbers, and the next reads those rows.
    pub fn selection(&mut self, trips: &str, limit: u64) -> Option<()> {
        let view = self.view(Role::is_readable)?;
        let (batch, [number, rows]) = (self.pick(&[64, 300]).min(limit / 3), ["batch", "rows"].map(|it| self.name(it)));
        self.declarations.push(self.dialect.declare_zeros(&rows, batch));
        self.block(self.dialect.count(&number, "0", &format!("{trips} / {batch}")), |phase| {
            let found = phase.bind("found", "0");
            phase.count(&format!("{number} * {batch}"), &format!("({number} + 1) * {batch}"), limit, |phase| {
                phase.probe();
                phase.sometimes(&[1, 1, 2], |phase| {
                    let row = phase.jump(view.extent);
                    phase.line(format!("{} = {row};", phase.dialect.element(&rows, &found)));
                    phase.line(format!("{found} += 1;"));
                });
            });
            phase.count("0", &found, batch, |phase| {
                let place = phase.counter().name;
                let row = phase.bind("at", &phase.dialect.element(&rows, &place));
                let field = phase.field(&view, &phase.record_at(&view, &row));
                phase.observe(&field.place);
                if phase.one_in(3) {
                    phase.scope.indices.push((view.array, row));
                    phase.tame();
                }
            });
        });
        Some(())
    }

    /// Short runs whose records pick others, and now and then one that is longer than a runahead slice's first windows. Or only
    /// such long ones, as seldom as a table is rehashed.
    pub fn hubs(&mut self, trips: &str, limit: u64) -> Option<()> {
        let (list, picked) = (self.view(Role::is_readable)?, self.view(Role::is_readable)?);
        let are_detours = limit > 4096 && limit.is_multiple_of(2);
        let (thinning, lengths, gap) = if are_detours { (1, 1, limit / 2) } else { (16, 6, limit / 32 + 4) };
        self.count("0", &format!("{trips} / {thinning}"), limit, |phase| {
            let (counter, start) = (phase.counter().name, phase.jump(list.extent - limit + 1));
            let from = phase.bind("from", &start);
            let length = phase.bind("length", &format!("mix({counter} + salt) % {lengths}"));
            phase.line(format!("if ({counter} % {gap} == 3) {{ {length} = {trips}; }}"));
            phase.count(&from, &format!("{from} + {length}"), list.extent, |phase| {
                let index = phase.scope.counters[phase.scope.counters.len() - 1].name.clone();
                let field = phase.field(&list, &phase.record_at(&list, &index));
                let value = phase.observe(&field.place);
                let row = phase.bind("at", &format!("mix({value} + {index}) % {}", picked.extent));
                let field = phase.field(&picked, &phase.record_at(&picked, &row));
                phase.observe(&field.place);
                if phase.rng.bool() {
                    phase.scope.indices.push((picked.array, row));
                    phase.update();
                }
            });
        });
        Some(())
    }

    /// A short run that starts anywhere, as a vertex's edges do.
    fn inner_range(&mut self) -> Option<()> {
        let view = self.view(Role::is_readable)?;
        let (longest, value) = (self.pick(&[3, 6]), self.value());
        let (counter, room) = (self.counter().name, view.extent - longest);
        let from = if self.rng.bool() { self.jump(room) } else { format!("{counter} * {longest} % {room}") };
        let from = self.bind("from", &from);
        let to = self.bind("to", &format!("{from} + {value} % {longest}"));
        self.count(&from, &to, view.extent, |phase| {
            let index = phase.scope.counters[phase.scope.counters.len() - 1].name.clone();
            let field = phase.field(&view, &phase.record_at(&view, &index));
            phase.observe(&field.place);
            phase.scope.indices.push((view.array, index));
            phase.tame();
        });
        Some(())
    }

    /// Two short runs, of which each step moves along one.
    fn merge(&mut self) -> Option<()> {
        let view = self.view(Role::is_readable)?;
        let longest = self.pick(&[4, 30]).min(view.extent / 2);
        let runs = [(); 2].map(|()| {
            let (from, value) = (self.jump(view.extent - longest), self.value());
            let at = self.bind("at", &from);
            (self.bind("end", &format!("{at} + {value} % {longest}")), at)
        });
        let [(left_end, left), (right_end, right)] = &runs;
        self.block(format!("while ({left} < {left_end} && {right} < {right_end}) {{"), |phase| {
            let [first, second] = [left, right].map(|at| {
                let field = phase.field(&view, &phase.record_at(&view, at));
                phase.observe(&field.place)
            });
            phase.line(format!("if ({first} < {second}) {{ {left} += 1; }} else {{ {right} += 1; }}"));
        });
        Some(())
    }

    /// Follows the chain that it has, and only then looks up the next one's head, as a flattening iterator does.
    fn flattened(&mut self) -> Option<()> {
        let view = self.view(Role::is_readable)?;
        let (head, value) = (self.jump(view.extent), self.value());
        let head = self.bind("head", &head);
        let follow = |phase: &mut Self, from: &str, to: &str| {
            let field = phase.field(&view, &phase.record_at(&view, from));
            let next = phase.observe(&field.place);
            phase.line(format!("{to} = {next} * 977 % {};", view.extent));
        };
        self.count("0", &format!("{value} % 6"), 6, |phase| {
            let link = phase.bind("link", &head);
            phase.count("0", &format!("{head} % 3"), 3, |phase| follow(phase, &link, &link));
            let bucket = phase.jump(view.extent);
            follow(phase, &bucket, &head);
        });
        Some(())
    }

    /// Open addressing: looks from a hashed slot onwards for one that matches, which later statements may use.
    fn probe(&mut self) -> Option<()> {
        let view = self.view(Role::is_readable)?;
        let (slot, key) = (self.jump(view.extent), self.value());
        let slot = self.bind("slot", &slot);
        self.count("0", &self.dialect.number(9), 9, |phase| {
            let field = phase.field(&view, &phase.record_at(&view, &slot));
            let found = phase.observe(&field.place);
            phase.line(format!("if (({found} ^ {key}) % 3 == 0) {{ break; }}"));
            phase.line(format!("{slot} = ({slot} + 1) % {};", view.extent));
        });
        self.scope.indices.push((view.array, slot));
        Some(())
    }

    /// Follows a short chain of links.
    fn chase(&mut self) -> Option<()> {
        let view = self.view(Role::is_readable)?;
        let (link, value) = (self.jump(view.extent), self.value());
        let link = self.bind("link", &link);
        self.count("0", &format!("{value} % 4"), 4, |phase| {
            let field = phase.field(&view, &phase.record_at(&view, &link));
            let next = phase.observe(&field.place);
            phase.line(format!("{link} = {next} * 977 % {};", view.extent));
        });
        self.scope.indices.push((view.array, link));
        Some(())
    }

    /// Additions to one field commute, so their order does not show.
    fn atomic_add(&mut self, order: Order) -> Option<()> {
        let view = self.view(|role| role == Role::Atomic)?;
        let (record, value) = (self.record(&view), self.value());
        let field = self.numbered_field(&view, &record, 0);
        self.line(self.dialect.atomic("fetch_add", &field.place, field.bits, Some(&value), order) + ";");
        Some(())
    }

    /// An atomic access to bytes that plain accesses of the same thread may have buffered.
    fn atomic_access(&mut self) -> Option<()> {
        let view = self.view(Role::is_readable)?;
        let (record, value) = (self.record(&view), self.value());
        let field = Some(self.field(&view, &record)).filter(|field| field.can_be_atomic)?;
        let operation = if view.role.is_owned() { self.pick(&["load", "store", "fetch_add"]) } else { "load" };
        let one_sided = if operation == "store" { Order::Release } else { Order::Acquire };
        let order = self.pick(&[Order::Relaxed, Order::Relaxed, one_sided, Order::Sequential]);
        let operand = (operation != "load").then_some(&*value);
        let access = self.dialect.atomic(operation, &field.place, field.bits, operand, order);
        if operation == "store" {
            self.line(access + ";")
        } else {
            _ = self.observe(&access)
        }
        Some(())
    }

    fn locked_add(&mut self) -> Option<()> {
        let view = self.view(|role| role == Role::Locked)?;
        let prefix = if self.uses_spin_lock { "spin_" } else { "" };
        self.sometimes(&[8, 50, 400], |phase| {
            let record = phase.record(&view);
            let field = phase.field(&view, &record);
            phase.line(format!("{prefix}lock();"));
            phase.assign(&field, "+=");
            phase.line(format!("{prefix}unlock();"));
        });
        Some(())
    }

    /// Copies, fills or compares a record, or now and then a run of them. A copy may overlap itself.
    fn byte_range(&mut self) -> Option<()> {
        let to = self.view(Role::owns_whole_records)?;
        let from = self.view(|role| role == Role::Shared || role.owns_whole_records())?;
        let [to_bytes, from_bytes] = [&to, &from].map(|view| self.arrays[view.array].record_bytes());
        let is_run = to.role == Role::Blocks && from.role != Role::Interleaved && self.rng.bool();
        if is_run {
            let longest =
                self.pick(&[100, 5_000, 3_000_000]).min(to.extent * to_bytes / 2).min(from.extent * from_bytes / 2);
            self.sometimes(&[longest / 16], |phase| {
                let ends = [&to, &from].map(|view| {
                    let index = phase.index(view);
                    phase.record_at(view, &format!("{index} / 2"))
                });
                let value = phase.value();
                phase.use_bytes(ends, &format!("mix({value}) % {longest}"));
            });
        } else {
            let ends = [self.record(&to), self.record(&from)];
            self.use_bytes(ends, &to_bytes.min(from_bytes).to_string());
        }
        Some(())
    }

    fn use_bytes(&mut self, records: [String; 2], bytes: &str) {
        let ([to, from], value) = (records.map(|record| self.dialect.address(&record, 0)), self.value());
        match self.rng.u8(..4) {
            0 => self.line(format!("set({to}, {value}, {bytes});")),
            1 => _ = self.observe(&format!("differs({to}, {from}, {bytes})")),
            _ => self.line(format!("copy({to}, {from}, {bytes});")),
        }
    }

    fn container(&mut self) -> Option<()> {
        let (value, other, keys) = (self.value(), self.value(), self.pick(&[10, 3_000, 50_000]));
        match self.rng.u8(..7) {
            0 | 1 => self.line(format!("append(own, {value});")),
            2 => self.line(format!("stack(own, {value});")),
            3 => _ = self.observe("unstack(own)"),
            4 if self.temper.jumps => _ = self.observe(&format!("recall(own, {value})")),
            _ if self.temper.jumps => _ = self.observe(&format!("tally(own, {value} % {keys}, {other})")),
            _ => return None,
        }
        Some(())
    }

    /// Code that was not recompiled looks at, or changes, bytes that the loop may have buffered.
    fn opaque_call(&mut self) -> Option<()> {
        if self.style != Style::Team && self.one_in(8) {
            let outermost = self.scope.counters[0].clone();
            let when = self.rng.u64(..outermost.limit);
            self.line(format!("if (round == 0 && {} == {when}) {{ evict(); }}", outermost.name));
            return Some(());
        }
        let view = self.view(Role::is_readable)?;
        self.sometimes(&[40, 300, 3_000], |phase| {
            let (record, value) = (phase.record(&view), phase.value());
            let field = phase.field(&view, &record);
            let range = format!("{}, {}", phase.dialect.address(&field.place, 0), field.bits / 8);
            if view.role.is_owned() && phase.rng.bool() {
                phase.line(format!("poke({range}, {value});"));
            } else {
                phase.observe(&format!("peek({range})"));
            }
        });
        Some(())
    }

    fn early_exit(&mut self) -> Option<()> {
        let (exit, odds) = match self.rng.u8(..5) {
            0 if self.may_unwind => ("bail();", [3_000, 50_000]),
            1 if self.may_unwind => ("return sum;", [3_000, 50_000]),
            2 => ("continue;", [2, 30]),
            _ => ("break;", [500, 20_000]),
        };
        self.sometimes(&odds, |phase| phase.line(exit));
        Some(())
    }
}
