//! Values, and the ways in which an access chooses its record. Every index stays below its view's extent.
//!
//! Every expression that leaves this module is a name, a call or in parentheses, so it can be any operator's operand.

use super::layout::{Role, View};
use super::phase::{Counter, Phase};

impl Phase<'_> {
    /// An expression of whatever is in scope.
    pub fn value(&mut self) -> String {
        let (left, right, constant) = (self.operand(), self.operand(), self.rng.u64(3..1000));
        match self.rng.u8(..6) {
            0 => format!("({left} + {right})"),
            1 => format!("({left} ^ ({right} >> {}))", constant % 40),
            2 => format!("({left} * {constant} + round)"),
            3 => format!("mix({left} + {right})"),
            _ => left,
        }
    }

    fn operand(&mut self) -> String {
        let values = self.scope.values.len();
        match self.rng.u8(..12) {
            // Carried round the loop through its loads, which look-ahead cannot follow.
            0 if self.temper.is_wild => "sum".into(),
            2.. if values > 0 => self.scope.values[self.rng.usize(values.saturating_sub(3)..values)].clone(),
            _ => self.counter().name,
        }
    }

    /// One of the enclosing loops' counters; mostly the innermost.
    pub fn counter(&mut self) -> Counter {
        let depth = self.scope.counters.len();
        let index = if self.one_in(4) { self.rng.usize(..depth) } else { depth - 1 };
        self.scope.counters[index].clone()
    }

    /// A record of `view` that this thread may use.
    pub fn record(&mut self, view: &View) -> String {
        let index = self.index(view);
        self.record_at(view, &index)
    }

    /// The record at `index` among those that this thread may use.
    pub fn record_at(&self, view: &View, index: &str) -> String {
        let position = match view.role {
            Role::Blocks | Role::Keyed => format!("owner * {} + ({index})", view.extent),
            Role::Interleaved => format!("({index}) * {} + owner", self.threads),
            Role::Shared | Role::Atomic | Role::Locked => index.into(),
        };
        self.dialect.record_at(&view.start, &position)
    }

    /// A variable that holds an index into `view`.
    pub fn index(&mut self, view: &View) -> String {
        let used = self.scope.indices.iter().filter(|(array, _)| *array == view.array);
        let used: Vec<_> = used.map(|(_, index)| index.clone()).collect();
        let extent = view.extent;
        let index = match (self.rng.choice(used), self.rng.u8(..20)) {
            (Some(index), 0..8) => return index,
            (Some(index), 8) => format!("({index} + {}) % {extent}", self.pick(&[1, 2, 50, extent - 1, extent - 3])),
            (_, 9 | 10) => self.cursor(extent),
            (_, 11) if self.one_in(3) => self.rng.u64(..extent).to_string(),
            _ if self.temper.jumps && !self.one_in(3) => self.jump(extent),
            _ => self.stride(extent),
        };
        let name = self.bind("at", &index);
        self.scope.indices.push((view.array, name.clone()));
        name
    }

    fn stride(&mut self, extent: u64) -> String {
        let Counter { name, limit } = self.counter();
        let widest = extent / limit;
        if widest == 0 {
            return format!("{name} % {extent}");
        }
        let step = self.pick(&[1, 1, 1, 1, 2, 3, 17, widest]).min(widest);
        // Starts that are alike make accesses overlap; the last makes them end with the array.
        let (room, anywhere) = (extent - step * limit, self.rng.u64(..));
        let start = self.pick(&[0, 0, 1, 5, anywhere % (room + 1), room]).min(room);
        if room > 0 && self.one_in(8) {
            format!("{} + {name} * {step}", self.shifting_start(room))
        } else if self.one_in(5) {
            format!("{} - {name} * {step}", extent - 1 - start)
        } else {
            format!("{start} + {name} * {step}")
        }
    }

    /// An index that follows no order.
    pub fn jump(&mut self, extent: u64) -> String {
        let value = self.value();
        let index = match self.rng.u8(..8) {
            0 => format!("{value} % {extent}"),
            1 => format!("below({value} * salt, {extent})"),
            // A few hot records, so that a load soon meets a recent store.
            2 => {
                let hot = self.pick(&[3, 40, 900]).min(extent);
                format!("mix({value}) % {hot} * {}", extent / hot)
            }
            // A range that moves on.
            3 => {
                let span = (extent / 8).max(1);
                let Counter { name, limit } = self.counter();
                format!("{name} * 7 / {limit} * {span} + {value} * salt % {span}")
            }
            _ => format!("{value} * salt % {extent}"),
        };
        format!("({index})")
    }

    /// The next place of one append cursor among some, each of which goes round its own part of the view.
    fn cursor(&mut self, extent: u64) -> String {
        let count = if self.temper.jumps { self.pick(&[1, 4, 60, 700]).min(extent) } else { self.pick(&[1, 1, 3]) };
        let (name, part) = (self.name("cursor"), extent / count);
        let (cursor, start) = if count == 1 {
            self.declarations.push(self.dialect.declare(&name, "0"));
            (name, "0".into())
        } else {
            self.declarations.push(self.dialect.declare_zeros(&name, count));
            let value = self.value();
            let which = self.bind("which", &format!("mix({value}) % {count}"));
            (self.dialect.element(&name, &which), format!("{which} * {part}"))
        };
        self.line(format!("{cursor} += 1;"));
        self.line(format!("if ({cursor} == {part}) {{ {cursor} = 0; }}"));
        format!("{start} + {cursor}")
    }

    /// A start below `room` that is kept in memory, and so seems not to change; but now and then it does.
    fn shifting_start(&mut self, room: u64) -> String {
        const STARTS: u64 = 3000;
        let (starts, counter) = (self.name("starts"), self.counter().name);
        self.declarations.push(self.dialect.declare_zeros(&starts, STARTS));
        let changed = self.dialect.element(&starts, &format!("mix({counter} + salt) % {STARTS}"));
        self.line(format!("{changed} = {counter} % {};", room.min(5000)));
        self.dialect.element(&starts, "0")
    }
}
