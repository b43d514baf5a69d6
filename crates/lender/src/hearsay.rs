//! A lender that is cut off from the directory is still a lender. Those that can read the directory call it, and tell it who there is
//! and what operators have ordered. Their caretakers count on it unless such a call has failed.

use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use farside_wire::handshake::Role;
use farside_wire::{Member, Orders, control};
use serde::{Deserialize, Serialize};

use crate::caretaker::{Errand, PATIENCE, Stock};
use crate::dial::dial_by;
use crate::report::receive;
use crate::state::State;

/// The rest between a lender's calls, for each lender that there is and for at least ten.
const REST: Duration = Duration::from_millis(100);
/// So many fit in a message, even with the longest names of hosts.
const LENDERS_PER_WORD: usize = 48;

/// What one lender's caretaker says to another lender. Each is answered with a [`Stock`], or with `None`.
#[derive(Serialize, Deserialize)]
pub(crate) enum Word {
    Errand(Errand),
    Orders(Orders),
    /// Some of the lenders, and whether they are the last.
    Lenders(Vec<Member>, bool),
    /// This alone is answered otherwise: in kind.
    Probe(control::Padding),
}

/// The thread ends soon after the lender.
pub(crate) fn spawn(state: &Arc<State>) -> io::Result<()> {
    let state = Arc::downgrade(state);
    let run = move || {
        while let Some(rest) =
            state.upgrade().filter(|it| !it.is_stopping.load(Ordering::Acquire)).map(|it| call_absentees(&it))
        {
            std::thread::sleep(rest);
        }
    };
    std::thread::Builder::new().name("lender-hearsay".into()).spawn(run).map(drop)
}

/// Whom the caretaker visits, given the `listed` members: none if the directory is out of reach, and no other lender has called.
pub(crate) fn lenders(state: &State, listed: &[Member]) -> Vec<Member> {
    let mut hearsay = state.hearsay.lock();
    if listed.is_empty() {
        return hearsay.clone();
    }
    hearsay.clear();
    let absentees = state.absentees.lock();
    let answering =
        absentees.values().filter(|it| !it.is_mute && listed.iter().all(|member| member.id != it.member.id));
    listed.iter().chain(answering.map(|it| &it.member)).cloned().collect()
}

/// Returns how long to rest.
fn call_absentees(state: &Arc<State>) -> Duration {
    let lenders = Arc::new(lenders(state, &state.ledger.read().members));
    let absentees = state.absentees.lock().clone();
    for (id, absentee) in absentees.into_iter().filter(|&(id, _)| id != state.id) {
        let (secret, bridge) = (state.config.secret.clone(), state.ways.bridge_to(id));
        let (state, lenders) = (Arc::downgrade(state), Arc::clone(&lenders));
        let call = move || {
            let mut stream = dial_by(bridge, id, absentee.member.address, &secret, Role::Caretaker, PATIENCE)?;
            let others = Vec::from_iter(lenders.iter().filter(|it| it.id != id).cloned());
            let others = others.chunks(LENDERS_PER_WORD).map(|some| Word::Lenders(some.to_vec(), false));
            let words = absentee.orders.map(Word::Orders).into_iter().chain(others);
            let words = Vec::from_iter(words.chain([Word::Lenders(vec![absentee.member], true)]));
            stream.write_all(&words.iter().flat_map(control::encode).collect::<Vec<_>>())?;
            stream.flush()?;
            let mut received = Vec::new();
            words.iter().try_for_each(|_| receive::<Option<Stock>>(&mut stream, &mut received).map(drop))
        };
        // Most absentees are dead, and some of those are silent.
        let _ = std::thread::Builder::new().spawn(move || {
            let is_mute = call().is_err();
            state.upgrade()?.absentees.lock().get_mut(&id).map(|it| it.is_mute = is_mute)
        });
    }
    REST.mul_f64(lenders.len().max(10) as f64)
}
