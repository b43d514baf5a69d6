//! What is known and decided about a cluster as a whole: its members, its jobs and their reservations.
//!
//! The commands and a job's agent use it. **Invariant:** nothing here is on the data path.

pub mod admission;
pub mod bridge;
pub mod cluster;
pub mod directory;
pub mod host;
pub mod jobs;
pub mod liveness_probe;
pub mod monitoring;
pub mod placement;
pub mod reruns;
pub mod risks;
pub mod transient;
pub mod values;
pub mod variables;
