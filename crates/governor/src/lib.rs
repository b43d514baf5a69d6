//! The run-time policy. The plan proposes, and the run decides.
//!
//! A profile of a small input is only a guess about the large one. So nothing in a plan is trusted for long:
//!
//! | Module | Decides | From |
//! |---|---|---|
//! | [`escape`] | when a loop that crawls moves to another version | its round trips, and what each version has cost |
//! | [`footprint`] | what page faults would cost a loop | the addresses that its sections move |
//! | [`batch`] | how many iterations a runahead slice covers at once | what became of its last batches |
//! | [`budget`] | which objects are pinned, and how large buffers may grow | time saved for each byte |
//! | [`grants`] | how the rest is divided between paged memory and other keepers of data | the time that each has at stake |
//! | [`line`](mod@line) | whether a line is served by pages, whole, or by sectors | its faults, and how soon such a choice was undone |
//! | [`trips`] | which shared lines are mapped after all | their share of the small round trips |
//! | [`paging`] | which pages a fault takes, and which leave first | what they look like, their ages, and how soon they were wanted back |
//! | [`runs`] | how much an unpredicted miss fetches | the last few misses |
//! | [`allowance`] | how much time packing may take | time spent waiting |
//!
//! **Invariant:** this crate has no clock, no I/O and no `unsafe`, and touches no memory of the program. Figures go in and
//! decisions come out, so recorded runs can be replayed through it. No decision can change a program's results.

#![forbid(unsafe_code)]

pub mod allowance;
pub mod backoff;
pub mod batch;
pub mod budget;
pub mod escape;
pub mod footprint;
pub mod grants;
pub mod line;
pub mod paging;
pub mod processes;
pub mod runs;
pub mod trips;
