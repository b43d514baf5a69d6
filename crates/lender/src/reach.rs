//! Probing another lender on a job's behalf, so that the job need not risk a write to learn whether a relay would work.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use farside_wire::control::{Command, Outcome, Padding};
use farside_wire::{JobId, LenderId};

use crate::mailbox::{ConnectionId, Letter};
use crate::report::tell;
use crate::state::State;

const PATIENCE: Duration = Duration::from_secs(5);
/// A probe beyond this many is dropped, which to its job is a failure.
const MAX_THREADS: u64 = 64;

/// If the probe passes, the news comes by post to the connection `asker` of `worker`.
pub(crate) fn start(
    state: &Arc<State>,
    worker: usize,
    asker: ConnectionId,
    job: JobId,
    lender: LenderId,
    address: SocketAddr,
) {
    let own = Arc::clone(state);
    let probe = move || {
        if tell(lender, address, &own.config.secret, job, Command::Probe(Padding), PATIENCE).is_ok() {
            let answer = own.ledger.read().answer(job, Outcome::Reached(lender));
            own.mailboxes[worker].post(Letter::Answer(asker, answer));
        }
        own.probes.fetch_sub(1, Ordering::Relaxed);
    };
    let has_thread_left = state.probes.fetch_add(1, Ordering::Relaxed) < MAX_THREADS;
    if !(has_thread_left && std::thread::Builder::new().name("lender-probe".into()).spawn(probe).is_ok()) {
        state.probes.fetch_sub(1, Ordering::Relaxed);
    }
}
