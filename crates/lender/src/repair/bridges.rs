//! How a caretaker reaches a lender that it cannot call: over a *bridge*, which is some job's agent that passes the bytes on.
//!
//! A running job carries its own copies between such lenders. For a suspended one, an agent may be all that reaches both.
//! The search for a way has a thread of its own, so a dead lender or a stopped agent holds up no round.

use std::io::{self, Write};
use std::net::SocketAddr;
use std::sync::Arc;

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

/// A call to the lender has failed, or has gone over a bridge. This finds out which way the next should take.
pub(crate) fn seek(state: &Arc<State>, lender: LenderId, address: SocketAddr) {
    let Some(agents) = state.ways.begin_search(lender, MAX_TRIES) else { return };
    let own = Arc::clone(state);
    let search = move || {
        let probe = |bridge| -> io::Result<Padding> {
            let mut stream = dial(bridge, lender, address, &own.config.secret, Role::Caretaker, PATIENCE)?;
            stream.write_all(&control::encode(&Word::Probe(Padding)))?;
            stream.flush()?;
            receive(&mut stream, &mut Vec::new())
        };
        let bridge = [None].into_iter().chain(agents.into_iter().map(Some)).find(|&way| probe(way).is_ok()).flatten();
        if let Some(agent) = bridge.filter(|_| own.ways.bridge_to(lender).is_none()) {
            tracing::warn!(%address, %agent, "cannot call this lender, and goes through a job's agent. Check the network between them");
        }
        own.ways.end_search(lender, bridge);
    };
    if std::thread::Builder::new().name("lender-bridge".into()).spawn(search).is_err() {
        state.ways.end_search(lender, None);
    }
}
