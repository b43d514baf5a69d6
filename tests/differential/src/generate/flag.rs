//! A program's last phase, which never ends. It makes some relaxed atomic stores and then only spins, while the main thread
//! waits to see the last of them.

use super::dialect::Order;
use super::phase::Phase;

impl Phase<'_> {
    /// Writes the loop, and returns the call that starts it and waits.
    pub fn raise_flags(&mut self, number: u64) -> String {
        let view = self.views[0].clone();
        let (stores, last) = (self.rng.u64(2_000..9_000), self.rng.u64(..view.extent));
        let stores = self.bind("stores", &format!("{stores} - salt % 4"));
        let spins_inside = self.rng.bool();
        let end = if spins_inside { stores.clone() } else { format!("{} - salt % 4", self.dialect.number(u64::MAX)) };
        self.count("0", &end, u64::MAX, |phase| {
            let counter = phase.innermost();
            phase.block(format!("if ({counter} < {stores}) {{"), |phase| {
                let index = format!("({last} + mix({stores} - 1 - {counter})) % {}", view.extent);
                let field = phase.numbered_field(&view, &phase.record_at(&view, &index), 0);
                phase.line(phase.dialect.atomic("store", &field.place, field.bits, Some("1"), Order::Relaxed) + ";");
            });
            if spins_inside {
                // After the last store this takes centuries. A compiler may assume that a loop ends, and this one does.
                let left = phase.bind("left", &format!("({counter} + 1) / {stores} << 63"));
                phase.line(format!("while ({left} != 0) {{ {left} -= 1; sum = mix(sum + {left}); }}"));
            }
        });
        format!("await_flag(phase{number}, {});", last * self.arrays[view.array].record_bytes())
    }
}
