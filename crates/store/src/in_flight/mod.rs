//! Every bound on what a job has in flight, and the counts that are held against them.
//!
//! Bytes that wait in a socket take the kernel's memory, so the job's budget sets some aside: its [`SocketShare`]. The sizes of the
//! sockets' buffers and the windows of [prefetches] and [writes] all follow from that one number. Beyond these, a request waits only
//! for its lender's credit and for a connection.

mod prefetches;
mod writes;

use farside_abi::LINE_BYTES;

pub(crate) use self::prefetches::{PrefetchWindow, window_bytes};
pub(crate) use self::writes::SendWindow;

/// The most that one thread keeps for its writes in flight. A line goes to one pair of lenders, so it takes several to keep a few busy
/// while the thread fills the next.
pub const LANE_WRITE_BYTES: usize = 3 * LINE_BYTES;

/// The part of a job's local memory that is set aside for its sockets' buffers.
#[derive(Clone, Copy, Debug)]
pub struct SocketShare {
    /// Its size.
    pub bytes: usize,
}

impl SocketShare {
    /// The most that prefetches may have in flight. A small share can give them more, as only a part of each line fits a socket there.
    pub fn prefetch_bytes(self) -> usize {
        self.write_bytes().max(self.bytes.min(6 * LINE_BYTES))
    }

    /// The most that writes may have in flight, counted for each socket that they are sent on.
    pub fn write_bytes(self) -> usize {
        self.bytes / 4 * 3
    }

    /// The size that the job must give its sockets' receive buffers, if any. A small budget cannot spare a line for each thread's
    /// reply, so most of that waits at its lender. The budget bounds the *peak* resident size plus the sockets, so evicting for
    /// replies afterwards is not enough: those of sixteen threads take two thirds of the share. The least budget is for four threads.
    pub fn receive_buffer_bytes(self) -> Option<usize> {
        Some((self.bytes / 24).max(256 << 10)).filter(|&bytes| bytes < LINE_BYTES)
    }

    /// The size that the job must give its sockets' send buffers. Each of sixteen threads may fill two, one for each copy, and those
    /// must fit the share. The least budget is for four threads, and smaller buffers would hold only a packet or two.
    pub fn send_buffer_bytes(self) -> usize {
        (self.bytes / 32).max(192 << 10)
    }
}

/// The most requests that one lane has in flight. Each has some 700 bytes of records, in tables that never shrink, and grow by doubling.
/// So each core may have one for every 16 KiB of the budget.
pub(crate) fn max_lane_requests(budget_bytes: usize, cores: usize) -> usize {
    1 << (budget_bytes / (16 << 10) / cores).clamp(256, 8192).ilog2()
}
