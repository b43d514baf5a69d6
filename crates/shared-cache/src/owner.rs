//! What the shared cache needs from the owner of the lines.

use farside_critical::SpinWait;

use crate::fetch::Fetch;
use crate::occupancy::Occupancy;
use crate::outbox::Transfer;

/// Which lines are shared. Any address may be asked about, far or not.
pub trait Lines {
    /// Whether the line of an address is shared now. The load must be sequentially consistent, as must the store that
    /// begins a recall. It is called under spin locks, so it takes no lock.
    fn is_shared(&self, address: usize) -> bool;

    /// Whether it is shared, and not only for loads. It is called as [`is_shared`](Self::is_shared) is.
    fn takes_stores(&self, address: usize) -> bool {
        self.is_shared(address)
    }

    /// If the line is shared only for loads, returns when that has ceased for a moment, in one way or the other.
    fn allow_stores(&self, _address: usize) {}

    /// The occupancy of a far address's line, which the owner opens and closes.
    fn occupancy(&self, address: usize) -> &Occupancy;

    /// Whether the line is shared, or [`share`](Self::share) would probably make it so. It takes no lock.
    fn would_share(&self, address: usize) -> bool;

    /// Shares the line, unless the address is better used in place. Says whether it was shared for a moment.
    fn share(&self, address: usize) -> bool;
}

/// The calling thread's way to the lenders.
pub trait Lenders: Copy {
    /// A request in flight.
    type Ticket;

    /// The number of the slab that holds an address, and its offset there. A shared line keeps its place.
    fn place(self, address: usize) -> Option<(u32, u32)>;

    /// Starts a round. [`Fetch::end`] is to be called, with signals blocked, before the ticket is done. Unless the program needs the
    /// sectors now, the round may fail.
    fn fetch(self, fetch: Fetch, is_needed: bool) -> Self::Ticket;

    /// Starts to scatter a masked part to each offset. [`Transfer::written`] is to be called once both copies have them,
    /// or else [`Transfer::not_written`].
    fn write_back(self, transfers: Vec<Transfer>);

    /// Waits for a request.
    fn finish(self, ticket: Self::Ticket);

    /// Waits for the writes that this thread has in flight now.
    fn finish_own_writes(self);

    /// Moves every thread's writes along, and pauses.
    fn help_writes(self, wait: &mut SpinWait);

    /// Blocks this thread's signals for as long as the result lives.
    fn block_signals(self) -> impl Sized;

    /// Runs `serve`, which returns how many bytes it fetched for a miss, and accounts for the wait.
    fn count_miss(self, serve: impl FnOnce() -> usize);
}
