//! How a lender that is cut off from the directory learns of new lenders: those that can read it call, and say who there is.
//!
//! Its caretaker would otherwise know only the old ones, and have nowhere to move a silent job's copies once those have been replaced.

use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use farside_wire::handshake::Role;
use farside_wire::{Member, control};
use serde::{Deserialize, Serialize};

use crate::caretaker::{Errand, PATIENCE, Stock};
use crate::dial::dial;
use crate::report::receive;
use crate::state::State;

/// The rest between a lender's calls, for each lender that there is and for at least ten.
const REST: Duration = Duration::from_millis(100);

/// What one lender's caretaker says to another lender. Each is answered with a [`Stock`], or with `None`.
#[derive(Serialize, Deserialize)]
pub(crate) enum Word {
    Errand(Errand),
    Lenders(Vec<Member>),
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

/// Returns how long to rest.
fn call_absentees(state: &State) -> Duration {
    let absentees = state.absentees.lock().clone();
    let lenders = [&state.ledger.read().members[..], &absentees].concat();
    let (rest, word) = (REST.mul_f64(lenders.len().max(10) as f64), control::encode(&Word::Lenders(lenders)));
    for Member { id, address, .. } in absentees.into_iter().filter(|absentee| absentee.id != state.id) {
        let (secret, word) = (state.config.secret.clone(), word.clone());
        // Most absentees are dead, and some of those are silent.
        let _ = std::thread::Builder::new().spawn(move || {
            let mut stream = dial(id, address, &secret, Role::Caretaker, PATIENCE)?;
            stream.write_all(&word)?;
            stream.flush()?;
            receive::<Option<Stock>>(&mut stream, &mut Vec::new())
        });
    }
    rest
}
