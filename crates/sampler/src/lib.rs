//! Samples what a job's threads are doing, and from where in the program.
//!
//! A thread says what it is doing for Farside with [`enter`], which costs two stores, and counts events with [`count`].
//! A hundred times a second the sampler's thread looks at every thread's word, which gives the time of each activity.
//! It also asks one thread for its stack, which that thread copies as it returns to the program. The stack stands for
//! all that the thread has spent in that way since its last one. The job's agent turns stacks into source lines.
//!
//! **Invariant: the program cannot tell.** There are no signals and no `ptrace`, so no system call is interrupted. The
//! sampler's files are in a descriptor table of its own. A thread that copies its stack allocates nothing, waits for no
//! lock and keeps `errno`.

mod slot;
mod stack;
mod ticker;

pub use farside_launch::Cost;
pub use slot::{
    FaultScope, Scope, count, enter, mark_own_thread, own_fault_time, own_time_in, own_waits, serve_fault, step_out,
    totals,
};
pub use ticker::{start, take_samples};
