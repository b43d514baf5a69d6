//! A job that wakes, and does not find its data where it was, must not give up before it has seen a list of the lenders.
//!
//! All that it knows may have been replaced meanwhile, in good order. If the directory is down just then, its data is whole, and only has to be found.

use std::time::Duration;

/// Lenders move nothing for a job that is away for less than this.
pub const LEAST_ABSENCE: Duration = Duration::from_secs(2);
/// Within this time a job has noticed which lenders are gone, and a working directory has answered.
pub const SETTLING_TIME: Duration = Duration::from_secs(5);

/// What the user is told once the job has waited for [`SETTLING_TIME`].
pub const WAITING: &str =
    "this job was suspended, and lenders that it knew no longer answer. It waits for etcd to name the present ones";

#[derive(Default)]
pub(crate) struct Waking {
    /// `None` once the job knows where it stands.
    woke_at: Option<Duration>,
    has_told: bool,
}

impl Waking {
    /// Takes the real time that has just passed unattended, and says whether that was a suspension.
    pub fn handle_gap(&mut self, gap: Duration, now: Duration) -> bool {
        let has_woken = gap >= LEAST_ABSENCE;
        if has_woken {
            *self = Self { woke_at: Some(now), has_told: false };
        }
        has_woken
    }

    /// The job has a list that is newer than its waking.
    pub fn handle_members(&mut self) {
        self.woke_at = None;
    }

    /// Returns what the user should be told.
    pub fn handle_review(&mut self, lacks_lenders: bool, now: Duration) -> Option<&'static str> {
        self.woke_at.take_if(|at| !lacks_lenders && now - *at >= SETTLING_TIME);
        let is_late = self.woke_at.is_some_and(|at| now - at >= SETTLING_TIME);
        (is_late && !std::mem::replace(&mut self.has_told, true)).then_some(WAITING)
    }

    pub fn is_unsure(&self) -> bool {
        self.woke_at.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_job_that_lacks_its_lenders_waits_for_a_list_however_long_that_takes() {
        let mut waking = Waking::default();
        waking.handle_gap(LEAST_ABSENCE, Duration::ZERO);
        assert_eq!(waking.handle_review(true, Duration::from_hours(1000)), Some(WAITING));
        assert!(waking.is_unsure());
        waking.handle_members();
        assert!(!waking.is_unsure());
    }
}
