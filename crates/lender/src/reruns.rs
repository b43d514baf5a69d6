//! A lender tells a job which cannot read the directory whether a rerun has replaced it. The rerun tells the lender.

use std::collections::VecDeque;

use farside_wire::JobId;
use serde::{Deserialize, Serialize};

/// More than a large cluster replaces while one job is cut off. A job that is forgotten here has no account either.
const MAX_REPLACED_JOBS: usize = 1024;

/// What a lender knows of a job's fate.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fate {
    /// The text names the rerun.
    Replaced(String),
    /// The job has an account here. So it has stayed listed, and a rerun would have found it.
    Kept,
    /// The lender has no account of the job, and has heard of no rerun.
    Unknown,
}

/// What jobs and their reruns have left for each other.
#[derive(Default)]
pub(crate) struct ReplacedJobs {
    /// The latest jobs that were replaced, each with the name of its rerun.
    replaced: VecDeque<(JobId, String)>,
    /// The latest jobs that have started a program without the runtime while they could not tell etcd.
    with_unseen: VecDeque<JobId>,
}

impl ReplacedJobs {
    pub fn insert(&mut self, job: JobId, by: String) {
        self.replaced.truncate(MAX_REPLACED_JOBS - 1);
        self.replaced.push_front((job, by));
    }

    /// Says whether the job has ever said that it `has_any` unseen processes.
    pub fn note_unseen(&mut self, job: JobId, has_any: bool) -> bool {
        let is_known = self.with_unseen.contains(&job);
        if has_any && !is_known {
            self.with_unseen.truncate(MAX_REPLACED_JOBS - 1);
            self.with_unseen.push_front(job);
        }
        is_known || has_any
    }

    pub fn fate(&self, job: JobId, has_account: bool) -> Fate {
        match self.replaced.iter().find(|(replaced, _)| *replaced == job) {
            Some((_, by)) => Fate::Replaced(by.clone()),
            None if has_account => Fate::Kept,
            None => Fate::Unknown,
        }
    }
}
