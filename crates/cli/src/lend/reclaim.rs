//! When a lender may take a job's memory back.
//!
//! Taking it too early destroys a job, and too late only wastes room. So there are two grounds and no others: the job's
//! agent saw its process end, or for a whole grace the job had no lease and no connection here while etcd was in reach.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use farside_directory::JobState;
use farside_wire::JobId;

/// A longer gap between sweeps means that this lender was not running, and so saw nothing.
const MAX_SWEEP_GAP: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reason {
    Exited,
    Abandoned,
}

pub struct Reclaimer {
    grace: Duration,
    last_sweep: Option<Instant>,
    absent_since: BTreeMap<JobId, Instant>,
}

impl Reclaimer {
    pub fn new(grace: Duration) -> Self {
        Self { grace, last_sweep: None, absent_since: BTreeMap::new() }
    }

    /// Takes each job that holds memory here, with its state and whether it is connected. Returns those that have gone.
    pub fn sweep(&mut self, jobs: impl Iterator<Item = (JobId, JobState, bool)>, now: Instant) -> Vec<(JobId, Reason)> {
        let mut absent_before = std::mem::take(&mut self.absent_since);
        if self.last_sweep.replace(now).is_some_and(|last| now - last > MAX_SWEEP_GAP) {
            absent_before.clear();
        }
        let mut gone = Vec::new();
        for (job, state, connected) in jobs {
            match state {
                JobState::Exited => gone.push((job, Reason::Exited)),
                JobState::Lapsed if !connected => {
                    let since = absent_before.get(&job).copied().unwrap_or(now);
                    self.absent_since.insert(job, since);
                    gone.extend((now - since > self.grace).then_some((job, Reason::Abandoned)));
                }
                JobState::Lapsed | JobState::Running | JobState::Unknown => {}
            }
        }
        gone
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sweeps once a second with a grace of ten, and returns the second at which the job is first given up.
    fn given_up_at(observe: impl Fn(u64) -> Option<(JobState, bool)>) -> Option<u64> {
        let (mut reclaimer, start) = (Reclaimer::new(Duration::from_secs(10)), Instant::now());
        (0..100).find(|&second| {
            observe(second).is_some_and(|(state, connected)| {
                let jobs = std::iter::once((JobId(1), state, connected));
                !reclaimer.sweep(jobs, start + Duration::from_secs(second)).is_empty()
            })
        })
    }

    #[test]
    fn an_exit_counts_at_once_and_absence_after_the_grace() {
        assert_eq!(given_up_at(|_| Some((JobState::Exited, true))), Some(0));
        assert_eq!(given_up_at(|_| Some((JobState::Lapsed, false))), Some(11));
    }

    #[test]
    fn a_lease_a_connection_or_an_outage_each_keep_the_memory() {
        for sign in [(JobState::Running, false), (JobState::Lapsed, true), (JobState::Unknown, false)] {
            assert_eq!(given_up_at(|_| Some(sign)), None);
            assert_eq!(
                given_up_at(|second| Some(if second == 8 { sign } else { (JobState::Lapsed, false) })),
                Some(20)
            );
        }
    }

    #[test]
    fn the_lenders_own_pause_starts_the_grace_again() {
        assert_eq!(given_up_at(|second| (!(3..50).contains(&second)).then_some((JobState::Lapsed, false))), Some(61));
    }
}
