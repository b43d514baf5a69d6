//! What the budget has to hold beside lines and buffers: the rest of the process, page tables, and socket buffers.
//!
//! Lines and buffers are charged one by one. Everything else is *measured*, by the janitor, and taken out of what they
//! may use. A measure comes after the growth that it sees, so a *slack* is kept free, and whatever of ours could outgrow
//! the slack between two measures is bounded or announced:
//!
//! | What grows | With | How it stays in the budget |
//! |---|---|---|
//! | lines' records, the heap's tables | the heap | announced before it is made; past a third of the budget, allocation is refused |
//! | the heap's bitmaps | scattered frees | announced; past an allowance they are kept in far memory |
//! | page tables | lines that are mapped in part | the number of such lines is bounded |
//! | replies in sockets | reads in flight | [counted](Replies) before they are asked for; prefetches have a window, which is part of the slack |
//! | writes in sockets | threads that evict | each socket's send buffer is a small share of the budget; beyond a job-wide window, a lane has one in flight |
//! | the program's stacks and globals | the program | measured; the job says so if they do not fit |
//! | lines that a device holds | the program | charged like others, [unless they crowd those out](super::crowding) |

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use farside_abi::LINE_BYTES;
use farside_store::SocketShare;

use crate::address::PAGE_BYTES;
use crate::sys::{self, ProcessSize};

/// Lines get this much beside what is borrowed, even if the rest of the process leaves them nothing.
pub(crate) const MIN_LINE_BYTES: usize = 4 * LINE_BYTES;
/// The most local memory that a committed line needs for its record and, in an arena, for the heap's tables.
const METADATA_BYTES_PER_LINE: usize = 2 << 10;
/// Those may take this fraction of the budget.
const METADATA_DIVISOR: usize = 3;

/// What is kept free of the budget: for socket buffers, and for what the rest may grow by between two measures.
fn slack_bytes(budget_bytes: usize) -> usize {
    ((4 << 20) + budget_bytes / 20).min((64 << 20) + budget_bytes / 200)
}

/// The least budget in which a cache can work beside `kept_bytes` that cannot be evicted.
pub fn least_budget_beside(kept_bytes: usize) -> usize {
    let bytes = kept_bytes + 2 * MIN_LINE_BYTES;
    bytes + slack_bytes(bytes)
}

/// The part of the slack that is for socket buffers.
pub fn socket_share(budget_bytes: usize) -> SocketShare {
    SocketShare { bytes: slack_bytes(budget_bytes) / 3 * 2 }
}

/// How many lines may be mapped in part, each with a page table of its own. At 8% local, all of them may.
pub(crate) fn most_split_lines(budget_bytes: usize) -> usize {
    ((1 << 20) + budget_bytes / 40) / PAGE_BYTES
}

/// The largest heap whose metadata leaves the budget room to work in.
pub(crate) fn most_committed_bytes(budget_bytes: usize) -> usize {
    (budget_bytes / METADATA_DIVISOR / METADATA_BYTES_PER_LINE).saturating_mul(LINE_BYTES)
}

/// One measure of the process.
#[derive(Clone, Copy)]
pub(crate) struct Measure {
    pub size: ProcessSize,
    pub socket_bytes: usize,
    /// What lines and buffers were charged meanwhile.
    pub charged_bytes: usize,
}

impl Measure {
    /// What the budget bounds.
    pub fn local_bytes(&self) -> usize {
        self.size.resident_bytes + self.size.page_table_bytes + self.socket_bytes
    }

    /// Code, stacks, globals and metadata. It is too low while memory is charged but not yet touched.
    pub fn other_bytes(&self) -> usize {
        self.size.resident_bytes.saturating_sub(self.charged_bytes)
    }
}

/// A measured size, and the highest that it has been.
#[derive(Default)]
pub(crate) struct Gauge {
    now: AtomicUsize,
    peak: AtomicUsize,
}

impl Gauge {
    fn set(&self, bytes: usize) {
        self.now.store(bytes, Relaxed);
        self.peak.fetch_max(bytes, Relaxed);
    }

    pub fn bytes(&self) -> usize {
        self.now.load(Relaxed)
    }

    pub fn peak_bytes(&self) -> usize {
        self.peak.load(Relaxed)
    }
}

/// What the replies that have been asked for would take in sockets, if all came while no thread had a core.
#[derive(Default)]
pub(crate) struct Replies {
    bytes: AtomicUsize,
    /// The highest since the last measure.
    peak_bytes: AtomicUsize,
    /// How much the budget's capacity leaves for sockets.
    allowed_bytes: AtomicUsize,
}

impl Replies {
    /// Counts one more. Returns how much more the capacity must leave for sockets.
    pub fn add(&self, bytes: usize) -> usize {
        let total_bytes = self.bytes.fetch_add(bytes, Relaxed) + bytes;
        let raise = |most: &AtomicUsize| match most.load(Relaxed) {
            old_bytes if old_bytes >= total_bytes => 0,
            _ => total_bytes.saturating_sub(most.fetch_max(total_bytes, Relaxed)),
        };
        raise(&self.peak_bytes);
        raise(&self.allowed_bytes)
    }

    pub fn remove(&self, bytes: usize) {
        self.bytes.fetch_sub(bytes, Relaxed);
    }

    /// The highest since the last call.
    pub fn take_peak_bytes(&self) -> usize {
        self.peak_bytes.swap(0, Relaxed).max(self.bytes.load(Relaxed))
    }
}

/// The latest measures.
#[derive(Default)]
pub(crate) struct Footprint {
    pub other: Gauge,
    pub page_tables: Gauge,
    pub sockets: Gauge,
    /// The resident size, page tables and socket buffers together: what the budget bounds.
    pub total: Gauge,
    pub replies: Replies,
    has_said_excess: AtomicBool,
}

impl Footprint {
    pub fn record(&self, measure: &Measure, other_bytes: usize) {
        self.other.set(other_bytes);
        self.page_tables.set(measure.size.page_table_bytes);
        self.sockets.set(measure.socket_bytes);
        self.total.set(measure.local_bytes().max(measure.size.peak_bytes));
    }

    /// Says so, once, if the `total_bytes` of the recorded measure are beyond the bound.
    pub fn check(&self, total_bytes: usize, bound_bytes: usize, stuck_bytes: usize) {
        if total_bytes <= bound_bytes || self.has_said_excess.swap(true, Relaxed) {
            return;
        }
        let mib = |bytes: usize| bytes.div_ceil(1 << 20);
        let (stuck, cure) = match mib(stuck_bytes) {
            0 => (String::new(), "move large arrays to the heap"),
            mib => (
                format!(
                    "{mib} MiB that are pinned for a device (io_uring_register, direct I/O, RDMA), hold a robust \
                     mutex or a futex that is in use, or have changed beside a forked child in a full cluster, "
                ),
                "pin less if it pins any",
            ),
        };
        sys::post(format_args!(
            "this job has exceeded its --local-memory of {} MiB, and goes on with {} MiB. These cannot be evicted: \
             {stuck}{} MiB of stacks, global variables, code, mapped files and metadata, {} MiB of page tables, {} MiB \
             of socket buffers, and {} MiB for far memory to pass through. Raise --local-memory, or {cure}",
            mib(bound_bytes),
            mib(total_bytes),
            mib(self.other.bytes()),
            mib(self.page_tables.bytes()),
            mib(self.sockets.bytes()),
            mib(MIN_LINE_BYTES),
        ));
    }

    /// Allows replies their room, and returns how much of the budget is not for lines and buffers, by the recorded measure.
    pub fn set_aside(&self, budget_bytes: usize, socket_bytes: usize) -> usize {
        self.replies.allowed_bytes.store(socket_bytes.max(socket_share(budget_bytes).bytes), Relaxed);
        let kernel_bytes = self.page_tables.bytes() + socket_bytes.saturating_sub(socket_share(budget_bytes).bytes);
        self.other.bytes() + kernel_bytes + slack_bytes(budget_bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lines_that_all_threads_and_prefetches_wait_for_fit_the_slack() {
        /// The kernel lets one more packet into a buffer that is not quite full.
        const PACKET_BYTES: usize = 64 << 10;
        for budget_bytes in (48..16 << 10).map(|mib| mib << 20) {
            let threads = if budget_bytes < 128 << 20 { 4 } else { 16 };
            let each_bytes =
                socket_share(budget_bytes).receive_buffer_bytes().map_or(LINE_BYTES, |bytes| bytes + PACKET_BYTES);
            let bytes = (threads + socket_share(budget_bytes).prefetch_bytes() / LINE_BYTES) * each_bytes;
            assert!(bytes + LINE_BYTES / 2 <= slack_bytes(budget_bytes), "in {} MiB", budget_bytes >> 20);
        }
    }

    #[test]
    fn replies_beyond_the_allowance_take_room_once() {
        let replies = Replies { allowed_bytes: AtomicUsize::new(3), ..Replies::default() };
        assert_eq!([2, 2, 2].map(|bytes| replies.add(bytes)), [0, 1, 2]);
        replies.remove(4);
        assert_eq!(replies.add(2), 0);
        assert_eq!([(); 2].map(|()| replies.take_peak_bytes()), [6, 4]);
    }
}
