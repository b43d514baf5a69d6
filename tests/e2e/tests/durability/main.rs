//! A job's data stays right under load, and while lenders fail.

mod exhaustion;
mod handovers;
mod heap_fuzz;
mod lender_faults;
mod repair;
mod suspension;
mod syncs;
mod torture;
mod unsent_writes;
