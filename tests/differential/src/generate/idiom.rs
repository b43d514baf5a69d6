//! Whole loops that the pass has a rewrite of its own for, and that random statements hardly ever add up to.

use super::layout::{Role, View};
use super::phase::Phase;

/// Each trip may cost a fault.
const MAX_TRIPS: u64 = 30_000;
/// A partition's stores onto one word among so many bytes come every few dozen trips.
const NEAR_BYTES: u64 = 512;

impl Phase<'_> {
    /// One of them, if a view suits it.
    pub fn idiom(&mut self) -> Option<()> {
        self.pick(&[Self::partition, Self::relaxation, Self::stages])(self)
    }

    /// `out[ends[key]++] = row`. The cursors may start so close together that they run into each other.
    fn partition(&mut self) -> Option<()> {
        let view = self.view(|role| role == Role::Blocks)?;
        let (cursors, limit) = (self.pick(&[30, 64, 700]), (view.extent / 2).min(MAX_TRIPS / self.threads));
        let apart = (view.extent - limit) / cursors;
        let spacing = self.pick(&[apart, apart, apart, limit / cursors / 2, 0]).min(apart);
        self.deal(&view, [cursors, spacing, limit], None);
        self.rows(&view, cursors);
        // The rest of the program does not depend on this part.
        let rng = self.rng.clone();
        let has_words = |other: &View| other.extent * self.arrays[other.array].record_bytes() >= 2 * NEAR_BYTES;
        // The words span several records, so all of those must be the thread's own.
        let others = self.views.iter().filter(|other| other.role == Role::Blocks && has_words(other));
        if let Some(other) = others.max_by_key(|other| other.array != view.array).cloned() {
            let near = self.dialect.address(&self.record_at(&other, "0"), 0);
            let near = self.bind("near", &self.dialect.cast(&near, 64));
            self.deal(&view, [cursors, spacing, limit], Some(&near));
        }
        self.rng.seed(rng.get_seed());
        Some(())
    }

    /// The loops of a partition. With an address `near`, the keys depend on a word there, onto which the loop sometimes stores.
    fn deal(&mut self, view: &View, [cursors, spacing, limit]: [u64; 3], near: Option<&str>) {
        let ends = self.name("ends");
        self.declarations.push(self.dialect.declare_zeros(&ends, cursors));
        self.count("0", &self.dialect.number(cursors), cursors, |phase| {
            let key = phase.counter().name;
            phase.line(format!("{} = {key} * {spacing};", phase.dialect.element(&ends, &key)));
        });
        self.counted(limit, |phase| {
            if phase.rng.bool() {
                phase.load();
            }
            let (mut value, counter) = (phase.value(), phase.counter().name);
            if let Some(near) = near {
                phase.line(format!("store_word(pointer({near} + mix({counter}) % {NEAR_BYTES}), {counter});"));
                value += &format!(" + load_word(pointer({near} + salt % {NEAR_BYTES}))");
            }
            let key = phase.bind("key", &format!("mix({value} + {counter}) % {cursors}"));
            let end = phase.dialect.element(&ends, &key);
            let at = phase.bind("at", &end);
            phase.line(format!("{end} = {at} + 1;"));
            phase.fill(view, &phase.record_at(view, &at));
        });
    }

    /// Moves rows of one length, which the compiler does not know, between random places. Some overlap themselves.
    fn rows(&mut self, view: &View, longest: u64) {
        // The rest of the program does not depend on this part.
        let (rng, bytes) = (self.rng.clone(), view.extent * self.arrays[view.array].record_bytes());
        let Some(room) = bytes.checked_sub(2 * longest).filter(|&room| room > 0) else { return };
        let start = self.dialect.address(&self.record_at(view, "0"), 0);
        let start = self.bind("start", &self.dialect.cast(&start, 64));
        // The rows may land on a wrong store, and would hide it.
        self.line(format!("sum += peek(pointer({start}), {bytes});"));
        let seed = self.rng.u16(..);
        let length = self.bind("length", &format!("mix(salt + round + {seed}) % {longest}"));
        self.counted(MAX_TRIPS / 16 / self.threads, |phase| {
            let from = phase.bind("from", &format!("mix({} + salt) % {room}", phase.innermost()));
            let to = if phase.one_in(3) {
                format!("{from} + mix({from}) % {longest}")
            } else {
                format!("mix({from}) % {room}")
            };
            phase.line(format!("copy(pointer({start} + {to}), pointer({start} + {from}), {length});"));
        });
        self.rng.seed(rng.get_seed());
    }

    /// A sweep that copies records of an uneven size to random places, and counts them in a table. Places come again, and overlap.
    pub fn transposition(&mut self) -> Option<()> {
        let from = self.view(|role| matches!(role, Role::Shared | Role::Blocks))?;
        let to = self.largest_view(|role| role == Role::Blocks)?;
        let width = self.pick(&[4, 8, 12, 20, 24, 40, 56, 100]);
        let [from_bytes, to_bytes] = [&from, &to].map(|view| view.extent * self.arrays[view.array].record_bytes());
        let (trips, room) = ((from_bytes / width).min(MAX_TRIPS / 2 / self.threads), to_bytes.checked_sub(width)?);
        let [from, to] = [&from, &to].map(|view| {
            let start = self.dialect.address(&self.record_at(view, "0"), 0);
            self.bind("start", &self.dialect.cast(&start, 64))
        });
        let (keys, counts) = (self.pick(&[7, 700]), self.name("counts"));
        self.declarations.push(self.dialect.declare_zeros(&counts, keys));
        // A key is read as a word, and `counted` leaves out up to seven trips.
        self.counted(trips.checked_sub(2).filter(|&trips| trips >= 8)?, |phase| {
            let row = phase.bind("row", &format!("{from} + {} * {width}", phase.innermost()));
            let key = phase.bind("key", &format!("mix(load_word(pointer({row})) + {})", phase.innermost()));
            let count = phase.dialect.element(&counts, &format!("{key} % {keys}"));
            let place = phase.bind("place", &format!("mix({count} * salt + {key} % {keys}) % {}", room + 1));
            phase.line(format!("{count} += 1;"));
            phase.line(format!("copy(pointer({to} + {place}), pointer({row}), {width});"));
        });
        Some(())
    }

    /// A sweep that stores to a field of every record, but mostly what was there. It may allocate as it goes.
    fn relaxation(&mut self) -> Option<()> {
        let view = self.view(Role::is_owned)?;
        let (odds, allocates) = (self.pick(&[2, 10, 300]), self.one_in(3));
        self.counted(view.extent.min(4 * MAX_TRIPS), |phase| {
            let counter = phase.counter().name;
            let field = phase.field(&view, &phase.record_at(&view, &counter));
            let change = phase.dialect.cast(&format!("mix({counter} + round + salt) % {odds} == 0"), field.bits);
            phase.line(format!("{} += {change};", field.place));
            if allocates {
                phase.sometimes(&[20, 500], |phase| phase.line(format!("stack(own, {counter});")));
            }
        });
        Some(())
    }

    /// Batches whose stages hand row numbers on in a short array.
    fn stages(&mut self) -> Option<()> {
        let (batch, limit) = (self.pick(&[16, 64, 700]), MAX_TRIPS / 4 / self.threads);
        let views = (0..self.rng.usize(1..=2)).map(|_| self.view(Role::is_readable)).collect::<Option<Vec<_>>>()?;
        let (rows, size) = (self.name("rows"), self.bind("size", &format!("{batch} - salt % 4")));
        self.declarations.push(self.dialect.declare_zeros(&rows, batch));
        self.counted(limit / batch + 8, |phase| {
            let number = phase.counter().name;
            phase.count("0", &size, batch, |phase| {
                let place = phase.innermost();
                phase.line(format!("{} = mix({number} * {batch} + {place});", phase.dialect.element(&rows, &place)));
            });
            for view in &views {
                phase.count("0", &size, batch, |phase| {
                    let place = phase.innermost();
                    let own = phase.dialect.element(&rows, &place);
                    let row = phase.bind("at", &format!("{own} % {}", view.extent));
                    let field = phase.field(view, &phase.record_at(view, &row));
                    let value = phase.observe(&field.place);
                    phase.line(format!("{own} = mix({value} + {row});"));
                });
            }
        });
        Some(())
    }

    /// Walks along long linked lists. Each has its own copy of the loops, and so its own plan.
    pub fn long_lists(&mut self) {
        for count in [300, MAX_TRIPS / 8, MAX_TRIPS / 4].map(|count| count / self.threads) {
            self.line(format!("sum += wander({count} - salt % 4, salt + thread);"));
        }
    }

    /// Takes pthread mutexes that lie among the data.
    pub fn locked_counts(&mut self) {
        self.line(format!("count_under_locks({} - salt % 4, salt + thread);", MAX_TRIPS / 8 / self.threads));
    }

    pub fn innermost(&self) -> String {
        self.scope.counters.last().expect("it is in a loop").name.clone()
    }

    /// A loop of up to `limit` trips, whose number the compiler does not know.
    pub fn counted(&mut self, limit: u64, body: impl FnOnce(&mut Self)) {
        let trips = self.bind("trips", &format!("{limit} - (salt + thread) % 8"));
        self.count("0", &trips, limit, body);
    }
}
