//! A job's agent may die with it, as in a container, and not announce its exit. Then the lenders that have had its goodbye do.
//!
//! An agent that lives does that itself, and only it knows whether the job has left a background step. Its silent port shows
//! nothing, as a firewall may hide that. So the lenders wait for its lease to lapse, unless the job was its container's first process.

use std::net::SocketAddr;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use farside_cluster::directory::{JobState, JobWatch};
use farside_wire::JobId;

use farside_cluster::liveness_probe::{Caller, Presence};

/// The lenders act one after another, each after this long.
const TURN_TIME: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Goodbyes {
    /// Each with its agent's port, and when it was heard or last held it back by its lease.
    heard: Vec<(JobId, Option<SocketAddr>, Instant)>,
    calls: Vec<(JobId, JoinHandle<Presence>)>,
}

impl Goodbyes {
    pub fn add(&mut self, job: JobId, agent: Option<SocketAddr>) {
        self.heard.push((job, agent, Instant::now()));
    }

    /// The jobs whose exit this lender is to announce now, if `turn` lenders come before it. It does not block.
    pub fn unannounced(&mut self, turn: usize, watch: &JobWatch) -> Vec<JobId> {
        let delay = TURN_TIME.mul_f64((turn + 1) as f64);
        for (job, _, heard_at) in &mut self.heard {
            if watch.states([*job])[job] == JobState::Running && watch.entry(*job).is_some_and(|it| it.pid != 1) {
                *heard_at = Instant::now();
            }
        }
        for (job, agent, _) in self.heard.extract_if(.., |(.., heard_at)| heard_at.elapsed() >= delay) {
            if watch.states([job])[&job] != JobState::Exited
                && let Ok(call) = thread::Builder::new().spawn(move || Caller::default().call(job, agent))
            {
                self.calls.push((job, call));
            }
        }
        let ended = self.calls.extract_if(.., |(_, call)| call.is_finished());
        ended.filter_map(|(job, call)| (call.join().ok()? == Presence::Unknown).then_some(job)).collect()
    }
}
