//! Says what tuning is doing, to a person or to a log.

use std::io::IsTerminal;
use std::sync::Mutex;
use std::time::{Duration, Instant};

/// How often a long step says how far it has come. A tuning that ends sooner than this leaves nothing in a log.
const PERIOD: Duration = Duration::from_secs(10);

/// Writes whole lines to standard error, with no control characters.
pub struct Progress {
    start: Instant,
    is_watched: bool,
    state: Mutex<State>,
}

struct State {
    step: String,
    done: usize,
    last_line: Instant,
}

impl Progress {
    /// If `is_forced`, or on a terminal, every step is shown from the start.
    pub fn start(is_forced: bool) -> Self {
        let start = Instant::now();
        let state = Mutex::new(State { step: String::new(), done: 0, last_line: start });
        Self { start, is_watched: is_forced || std::io::stderr().is_terminal(), state }
    }

    /// From now on every step is shown, since there is a long wait ahead.
    pub fn show_all(&mut self) {
        self.is_watched = true;
    }

    /// Begins a step.
    pub fn step(&self, what: &str) {
        *self.state.lock().unwrap() = State { step: what.into(), done: 0, last_line: Instant::now() };
        if self.is_watched || self.start.elapsed() > PERIOD {
            self.say(what);
        }
    }

    /// Notes that one of the step's `total` pieces is done.
    pub fn advance(&self, total: usize) {
        let mut state = self.state.lock().unwrap();
        state.done += 1;
        if state.last_line.elapsed() > PERIOD {
            state.last_line = Instant::now();
            self.say(&format!("{}: {} of {total}", state.step, state.done));
        }
    }

    fn say(&self, what: &str) {
        eprintln!("farside tune: [{:5.1} s] {what}", self.start.elapsed().as_secs_f32());
    }
}
