//! Says what tuning is doing, to a person or to a log.

use std::io::IsTerminal;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// How often a long step says how far it has come. A tuning that ends sooner than this leaves nothing in a log.
const PERIOD: Duration = Duration::from_secs(10);

/// Writes whole lines to standard error, with no control characters.
pub struct Progress {
    start: Instant,
    is_watched: AtomicBool,
    state: Mutex<State>,
}

struct State {
    step: String,
    done: usize,
    total: usize,
    last_line: Instant,
}

impl Progress {
    /// If `is_forced`, or on a terminal, every step is shown from the start.
    pub fn start(is_forced: bool) -> Self {
        let start = Instant::now();
        let state = Mutex::new(State { step: String::new(), done: 0, total: 0, last_line: start });
        Self { start, is_watched: (is_forced || std::io::stderr().is_terminal()).into(), state }
    }

    /// From now on every step is shown, since there is a long wait ahead.
    pub fn show_all(&self) {
        self.is_watched.store(true, Relaxed);
    }

    /// Begins a step.
    pub fn step(&self, what: &str) {
        *self.state.lock().unwrap() = State { step: what.into(), done: 0, total: 0, last_line: Instant::now() };
        if self.is_watched.load(Relaxed) || self.start.elapsed() > PERIOD {
            self.say(what);
        }
    }

    /// Adds to the step's pieces.
    pub fn expect(&self, pieces: usize) {
        self.state.lock().unwrap().total += pieces;
    }

    /// Notes that one of the step's pieces is done.
    pub fn advance(&self) {
        let mut state = self.state.lock().unwrap();
        state.done += 1;
        if state.last_line.elapsed() > PERIOD {
            state.last_line = Instant::now();
            self.say(&format!("{}: {} of {}", state.step, state.done, state.total));
        }
    }

    /// Writes a line at once.
    pub fn say(&self, what: &str) {
        eprintln!("farside tune: [{:5.1} s] {what}", self.start.elapsed().as_secs_f32());
    }
}
