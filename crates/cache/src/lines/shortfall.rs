//! How much more memory would keep what the job fetches again and again. journal/rescuing-a-job.md has how well that is known.
//!
//! A line is *in demand* while threads have had to wait for it in two different ticks of the last few seconds. A sweep passes a line once, and a
//! table that is read at random has faults in all of its lines. The shortfall is what those lines lack at one moment.

use farside_abi::LINE_BYTES;

use super::{LineGuard, Lines};
use crate::protocol::{Backing, State};
use crate::sys;

const TICK_NS: u64 = 500_000_000;
/// The time in which the agent judges whether a job thrashes.
const WINDOW_TICKS: u32 = 10;

/// When a thread has last waited for one line.
#[derive(Default)]
pub(super) struct Demand {
    /// 0 if none has.
    tick: u32,
    /// The line is on the list of those in demand.
    is_listed: bool,
}

impl Demand {
    fn is_recent(&self, now: u32) -> bool {
        self.tick != 0 && now.saturating_sub(self.tick) <= WINDOW_TICKS
    }
}

impl LineGuard<'_> {
    /// Call it whenever a thread has to wait for some of the line. Few calls get beyond a comparison.
    pub fn note_demand(&mut self) {
        let now = tick();
        if self.demand.tick == now || self.machine().backing != Backing::Stored {
            return;
        }
        if self.demand.is_recent(now) && !std::mem::replace(&mut self.demand.is_listed, true) {
            self.lines.in_demand.lock().push(self.id);
        }
        self.demand.tick = now;
    }
}

impl Lines {
    /// About how much more room would spare the job its repeated faults. It waits for no line, and forgets those that are no
    /// longer in demand.
    pub fn shortfall_bytes(&self) -> usize {
        let (mut listed, now, mut bytes) = (std::mem::take(&mut *self.in_demand.lock()), tick(), 0);
        listed.retain(|&id| {
            let Some(mut line) = self.try_line(id) else { return true };
            line.demand.is_listed = line.demand.is_recent(now) && line.state() != State::Vacant;
            if line.demand.is_listed {
                bytes += LINE_BYTES - line.pages().mapped.bytes();
            }
            line.demand.is_listed
        });
        self.in_demand.lock().append(&mut listed);
        bytes
    }
}

fn tick() -> u32 {
    u32::try_from(sys::now_ns() / TICK_NS + 1).unwrap_or(u32::MAX)
}
