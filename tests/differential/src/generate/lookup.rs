//! More [idioms](super::idiom): those that look up random rows, and so need an array that cannot be pinned.

use super::layout::{Role, View};
use super::phase::Phase;

/// Each trip may cost a few faults.
const MAX_TRIPS: u64 = 8_000;

impl Phase<'_> {
    /// One of them, if a view suits it.
    pub fn lookup(&mut self) -> Option<()> {
        self.pick(&[Self::matches, Self::matches, Self::tables, Self::texts, Self::keys])(self)
    }

    /// A probe notes the rows that match in each batch, and the next loop reads those. Its runahead slice can forecast that.
    fn matches(&mut self) -> Option<()> {
        let (table, column) = (self.view(Role::is_readable)?, self.largest_view(Role::is_readable)?);
        let (batch, rows) = (self.pick(&[64, 256]), self.name("rows"));
        self.declarations.push(self.dialect.declare_zeros(&rows, batch));
        let size = self.bind("size", &format!("{batch} - salt % 4"));
        self.counted(MAX_TRIPS / batch + 8, |phase| {
            let (number, found) = (phase.innermost(), phase.bind("found", "0"));
            phase.count(&format!("{number} * {size}"), &format!("({number} + 1) * {size}"), u64::MAX, |phase| {
                let row = phase.innermost();
                let key = phase.look_at(&table, &row);
                let odds = phase.pick(&[2, 9]);
                phase.block(format!("if (mix({key} + {row}) % {odds} != 0) {{"), |phase| {
                    let place = phase.dialect.element(&rows, &found);
                    let owned = if column.role == Role::Shared { 0 } else { column.extent };
                    phase.line(format!("{place} = owner * {owned} + mix({key} ^ {row}) % {};", column.extent));
                    phase.line(format!("{found} += 1;"));
                });
            });
            phase.count("0", &found, batch, |phase| {
                let row = phase.dialect.element(&rows, &phase.innermost());
                let field = phase.field(&column, &phase.dialect.record_at(&column.start, &row));
                phase.observe(&field.place);
            });
            // Code that was not recompiled changes a row that the next batch is likely to read, and that is on its way.
            if column.role.is_owned() && phase.rng.bool() {
                let row = format!("({number} + 1) * {size}");
                phase.block(format!("if ({number} % 8 == 5) {{"), |phase| {
                    let key = phase.look_at(&table, &row);
                    let record = phase.record_at(&column, &format!("mix({key} ^ {row}) % {}", column.extent));
                    let bytes = phase.arrays[column.array].record_bytes();
                    phase.line(format!("poke({}, {bytes}, salt);", phase.dialect.address(&record, 0)));
                });
            }
        });
        Some(())
    }

    /// One load that picks another array at each trip, as the probe of a partitioned table does.
    fn tables(&mut self) -> Option<()> {
        let bytes = |view: &View| view.extent * self.arrays[view.array].record_bytes();
        let is_fit = |view: &&View| matches!(view.role, Role::Shared | Role::Blocks);
        let tables: Vec<_> = self.views.iter().filter(is_fit).map(|view| (view.clone(), bytes(view))).collect();
        let (count, [starts, rooms]) =
            (tables.len().checked_sub(2)? as u64 + 2, ["starts", "rooms"].map(|it| self.name(it)));
        self.declarations.extend([&starts, &rooms].map(|name| self.dialect.declare_zeros(name, count)));
        for (number, (view, bytes)) in tables.iter().enumerate() {
            let [start, room] = [&starts, &rooms].map(|name| self.dialect.element(name, &number.to_string()));
            let address = self.dialect.address(&self.record_at(view, "0"), 0);
            self.line(format!("{start} = {};", self.dialect.cast(&address, 64)));
            self.line(format!("{room} = {};", bytes - 7));
        }
        self.counted(MAX_TRIPS, |phase| {
            let counter = phase.innermost();
            let which = phase.bind("which", &format!("mix({counter} + round) % {count}"));
            let [start, room] = [&starts, &rooms].map(|name| phase.dialect.element(name, &which));
            phase.observe(&format!("load_word(pointer({start} + {counter} * salt % {room}))"));
        });
        Some(())
    }

    /// Strings at random places are measured and moved, with a lock taken at each trip: work for sectors.
    fn texts(&mut self) -> Option<()> {
        let view = self.largest_view(|role| role == Role::Blocks)?;
        let (longest, bytes) = (self.pick(&[20, 150, 1500]), view.extent * self.arrays[view.array].record_bytes());
        let start = self.dialect.address(&self.record_at(&view, "0"), 0);
        let start = self.bind("start", &self.dialect.cast(&start, 64));
        self.counted(MAX_TRIPS / 4 / self.threads, |phase| {
            let counter = phase.innermost();
            // So near each other, now and then, that the copy overlaps itself.
            let from = phase.bind("from", &format!("{counter} * salt % {}", bytes - 2 * longest));
            let far = format!("mix({from}) % {}", bytes - longest);
            let near = format!("{from} + mix({from}) % {longest}");
            let to = if phase.one_in(3) { near } else { far };
            phase.line("spin_lock();");
            phase.line(format!("set(pointer({start} + {from} + mix({counter}) % {longest}), 0, 1);"));
            let length = phase.observe(&format!("text_length(pointer({start} + {from}))"));
            phase.line(format!("copy(pointer({start} + {to}), pointer({start} + {from}), {length});"));
            phase.line("spin_unlock();");
        });
        Some(())
    }

    /// Keys at random places are written, compared with near copies and updated, with no lock: work for a gather's buffer.
    fn keys(&mut self) -> Option<()> {
        let view = self.largest_view(|role| role == Role::Blocks)?;
        let (longest, bytes) = (self.pick(&[20, 70, 400]), view.extent * self.arrays[view.array].record_bytes());
        let half = (bytes / 2).checked_sub(longest + 1).filter(|&half| half > 0)?;
        let start = self.dialect.address(&self.record_at(&view, "0"), 0);
        let start = self.bind("start", &self.dialect.cast(&start, 64));
        self.counted(MAX_TRIPS / 4 / self.threads, |phase| {
            let counter = phase.innermost();
            let left = phase.bind("left", &format!("{start} + {counter} * salt % {half}"));
            let right = phase.bind("right", &format!("{start} + {} + mix({counter}) % {half}", bytes / 2));
            let length = phase.bind("length", &format!("mix({counter} + 1) % {longest}"));
            phase.line(format!("set(pointer({left} + {length}), 0, 1);"));
            phase.line(format!("copy(pointer({right}), pointer({left}), {length} + 1);"));
            phase.block(format!("if ({length} != 0 && {counter} % 3 == 0) {{"), |phase| {
                phase.line(format!("set(pointer({right} + salt % {length}), {counter}, 1);"));
            });
            let texts = format!("pointer({left}), pointer({right})");
            let order = phase.observe(&format!("order_of_texts({texts})"));
            phase.observe(&format!("order_of_starts({texts}, {counter} % {longest})"));
            let end = phase.observe(&format!("text_length(pointer({right}))"));
            phase.line(format!("set(pointer({right} + {end}), {order}, 1);"));
        });
        Some(())
    }

    pub fn largest_view(&self, suits: impl Fn(Role) -> bool) -> Option<View> {
        let bytes = |view: &&View| self.arrays[view.array].length * self.arrays[view.array].record_bytes();
        self.views.iter().filter(|view| suits(view.role)).max_by_key(bytes).cloned()
    }

    /// Reads the first field of the record that `key` hashes to.
    fn look_at(&mut self, view: &View, key: &str) -> String {
        let record = self.record_at(view, &format!("{key} * salt % {}", view.extent));
        self.observe(&format!("{record}.f0"))
    }
}
