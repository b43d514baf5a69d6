//! A job's processes may do what stock ones may: fork, exec, set limits and give up rights.

mod addresses;
mod confined;
mod descriptors;
mod dormant_steps;
mod forks;
mod gate;
mod hard_limits;
mod helpers;
mod last_commands;
mod orphans;
mod pools;
mod process;
mod steps;
mod stops;
mod workers;
