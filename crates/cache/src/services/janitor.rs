//! The one thread that looks after what nobody else does: the size of the process, and lanes whose threads are busy or
//! asleep.

use std::io;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use farside_governor::paging::files::{Files, MappedFiles, Pressure};
use farside_governor::paging::victims::Need;
use farside_store::lanes::Lanes;

use crate::budget::Budget;
use crate::budget::footprint::Measure;
use crate::eviction::Evictor;
use crate::eviction::failures::ARE_OWN_WRITES_OPTIONAL;
use crate::lines::Lines;
use crate::sys::{self, StatusFile};

const TICK: Duration = Duration::from_millis(5);
/// A measure of the rest of the process stands for at least this long, unless a higher one comes.
const PERIOD: Duration = Duration::from_secs(1);
/// How many [turns](crate::Config::after_turnover) the budget has, and a period at most.
const TURNS: u8 = 8;
/// Ticks before a lane that is only reading counts as untended. Its own thread would rather receive the bytes itself,
/// into its own processor self.
const READ_TICKS: u32 = 8;
/// Nothing is evicted for the budget's sake for so long after a write has failed.
const PAUSE_AFTER_FAILURE_NS: u64 = 1_000_000_000;
/// Sockets are measured at one system call each, and this many a tick on average.
const SOCKETS_PER_TICK: usize = 128;
/// And this many while no lane is in use, when they hold little.
const SOCKETS_PER_IDLE_TICK: usize = 4;

/// Returns once the process has been measured, and so the budget has a capacity.
pub(crate) fn start(evictor: &'static Evictor) -> io::Result<()> {
    let (started, has_started) = mpsc::channel();
    sys::spawn("farside-janitor", move || {
        let mut janitor = match StatusFile::open() {
            Ok(status) => Janitor::new(evictor, status),
            Err(error) => return drop(started.send(Err(error))),
        };
        ARE_OWN_WRITES_OPTIONAL.set(true);
        janitor.measure();
        drop(started.send(Ok(())));
        loop {
            std::thread::sleep(TICK);
            janitor.tick();
        }
    })?;
    has_started.recv().map_err(io::Error::other)?
}

/// The highest of some measures, in this period and in the last.
#[derive(Default)]
struct RecentPeak([usize; 2]);

impl RecentPeak {
    fn with(&mut self, bytes: usize) -> usize {
        self.0[0] = self.0[0].max(bytes);
        self.0[0].max(self.0[1])
    }

    fn lower(&mut self, bytes: usize) {
        self.0 = self.0.map(|peak| peak.saturating_sub(bytes));
    }

    fn begin_period(&mut self) {
        self.0 = [0, self.0[0]];
    }
}

struct Janitor {
    budget: &'static Budget,
    lanes: &'static Lanes,
    lines: &'static Lines,
    evictor: &'static Evictor,
    status: StatusFile,
    period_start: Instant,
    /// All that had been evicted at the last turn, and when that was.
    turned: (usize, Instant),
    other: RecentPeak,
    sockets: RecentPeak,
    /// How many must pass their turn before all are measured again.
    sockets_to_go: usize,
    is_a_lane_in_use: bool,
    files: MappedFiles,
    /// For each lane, how long it has had requests in flight without being polled.
    quiet_ticks: Vec<u32>,
}

impl Janitor {
    fn new(evictor: &'static Evictor, status: StatusFile) -> Self {
        let (&Evictor { budget, lanes, lines, .. }, period_start) = (evictor, Instant::now());
        let (other, sockets, sockets_to_go, is_a_lane_in_use, quiet_ticks) = Default::default();
        Self {
            budget,
            lanes,
            lines,
            evictor,
            status,
            period_start,
            turned: (0, period_start),
            other,
            sockets,
            sockets_to_go,
            is_a_lane_in_use,
            files: MappedFiles::default(),
            quiet_ticks,
        }
    }

    fn tick(&mut self) {
        self.measure();
        self.budget.divide();
        while self.evictor.returned.free_oldest(|| false) {}
        self.shrink();
        self.tend_lanes();
        if self.period_start.elapsed() >= PERIOD {
            self.period_start = Instant::now();
            // During pass-through, untouched lines make every measure too low.
            if self.lines.is_intercepting() {
                self.other.begin_period();
            }
            self.sockets.begin_period();
        }
        self.note_turnover();
    }

    fn note_turnover(&mut self) {
        let (evicted_bytes, (turned_bytes, turned_at)) = (self.evictor.evicted_bytes.load(Relaxed), self.turned);
        if evicted_bytes - turned_bytes >= self.budget.total_bytes() / usize::from(TURNS)
            && turned_at.elapsed() >= PERIOD / TURNS.into()
        {
            self.turned = (evicted_bytes, Instant::now());
            (self.evictor.config.after_turnover)();
        }
    }

    /// Takes what is neither lines nor buffers from the budget.
    fn measure(&mut self) {
        let socket_bytes = self.measure_sockets();
        let charged_before = self.budget.charged_bytes();
        let size = self.size();
        let measure = Measure { size, socket_bytes, charged_bytes: charged_before.max(self.budget.charged_bytes()) };
        let socket_bytes = self.sockets.with(socket_bytes.max(self.budget.replies().take_peak_bytes()));
        self.budget.apply_measure(&measure, self.other.with(measure.other_bytes()), socket_bytes);
        self.page_out_files_if_due(size.file_bytes);
    }

    fn size(&mut self) -> sys::ProcessSize {
        self.status.size().unwrap_or_else(|error| sys::broken("measure the process", &error))
    }

    fn page_out_files_if_due(&mut self, file_bytes: usize) {
        let Some(due) = self.files.due(Pressure {
            resident_bytes: file_bytes,
            evicted_bytes: self.evictor.evicted_bytes.load(Relaxed),
            budget_bytes: self.budget.total_bytes(),
            overflows: self.budget.overflows(),
        }) else {
            return;
        };
        let mappings = sys::mappings_of(due);
        mappings.iter().for_each(sys::page_out);
        let left_bytes = self.size().file_bytes;
        if due == Files::Data {
            self.files.note_page_out(file_bytes, left_bytes, mappings.iter().map(Range::len).sum());
        }
        self.other.lower(file_bytes.saturating_sub(left_bytes));
    }

    /// What our sockets hold, or held when they were last looked at.
    fn measure_sockets(&mut self) -> usize {
        let share = if self.is_a_lane_in_use { SOCKETS_PER_TICK } else { SOCKETS_PER_IDLE_TICK };
        self.sockets_to_go = self.sockets_to_go.saturating_sub(share);
        if self.sockets_to_go > 0 {
            return self.budget.usage().socket_bytes;
        }
        self.sockets_to_go = farside_shelter::all().count();
        farside_shelter::all().map(sys::socket_bytes).sum()
    }

    /// Evicts until the charge fits again, after the rest of the process has grown.
    fn shrink(&self) {
        // In an outage each write fails at once.
        let has_failed = || self.evictor.failures.any_since(sys::now_ns().saturating_sub(PAUSE_AFTER_FAILURE_NS));
        while self.budget.charged_bytes() > self.budget.capacity_bytes()
            && !has_failed()
            && self.evictor.free_some(Need::Demand, 0)
        {}
    }

    fn tend_lanes(&mut self) {
        self.is_a_lane_in_use = false;
        for (index, lane) in self.lanes.iter().enumerate() {
            if index == self.quiet_ticks.len() {
                self.quiet_ticks.push(0);
            }
            let quiet_ticks = &mut self.quiet_ticks[index];
            let (was_polled, is_busy) = (lane.take_was_polled(), lane.is_busy());
            self.is_a_lane_in_use |= was_polled || is_busy;
            *quiet_ticks = if was_polled || !is_busy { 0 } else { *quiet_ticks + 1 };
            if *quiet_ticks >= if lane.is_writing() { 1 } else { READ_TICKS } {
                lane.tend();
                lane.take_was_polled();
            }
        }
    }
}
