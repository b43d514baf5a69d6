//! How a caretaker reaches a lender that it cannot call: over a *bridge*, which is some job's agent that passes the bytes on.
//!
//! A running job carries its own copies between such lenders. For a suspended one, an agent may be all that reaches both.
//! The search for a way has a thread of its own, so a dead lender or a stopped agent holds up no round.
//!
//! A caretaker takes a lender that it does not reach for lost, and copies its slabs again. So a busy agent is waited for, and one
//! that is known to work is tried at once for any further lender.

use std::io::{self, Write};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use farside_transport::Stream;
use farside_wire::LenderId;
use farside_wire::control::{self, Padding};
use farside_wire::handshake::Role;

use crate::caretaker::PATIENCE;
use crate::dial::dial;
use crate::repair::gossip::Word;
use crate::report::receive;
use crate::state::State;

/// One search tries so many agents.
const MAX_TRIES: usize = 3;
/// A busy agent is called again after a random pause, whose limit doubles from the first of these to the second.
const FIRST_PAUSE: Duration = Duration::from_millis(20);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);

/// As [`dial`], but it waits for as long as the `bridge` is busy.
pub(crate) fn call(
    state: &State,
    bridge: Option<SocketAddr>,
    lender: LenderId,
    address: SocketAddr,
    role: Role,
    timeout: Duration,
) -> io::Result<Stream> {
    let mut pause = FIRST_PAUSE;
    loop {
        let result = dial(bridge, lender, address, &state.config.secret, role, timeout);
        let is_busy = result.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::ResourceBusy);
        if !is_busy || state.is_stopping.load(Ordering::Acquire) {
            return result;
        }
        std::thread::sleep(pause.mul_f64(fastrand::f64()));
        pause = LONGEST_PAUSE.min(2 * pause);
    }
}

/// A call to the lender has failed. This finds out which way the next should take.
pub(crate) fn seek(state: &Arc<State>, lender: LenderId, address: SocketAddr) {
    search(state, lender, move |state| {
        let agents = fastrand::choose_multiple(state.ways.agents.lock().iter().copied(), MAX_TRIES);
        let mut ways = [None].into_iter().chain(agents.into_iter().map(Some));
        let bridge = ways.find(|&way| probe(state, way, lender, address).is_ok()).flatten();
        state.ways.choose(lender, address, bridge);
    });
}

/// A call to the lender has gone over a bridge. This finds out whether the next still must.
pub(crate) fn seek_direct_way(state: &Arc<State>, lender: LenderId, address: SocketAddr) {
    search(state, lender, move |state| {
        if probe(state, None, lender, address).is_ok() {
            state.ways.choose(lender, address, None);
        }
    });
}

fn search(state: &Arc<State>, lender: LenderId, look: impl FnOnce(&State) + Send + 'static) {
    if !state.ways.begin_search(lender) {
        return;
    }
    let own = Arc::clone(state);
    let search = move || {
        look(&own);
        own.ways.end_search(lender);
    };
    if std::thread::Builder::new().name("lender-bridge".into()).spawn(search).is_err() {
        state.ways.end_search(lender);
    }
}

fn probe(state: &State, bridge: Option<SocketAddr>, lender: LenderId, address: SocketAddr) -> io::Result<Padding> {
    let mut stream = call(state, bridge, lender, address, Role::Caretaker, PATIENCE)?;
    stream.write_all(&control::encode(&Word::Probe(Padding)))?;
    stream.flush()?;
    receive(&mut stream, &mut Vec::new())
}
