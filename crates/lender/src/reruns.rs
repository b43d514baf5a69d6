//! What jobs and their reruns leave with a lender, for a job that cannot read the directory. It has no sockets and no clock.
//!
//! **Invariant:** once a lender has answered a job's rerun, has heard of the job's end, or has [retired](Book::retire), it never says yes to that job again.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use farside_wire::JobId;
use serde::{Deserialize, Serialize};

/// More jobs than a large cluster runs and replaces while one job is cut off.
const MAX_JOBS: usize = 1 << 14;
/// A job whose plea finds no room sends it again.
const MAX_PLEAS: usize = 256;

/// Why a job is not to go on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fate {
    /// The text names the rerun.
    Replaced(String),
    /// It has been taken for dead, so the lenders have dropped its heaps.
    Forgotten,
}

/// What a job has said of itself. The greater of two claims is the later.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Claim {
    /// Grows with each change to the job's witnesses, or to the next field.
    pub generation: u64,
    /// Some of its processes would show no life if its helpers were killed.
    pub has_unseen_processes: bool,
}

/// What a lender is asked about a job.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Question {
    /// From the job: whether it may go on.
    MayRun {
        /// The job that asks.
        job: JobId,
        /// What its rerun is to learn.
        claim: Claim,
        /// What the lender needs to ask the directory in the job's place. A later answer has the outcome.
        plea: Option<String>,
    },
    /// From a rerun: the job may not.
    Replace {
        /// The job that is to end.
        job: JobId,
        /// Names the rerun.
        by: String,
    },
    /// From an operator: the job is taken for dead. No rerun will look for it any more.
    Forget {
        /// The job that is to end, if it lives after all.
        job: JobId,
    },
}

/// The answer to any [`Question`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Answer {
    /// `None` is a yes.
    pub fate: Option<Fate>,
    /// The latest that the job has made to this lender.
    pub claim: Claim,
    /// The directory's last yes to a plea.
    pub relayed: Option<Relayed>,
}

/// A yes that a lender has had from the directory.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Relayed {
    /// How long ago it asked.
    pub age: Duration,
    /// That of the job's entry, which the directory had by then.
    pub generation: u64,
}

/// What a lender that has left was told of unseen processes.
pub type Farewell = Vec<(JobId, Claim)>;

#[derive(Default)]
struct Notes {
    fate: Option<Fate>,
    claim: Claim,
    /// When the directory was asked, and the generation that it had.
    relayed: Option<(Instant, u64)>,
}

/// One lender's notes on jobs. They end with it, and so does its part as their witness.
#[derive(Default)]
pub struct Book {
    notes: BTreeMap<JobId, Notes>,
    /// The keys of `notes`, oldest first.
    jobs: VecDeque<JobId>,
    /// The latest jobs whose exit the directory has shown, oldest first. They are so many that they would crowd the notes out.
    ended: VecDeque<(JobId, Fate)>,
    pleas: BTreeMap<JobId, String>,
    is_retired: bool,
}

impl Book {
    /// `None` once it has retired.
    pub fn answer(&mut self, question: Question, now: Instant) -> Option<Answer> {
        if self.is_retired {
            return None;
        }
        let notes = match question {
            Question::MayRun { job, claim, plea } => {
                if let Some(plea) = plea.filter(|_| self.pleas.len() < MAX_PLEAS) {
                    self.pleas.insert(job, plea);
                }
                let end = self.ended.iter().find(|(ended, _)| *ended == job).map(|(_, fate)| fate.clone());
                let notes = self.notes_on(job);
                notes.claim = notes.claim.max(claim);
                notes.fate = notes.fate.take().or(end);
                notes
            }
            Question::Replace { job, by } => {
                let notes = self.notes_on(job);
                notes.fate = Some(Fate::Replaced(by));
                notes
            }
            Question::Forget { job } => {
                let notes = self.notes_on(job);
                notes.fate.get_or_insert(Fate::Forgotten);
                notes
            }
        };
        let relayed =
            notes.relayed.map(|(at, generation)| Relayed { age: now.saturating_duration_since(at), generation });
        Some(Answer { fate: notes.fate.clone(), claim: notes.claim, relayed })
    }

    /// Notes that the directory has the notice of a job's exit. A job that was silent may yet wake, and find no directory.
    pub fn note_end(&mut self, job: JobId, fate: Fate) {
        if self.ended.len() == MAX_JOBS {
            self.ended.pop_front();
        }
        self.ended.push_back((job, fate));
    }

    /// The latest plea of each job that has made one since the last call.
    pub fn take_pleas(&mut self) -> Vec<String> {
        std::mem::take(&mut self.pleas).into_values().collect()
    }

    /// Notes what the directory has said of a job whose entry it had in this `generation`, when it was asked at `asked_at`.
    pub fn note_relayed(&mut self, job: JobId, generation: u64, asked_at: Instant, fate: Option<Fate>) {
        let notes = self.notes_on(job);
        if fate.is_none() {
            notes.relayed = Some((asked_at, generation));
        } else if notes.fate.is_none() {
            notes.fate = fate;
        }
    }

    /// Answers nobody any more, and returns what reruns must still be able to learn.
    pub fn retire(&mut self) -> Farewell {
        self.is_retired = true;
        let claims = self.notes.iter().map(|(&job, notes)| (job, notes.claim));
        claims.filter(|(_, claim)| claim.has_unseen_processes).collect()
    }

    fn notes_on(&mut self, job: JobId) -> &mut Notes {
        if !self.notes.contains_key(&job) {
            self.jobs.push_back(job);
            if self.jobs.len() > MAX_JOBS
                && let Some(oldest) = self.jobs.pop_front()
            {
                self.notes.remove(&oldest);
            }
        }
        self.notes.entry(job).or_default()
    }
}
