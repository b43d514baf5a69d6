//! The answer to `/health`.
//!
//! Supervisors restart what fails its check, and a restart loses a lender's copies. So only a process that serves nothing
//! fails. Other trouble is a warning, with status 200.

use farside_launch::Stats;
use serde_json::json;

use crate::values::show_size;

/// How a lender or a job is doing.
pub enum Health {
    /// With what an operator should know, if anything.
    Serving(Vec<String>),
    /// With the reason.
    Failing(String),
}

impl Health {
    /// The HTTP status, and the JSON body.
    pub fn response(self) -> (u16, String) {
        let (code, status, notes) = match self {
            Self::Serving(notes) if notes.is_empty() => (200, "pass", notes),
            Self::Serving(notes) => (200, "warn", notes),
            Self::Failing(note) => (503, "fail", vec![note]),
        };
        (code, format!("{}\n", json!({ "status": status, "notes": notes })))
    }
}

/// A job's health, from its figures if it has answered.
pub fn of_job(stats: Option<&Stats>) -> Health {
    let Some(stats) = stats else { return Health::Failing("the job does not answer".to_owned()) };
    let risks = [
        (stats.under_replicated_bytes, "has fewer than two copies in reach"),
        (stats.no_standby_bytes, "has no room set aside for its repair"),
    ];
    let present = risks.into_iter().filter(|&(bytes, _)| bytes > 0);
    Health::Serving(present.map(|(bytes, risk)| format!("{} {risk}", show_size(bytes))).collect())
}
