//! Starting, watching, rescuing and ending a job.

mod agent_restarts;
mod background_steps;
mod budgets;
mod endings;
mod learning;
mod rehearse;
mod report;
mod reruns;
mod rescue;
mod retries;
mod run;
mod scheduling;
mod shared_reservations;
mod standstill;
mod trees;
mod visibility;
mod without_an_agent;
