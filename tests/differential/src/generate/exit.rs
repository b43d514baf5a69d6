//! Loops that are left in the middle, by every way that C has, while they hold buffered stores. `exits.c` does the leaving,
//! and the arrays' digests show whether a store was lost.

use super::phase::{Phase, Temper};

/// In the order of `exits.c`: each way's name, and the statement that takes it.
const WAYS: [(&str, &str); 8] = [
    ("pthread_exit", "leave();"),
    ("deferred cancellation", "leave();"),
    ("a jump from the handler of a raised signal", "leave();"),
    ("a jump from the handler of a fault", "sum += touch_trap();"),
    ("a jump from the handler of a signal from another thread", "stall(thread);"),
    ("asynchronous cancellation", "stall(thread);"),
    ("a switch from a small stack, and back", "leave();"),
    ("a switch from a small stack, for good", "leave();"),
];

impl Phase<'_> {
    /// Writes the loop, and returns the call that runs it.
    pub fn exit(&mut self, number: u64) -> String {
        self.temper = Temper { jumps: self.rng.bool(), is_wild: false };
        let way = self.rng.usize(..WAYS.len());
        let (name, statement) = WAYS[way];
        let shortest = self.views.iter().map(|view| view.extent).min().unwrap_or_default();
        let limit = (if self.temper.jumps { 6_000 } else { 100_000 } / self.threads).min(shortest);
        // Built with `-fexceptions`, the function has a landing pad, which reads what the loop has stored.
        self.line(format!("__attribute__((cleanup(note_unwinding))) void *first = {};", self.views[0].start));
        let when = self.bind("when", &format!("{} - salt % 4", limit * 3 / 4));
        self.counted(limit, |phase| {
            let (view, counter) = (phase.views[0].clone(), phase.innermost());
            let index = if phase.temper.jumps { phase.jump(view.extent) } else { counter.clone() };
            phase.fill(&view, &phase.record_at(&view, &index));
            if phase.rng.bool() {
                phase.statements();
            }
            phase.line(format!("if ({counter} == {when}) {{ {statement} }} /* {name} */"));
        });
        // The stack may be small.
        let arrays = self.declarations.iter_mut().filter(|declaration| declaration.ends_with("= {0};"));
        arrays.for_each(|declaration| declaration.insert_str(0, "static _Thread_local "));
        format!("run_and_leave({number}, phase{number}, {}, {way});", self.threads)
    }
}
