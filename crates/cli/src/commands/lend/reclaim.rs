//! When a lender may take a job's memory back.
//!
//! Taking it too early destroys a job, and too late only wastes room. The job's agent may order it, when the heap has ended.
//! Otherwise there are two grounds: etcd has the notice of the job's exit, or the job has said goodbye and closed its connections.
//!
//! A job is *abandoned* if for a whole grace it had no lease and no connection here while etcd was in reach, and was not
//! [found alive](farside_cluster::liveness_probe). It may still be alive, so it keeps its memory until someone would be refused for want of it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use farside_cluster::directory::JobState;
use farside_wire::JobId;

/// A longer gap between sweeps means that this lender was not running, and so saw nothing.
const MAX_SWEEP_GAP: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reason {
    Exited,
    SaidGoodbye,
    /// It is abandoned, and has only an empty account.
    HoldsNothing,
}

/// What a lender knows of a job.
#[derive(Clone, Copy)]
pub struct Signs {
    pub state: JobState,
    pub is_connected: bool,
    pub has_said_goodbye: bool,
    pub holds_memory: bool,
}

#[derive(Default)]
pub struct Sweep {
    /// The jobs to reclaim now.
    pub gone: Vec<(JobId, Reason)>,
    /// Those to reclaim if their room is needed.
    pub abandoned: BTreeSet<JobId>,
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

    /// Takes each job that has an account here.
    pub fn sweep(&mut self, jobs: impl Iterator<Item = (JobId, Signs)>, now: Instant) -> Sweep {
        let mut absent_before = std::mem::take(&mut self.absent_since);
        if self.last_sweep.replace(now).is_some_and(|last| now - last > MAX_SWEEP_GAP) {
            absent_before.clear();
        }
        let Sweep { mut gone, mut abandoned } = Sweep::default();
        for (job, Signs { state, is_connected, has_said_goodbye, holds_memory }) in jobs {
            match state {
                JobState::Exited => gone.push((job, Reason::Exited)),
                _ if is_connected => {}
                _ if has_said_goodbye => gone.push((job, Reason::SaidGoodbye)),
                JobState::Lapsed => {
                    let since = absent_before.get(&job).copied().unwrap_or(now);
                    self.absent_since.insert(job, since);
                    match (now - since > self.grace, holds_memory) {
                        (true, true) => _ = abandoned.insert(job),
                        (true, false) => gone.push((job, Reason::HoldsNothing)),
                        (false, _) => {}
                    }
                }
                JobState::Running | JobState::Unknown => {}
            }
        }
        Sweep { gone, abandoned }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sweeps once a second with a grace of ten, and returns the second at which the job is first given up.
    fn given_up_at(observe: impl Fn(u64) -> Option<(JobState, bool)>) -> Option<u64> {
        let (mut reclaimer, start) = (Reclaimer::new(Duration::from_secs(10)), Instant::now());
        (0..100).find(|&second| {
            observe(second).is_some_and(|(state, is_connected)| {
                let signs = Signs { state, is_connected, has_said_goodbye: false, holds_memory: true };
                let sweep = reclaimer.sweep(std::iter::once((JobId(1), signs)), start + Duration::from_secs(second));
                assert!(sweep.gone.is_empty() || state == JobState::Exited);
                !(sweep.gone.is_empty() && sweep.abandoned.is_empty())
            })
        })
    }

    #[test]
    fn an_exit_counts_at_once_and_absence_after_the_grace() {
        assert_eq!(given_up_at(|_| Some((JobState::Exited, true))), Some(0));
        assert_eq!(given_up_at(|_| Some((JobState::Lapsed, false))), Some(11));
    }

    #[test]
    fn a_goodbye_counts_once_the_last_connection_has_closed() {
        for state in [JobState::Running, JobState::Lapsed, JobState::Unknown] {
            for is_connected in [true, false] {
                let signs = Signs { state, is_connected, has_said_goodbye: true, holds_memory: true };
                let sweep = Reclaimer::new(Duration::MAX).sweep(std::iter::once((JobId(1), signs)), Instant::now());
                assert_eq!(sweep.gone.is_empty(), is_connected);
            }
        }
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
