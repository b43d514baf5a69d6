//! Probing another lender on a job's behalf, so that the job need not risk a write to learn whether a relay would work.
//! `farside doctor` asks for the same probes.

use std::io::{self, Write};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use farside_wire::control::{self, Answer, Command, Outcome, Padding};
use farside_wire::handshake::Role;
use farside_wire::{JobId, LenderId, Member, Secret};

use crate::dial::dial;
use crate::mailbox::{ConnectionId, Letter};
use crate::report::{receive, tell};
use crate::state::State;

const PATIENCE: Duration = Duration::from_secs(5);
/// A probe beyond this many is dropped, which to its job is a failure.
const MAX_THREADS: u64 = 64;

/// Has `lender` probe the `others`, and returns those that it does not reach. It takes some seconds if there are any.
///
/// `job` must be no real job's. All of these lenders remember it until they are told to [`reclaim`](crate::reclaim) it.
pub fn unreached<'a>(
    lender: &Member,
    others: &[&'a Member],
    secret: &Secret,
    job: JobId,
) -> io::Result<Vec<&'a Member>> {
    let mut stream = dial(None, lender.id, lender.address, secret, Role::Control(job, 1), PATIENCE)?;
    others.iter().try_for_each(|other| stream.write_all(&control::encode(&Command::Reach(other.id, other.address))))?;
    stream.flush()?;
    let (mut unreached, mut received, mut accepted) = (others.to_vec(), Vec::new(), 0);
    while !unreached.is_empty() {
        match receive::<Answer>(&mut stream, &mut received).map(|answer| answer.outcome) {
            Ok(Outcome::Reached(id)) => unreached.retain(|other| other.id != id),
            Ok(_) => accepted += 1,
            // A probe that fails has no answer.
            Err(error) if error.kind() == io::ErrorKind::WouldBlock && accepted == others.len() => break,
            Err(error) => return Err(error),
        }
    }
    Ok(unreached)
}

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
