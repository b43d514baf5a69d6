//! One phase: its views, its rounds and the shapes of its loop nests.

use fastrand::Rng;

use super::dialect::Dialect;
use super::layout::{Array, Role, View, pick};

/// The fewest records that an owner may have. Statements count on some room.
const MIN_RECORDS: u64 = 64;

/// A loop's counter, which stays below `limit`.
#[derive(Clone)]
pub struct Counter {
    pub name: String,
    pub limit: u64,
}

/// What the statement being written can see.
#[derive(Clone, Default)]
pub struct Scope {
    pub counters: Vec<Counter>,
    /// Variables that hold data.
    pub values: Vec<String>,
    /// Indices already used, each with its array: using one again makes a dependence through memory.
    pub indices: Vec<(usize, String)>,
}

/// How wild a nest is. Tame ones are those that the pass can do most with.
#[derive(Clone, Copy, Default)]
pub struct Temper {
    /// Its indices may jump about. Each jump may cost a fault, so it is short.
    pub jumps: bool,
    /// It may call, synchronise and leave early.
    pub is_wild: bool,
}

/// A phase that is being written.
pub struct Phase<'a> {
    pub rng: Rng,
    pub dialect: Dialect,
    pub arrays: &'a [Array],
    pub views: Vec<View>,
    pub style: Style,
    /// How many owners share the arrays.
    pub threads: u64,
    /// A thread that left a phase of several rounds would keep the others waiting.
    pub may_unwind: bool,
    pub uses_spin_lock: bool,
    pub temper: Temper,
    pub scope: Scope,
    /// Variables that last for the whole phase.
    pub declarations: Vec<String>,
    /// The line that runs it.
    call: String,
    lines: Vec<String>,
    names: u32,
}

/// What a phase's loops are like, and who runs them.
#[derive(Clone, Copy, PartialEq)]
pub enum Style {
    /// Random nests, which each of a few threads runs.
    Free,
    /// The same threads run [idioms](super::idiom).
    Idioms,
    /// Or [lookups](super::lookup).
    Lookups,
    /// An OpenMP team runs random nests, once for each of hundreds of owners. Any thread may get any owner, so nothing outlasts a call.
    Team,
    /// Threads change records and read them again, [in turns](super::turns).
    Turns,
    /// They run loops that lead runahead slices into [hazards](super::hazard).
    Hazards,
    /// Each [leaves](super::exit) a loop in the middle.
    Exit,
    /// One raises [flags](super::flag), and never ends.
    Flags,
    /// They run loops of other [shapes](super::shape).
    Shapes,
}

impl Style {
    /// These use only the last two arrays, and their first view is of the large one, which is the last.
    fn needs_large_array(self) -> bool {
        matches!(self, Self::Turns | Self::Hazards | Self::Exit | Self::Flags)
    }

    /// Whether a thread has containers of its own, which the end of its phase frees.
    fn has_containers(self) -> bool {
        matches!(self, Self::Free | Self::Idioms | Self::Lookups | Self::Shapes)
    }
}

/// The phase's functions, and the lines that call them.
pub fn write(
    number: u64,
    arrays: &[Array],
    dialect: Dialect,
    style: Style,
    mut rng: Rng,
) -> (Vec<String>, Vec<String>) {
    let (threads, rounds) = match style {
        Style::Free => (pick(&mut rng, &[1, 1, 2, 3, 4]), pick(&mut rng, &[1, 1, 1, 2, 3, 12])),
        Style::Idioms | Style::Lookups => (pick(&mut rng, &[1, 2, 4]), pick(&mut rng, &[1, 1, 2])),
        Style::Team => (rng.u64(300..1000), 1),
        Style::Turns => (pick(&mut rng, &[1, 1, 2, 3]), rng.u64(6..12)),
        Style::Hazards | Style::Exit => (pick(&mut rng, &[1, 1, 2]), 1),
        Style::Flags => (1, 1),
        Style::Shapes => (pick(&mut rng, &[1, 1, 1, 2]), 1),
    };
    let mut phase = Phase {
        uses_spin_lock: rng.bool(),
        rng,
        dialect,
        arrays,
        views: Vec::new(),
        style,
        threads,
        may_unwind: rounds == 1 && style == Style::Free,
        temper: Temper::default(),
        scope: Scope::default(),
        declarations: vec![dialect.declare("sum", "thread")],
        call: format!("run({number}, phase{number}, {threads});"),
        lines: Vec::new(),
        names: 0,
    };
    phase.choose_views();
    phase.rounds(number, rounds);
    if style == Style::Idioms {
        phase.long_lists();
        phase.locked_counts();
    }
    phase.line(if style.has_containers() { "return sum + close_own(own);" } else { "return sum;" });
    phase.line("}");
    if style == Style::Team {
        phase.call = phase.team(number);
    }
    // See `watch` in `support.c`.
    let watch =
        format!("watch({});", if matches!(style, Style::Team | Style::Shapes) { 0 } else { phase.rng.u8(1..=2) });

    let binding = |(number, view): (usize, &View)| format!("bind_view({number}, {});", view.array);
    let call = phase.views.iter().enumerate().map(binding).chain([watch, phase.call]).collect();
    ([dialect.phase(number)].into_iter().chain(phase.declarations).chain(phase.lines).collect(), call)
}

impl Phase<'_> {
    pub fn line(&mut self, line: impl Into<String>) {
        self.lines.push(line.into());
    }

    pub fn has_written(&self, text: &str) -> bool {
        self.lines.iter().any(|line| line.contains(text))
    }

    pub fn name(&mut self, stem: &str) -> String {
        self.names += 1;
        format!("{stem}{}", self.names)
    }

    /// Declares a variable here.
    pub fn bind(&mut self, stem: &str, value: &str) -> String {
        let name = self.name(stem);
        self.line(self.dialect.declare(&name, value));
        name
    }

    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        pick(&mut self.rng, choices)
    }

    pub fn one_in(&mut self, odds: u32) -> bool {
        self.rng.u32(..odds) == 0
    }

    /// Writes `opening`, whatever `body` writes, and a closing brace.
    pub fn block(&mut self, opening: String, body: impl FnOnce(&mut Self)) {
        let outer = self.scope.clone();
        self.line(opening);
        body(self);
        self.line("}");
        self.scope = outer;
    }

    /// A loop over `from..to`, where `to` is at most `limit`.
    pub fn count(&mut self, from: &str, to: &str, limit: u64, body: impl FnOnce(&mut Self)) {
        let name = self.name("i");
        self.block(self.dialect.count(&name, from, to), |phase| {
            phase.scope.counters.push(Counter { name, limit });
            body(phase);
        });
    }

    fn choose_views(&mut self) {
        let mut roles: Vec<_> = self.arrays.iter().map(|array| Role::random(&mut self.rng, array)).collect();
        if matches!(self.style, Style::Idioms | Style::Lookups) {
            roles
                .iter_mut()
                .filter(|role| !role.is_readable() || self.rng.bool())
                .for_each(|role| *role = Role::Blocks);
        }
        if self.style == Style::Lookups {
            roles.iter_mut().filter(|role| **role != Role::Blocks).for_each(|role| *role = Role::Shared);
        }
        let last = self.arrays.len() - 1;
        match self.style {
            Style::Hazards => roles[last] = self.pick(&[Role::Shared, Role::Blocks]),
            Style::Turns | Style::Exit | Style::Flags => roles[last] = Role::Blocks,
            _ => {}
        }
        for number in 0..self.rng.usize(2..=5) {
            let array = match (self.style.needs_large_array(), number) {
                (false, _) => self.rng.usize(..self.arrays.len()),
                (true, 0) => last,
                (true, _) => self.rng.usize(last - 1..=last),
            };
            let mut start = self.dialect.view_start(number, array);
            // Otherwise the start is loaded again at each access, as a closure's captured vector is.
            if !self.one_in(4) {
                self.declarations.push(self.dialect.declare_pointer(&format!("view{number}"), &start));
                start = format!("view{number}");
            }
            let length = self.arrays[array].length;
            let is_too_short = roles[array].is_owned() && length / self.threads < MIN_RECORDS;
            let role = if is_too_short { Role::Shared } else { roles[array] };
            let extent = length / if role.is_owned() { self.threads } else { 1 };
            self.views.push(View { array, role, start, extent });
        }
        if self.style.has_containers() {
            let log_length = self.pick(&[1, 1000, 260_000, 600_000]);
            self.declarations.push(self.dialect.declare_own(log_length));
        }
    }

    /// Writes the C function that deals the owners out, and returns its call. An owner that is left out, or that runs
    /// twice, shows in the total.
    fn team(&mut self, number: u64) -> String {
        let schedule = self.pick(&["dynamic", "dynamic", "monotonic: dynamic", "nonmonotonic: dynamic", "guided"]);
        // `support.c` takes any chunk of over three for one that the pass has lengthened.
        let (chunk, threads) = (self.pick(&[1, 1, 2, 3]), self.pick(&[1, 2, 2, 3, 4]));
        let (counter, owners) = (self.pick(&["int", "u32", "long", "u64"]), self.threads);
        // Where threads steal chunks, LLVM's own runtime may lose the last value, in the stock build too.
        let last = if schedule.starts_with("monotonic") { "lastprivate(last)" } else { "private(last)" };
        self.block(format!("static u64 team{number}(u64 thread, void **views, u64 salt) {{"), |phase| {
            phase.line(format!("{counter} owners = {owners} - salt % 4;"));
            phase.line("u64 total = 0, last = 0;");
            phase.line(format!(
                "#pragma omp parallel for schedule({schedule}, {chunk}) num_threads({threads}) \
                 reduction(+: total) {last}"
            ));
            phase.block(format!("for ({counter} owner = 0; owner < owners; owner++) {{"), |phase| {
                phase.line(format!("total += last = mix(phase{number}(owner, views, salt) + owner + 1);"));
            });
            phase.line("return total * 31 + last;");
        });
        format!("run({number}, team{number}, 1);")
    }

    fn rounds(&mut self, number: u64, rounds: u64) {
        let threads = self.threads;
        self.block(self.dialect.count("round", "0", &self.dialect.number(rounds)), |phase| {
            phase.line(phase.dialect.declare("owner", &format!("(thread + round) % {threads}")));
            let nests = if phase.style.needs_large_array() { 1 } else { phase.pick(&[1, 1, 2, 3]) };
            for _ in 0..nests {
                match phase.style {
                    Style::Turns => phase.turns(),
                    Style::Hazards => phase.hazards(),
                    Style::Exit => phase.call = phase.exit(number),
                    Style::Flags => phase.call = phase.raise_flags(number),
                    Style::Idioms => _ = (0..4).find_map(|_| phase.idiom()),
                    Style::Lookups => _ = (0..4).find_map(|_| phase.lookup()),
                    Style::Shapes => phase.block("{".into(), |phase| _ = (0..4).find_map(|_| phase.shape())),
                    Style::Free | Style::Team => phase.nest(threads * rounds),
                }
            }
            if phase.style == Style::Lookups {
                phase.transposition();
            }
            if rounds > 1 {
                let arrivals = format!("({number}, (round + 1) * {threads});");
                let meetings = [
                    "meet();".into(),
                    format!("spin_meet{arrivals}"),
                    format!("fenced_meet{arrivals}"),
                    format!("flag_meet({number}, thread, {threads}, round);"),
                ];
                let meeting = phase.rng.usize(..meetings.len());
                phase.line(&meetings[meeting]);
            }
        });
    }

    /// A loop nest that will be run `repeats` times.
    fn nest(&mut self, repeats: u64) {
        self.temper = Temper { jumps: self.rng.bool(), is_wild: self.one_in(3) };
        let iterations = if self.temper.jumps { self.rng.u64(1_000..12_000) } else { self.rng.u64(5_000..150_000) };
        let shortest = self.views.iter().map(|view| view.extent).min().unwrap_or_default();
        let limit = (iterations / repeats).clamp(16, shortest);
        // The compiler must not know the trip count.
        let trips = self.bind("trips", &format!("{limit} - (salt + thread) % 8"));
        if self.temper.jumps && self.one_in(5) && self.selection(&trips, limit).is_some() {
            return;
        }
        if self.temper.jumps && self.one_in(8) && self.hubs(&trips, limit).is_some() {
            return;
        }
        if self.one_in(3) {
            // Short batches, over which look-ahead runs on.
            let batch = self.pick(&[7, 64, 1024]).min(limit / 3);
            let number = self.name("batch");
            self.block(self.dialect.count(&number, "0", &format!("{trips} / {batch}")), |phase| {
                let (from, to) = (format!("{number} * {batch}"), format!("({number} + 1) * {batch}"));
                for _ in 0..phase.pick(&[1, 1, 2]) {
                    phase.count(&from, &to, limit, Self::statements);
                }
            });
        } else {
            self.count("0", &trips, limit, Self::statements);
        }
    }
}
