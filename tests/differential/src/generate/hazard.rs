//! Loops on which a runahead slice meets values that would harm the program: it would raise a floating-point exception, set `errno`,
//! divide by zero, read a guard page, or never end.
//!
//! The loop skips the harmful rows on the strength of a volatile load, which a slice may not make. `hazards.c` has the rows.

use super::phase::{Phase, Temper};

/// As in `hazards.c`.
const ROWS: u64 = 4096;
/// Each kind of row, in the order of `hazards.c`, with the functions that make a key of one.
const KINDS: [&[&str]; 3] =
    [&["real_quotient", "long_real_quotient", "real_remainder"], &["quotient", "collatz_steps"], &["follow"]];

impl Phase<'_> {
    /// A loop for each way to make a key.
    pub fn hazards(&mut self) {
        self.temper = Temper { jumps: true, is_wild: false };
        for (kind, functions) in KINDS.iter().enumerate() {
            functions.iter().for_each(|key_of| self.hazard(kind, key_of));
        }
    }

    /// Its last row may be the last word before a guard page.
    fn hazard(&mut self, kind: usize, key_of: &str) {
        let view = self.views[0].clone();
        let rows = self.bind("rows", &format!("harmful_rows({kind})"));
        let (limit, trips) = (ROWS / self.threads, self.name("trips"));
        self.line(self.dialect.declare(&trips, &format!("{limit} - salt % 4")));
        self.count("0", &trips, limit, |phase| {
            let counter = phase.innermost();
            let row = phase.bind("row", &format!("{ROWS} - {trips} + {counter}"));
            phase.block(format!("if (is_harmless({row})) {{"), |phase| {
                let key = phase.bind("key", &format!("{key_of}(load_word(pointer({rows} + 8 * {row})))"));
                let at = phase.bind("at", &format!("mix({key} + {counter}) % {}", view.extent));
                let field = phase.field(&view, &phase.record_at(&view, &at));
                phase.observe(&field.place);
                phase.scope.values.push(key);
                phase.scope.indices.push((view.array, at));
                if phase.one_in(4) {
                    phase.statements();
                }
            });
        });
    }
}
