//! The jobs that have lately ended. These entries are for people, and for a lender that has missed the notice of an exit.

use std::time::Duration;

use etcd_client::{Client, GetOptions, KeyValue};
use serde::{Deserialize, Serialize};

use super::connection::Connection;
use super::records::{self, HISTORY, JobRecord};
use super::{Directory, Error, access, signed, text};

const KEEPING_TIME: Duration = Duration::from_secs(7 * 24 * 3600);
const MAX_LISTED: i64 = 1000;

/// How a job went.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EndedJob {
    /// Its first id.
    #[serde(deserialize_with = "text::deserialize")]
    pub id: String,
    /// Its `--name`.
    #[serde(deserialize_with = "text::deserialize")]
    pub name: String,
    /// Its `--owner`.
    #[serde(deserialize_with = "text::deserialize")]
    pub owner: String,
    /// Its machine.
    #[serde(deserialize_with = "text::deserialize")]
    pub host: String,
    /// In seconds since 1970, by its machine's clock.
    pub ended_at: u64,
    /// How long it took, its wait for a reservation included.
    pub seconds: u64,
    /// The part of that before its program started.
    #[serde(default)]
    pub queued_seconds: u64,
    /// It was silent, and another job or an operator took its memory. Its figures are then the last that it listed.
    #[serde(default)]
    pub was_given_up: bool,
    /// `None` if it ended without a word, as by a signal.
    pub status: Option<u8>,
    /// Its `--local-memory`.
    pub local_memory_bytes: u64,
    /// The most that it used of that.
    pub peak_local_bytes: u64,
    /// The most far memory that it had.
    pub peak_reserved_bytes: u64,
    /// The most that it would have had, if no allocation had been refused. `None` if none was.
    pub wanted_bytes: Option<u64>,
    /// The wall time for which it was thrashing.
    pub thrashing_seconds: f64,
}

impl EndedJob {
    /// A job of which only its entry is known.
    pub fn new(job: &JobRecord, ended_at: u64) -> Self {
        Self {
            id: job.id.to_string(),
            name: job.name.clone(),
            owner: job.owner.clone(),
            host: job.host.clone(),
            ended_at,
            seconds: ended_at.saturating_sub(job.submitted_at),
            queued_seconds: 0,
            was_given_up: false,
            status: None,
            local_memory_bytes: job.local_memory_bytes,
            peak_local_bytes: 0,
            peak_reserved_bytes: job.far_bytes.unwrap_or(0),
            wanted_bytes: None,
            thrashing_seconds: 0.0,
        }
    }
}

fn prefix_of(ended_at: u64) -> String {
    format!("{HISTORY}{:016x}-", u64::MAX - ended_at)
}

/// Whether the history has this job.
pub(crate) async fn has_ended(connection: &Connection, job: &JobRecord) -> Result<bool, Error> {
    let (id, mut has_ended) = (job.id.to_string(), false);
    let is_its =
        |pair: &KeyValue| pair.key().ends_with(id.as_bytes()) && signed::open(&connection.secret, pair).is_some();
    let since_its_start = (HISTORY, access::end_of(&prefix_of(job.submitted_at)));
    let search = |page: Vec<KeyValue>| has_ended |= page.iter().any(is_its);
    access::read_range(connection, &mut connection.client().await?, since_its_start, search).await?;
    Ok(has_ended)
}

impl Directory {
    /// Lists a job in the [history](Self::history) for a week.
    pub fn remember(&self, job: &EndedJob) -> Result<(), Error> {
        let key = prefix_of(job.ended_at) + &job.id;
        self.put(&key, &records::encode(job), Some(KEEPING_TIME))
    }

    /// Announces the exit of a job that is silent, and lists it in the history, unless it has done that itself.
    pub fn give_up(&self, job: &JobRecord) -> Result<(), Error> {
        self.announce_exit(job.id)?;
        // The memory is free, whatever becomes of the note.
        if !job.is_waiting && self.wait_for(has_ended(&self.connection, job)).is_ok_and(|is_listed| !is_listed) {
            let _ = self.remember(&EndedJob { was_given_up: true, ..EndedJob::new(job, crate::host::unix_seconds()) });
        }
        Ok(())
    }

    /// The last thousand jobs to have ended, the latest first.
    pub fn history(&self) -> Result<Vec<EndedJob>, Error> {
        Ok(self.history_entries()?.into_iter().flatten().collect())
    }

    /// The same, with `None` for each that has ended under another secret.
    pub fn history_entries(&self) -> Result<Vec<Option<EndedJob>>, Error> {
        let latest = GetOptions::new().with_prefix().with_limit(MAX_LISTED);
        let get = async |client: &mut Client| client.get(HISTORY, Some(latest.clone())).await;
        let job = |pair| serde_json::from_slice(&signed::open(&self.connection.secret, pair)?.1).ok();
        Ok(self.wait_for(self.connection.call(get))?.kvs().iter().map(job).collect())
    }
}
