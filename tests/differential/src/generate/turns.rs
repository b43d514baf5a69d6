//! Loops that take turns at the same few records of a large array: one changes them through sectors, and the next gathers
//! them. Stores to sectors move no version, so only the gather's own bookkeeping keeps it from reading last round's values.

use super::dialect::Order;
use super::layout::{Role, View};
use super::phase::Phase;

/// The longest run that is read from a changed record on.
const LONGEST_RUN: u64 = 12;

impl Phase<'_> {
    /// One round. It must be short, or the reader's frame is rested before its next turn.
    pub fn turns(&mut self) {
        let view =
            View { role: Role::Shared, extent: self.arrays[self.views[0].array].length, ..self.views[0].clone() };
        let (places, first) = (self.pick(&[200, 600, 1500]), self.rng.u64(1..1000));
        let place = |phase: &mut Self| {
            let hashed = format!("mix({} + {first}) % {}", phase.innermost(), view.extent - LONGEST_RUN);
            phase.bind("at", &hashed)
        };
        let is_locked = self.one_in(3);
        self.counted(places, |phase| {
            let at = place(phase);
            let field = phase.numbered_field(&view, &phase.record_at(&view, &at), 0);
            if is_locked {
                phase.line(format!("spin_lock(); {} += 3; spin_unlock();", field.place));
            } else {
                phase
                    .line(phase.dialect.atomic("fetch_add", &field.place, field.bits, Some("3"), Order::Relaxed) + ";");
            }
        });
        self.line("meet();");
        // A run is read through an indexed gather, and a single record through a traced one.
        let longest = self.pick(&[1, 5, LONGEST_RUN, LONGEST_RUN]);
        self.counted(places, |phase| {
            let from = place(phase);
            let to = phase.bind("to", &format!("{from} + {longest} - mix({from}) % {longest} / 2"));
            phase.count(&from, &to, view.extent, |phase| {
                let field = phase.numbered_field(&view, &phase.record_at(&view, &phase.innermost()), 0);
                phase.observe(&field.place);
            });
        });
    }
}
