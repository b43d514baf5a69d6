//! Stand-ins for slow links, so that one machine can play a cluster.

pub mod job_link;
pub mod throttle;
