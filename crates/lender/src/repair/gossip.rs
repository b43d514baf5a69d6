//! A lender that is cut off from the directory is still a lender. Those that can read the directory call it, and tell it who there is
//! and what operators have ordered. Their caretakers count on it unless such a call has failed.
//!
//! When etcd is overloaded, most lenders lose their leases at once. So the whole cluster's calls are bounded, however many are absent.

use std::collections::BTreeSet;
use std::io::{self, Write};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use farside_wire::handshake::Role;
use farside_wire::{LenderId, Member, Orders, Secret, control};
use serde::{Deserialize, Serialize};

use crate::caretaker::{PATIENCE, RepairRequest, Stock};
use crate::dial::dial;
use crate::report::receive;
use crate::reruns::{Answer, Question};
use crate::state::{Absentee, State};

/// The rest between a lender's calls, for each lender that there is and for at least ten.
const REST: Duration = Duration::from_millis(100);
/// After each rest it calls so many that answer, and so many that are mute.
const MAX_CALLS: usize = 16;
/// So many fit in a message, even with the longest names.
const LENDERS_PER_WORD: usize = control::MAX_MESSAGE_BYTES / Member::MAX_ENCODED_BYTES;

/// What one lender's caretaker says to another lender. Each is answered with a [`Stock`], or with `None`.
#[derive(Serialize, Deserialize)]
pub(crate) enum Word {
    RepairRequest(RepairRequest),
    Orders(Orders),
    /// Some of the lenders, and whether they are the last.
    Lenders(Vec<Member>, bool),
    /// This is answered in kind.
    Probe(control::Padding),
    /// From a job's agent or from its rerun. This is answered with an [`Answer`], or with `None`.
    Question(Question),
}

/// Asks a lender about a job. Another lender at its address does not count.
pub fn ask(
    lender: LenderId,
    address: SocketAddr,
    secret: &Secret,
    question: Question,
    timeout: Duration,
) -> io::Result<Answer> {
    let mut stream = dial(None, lender, address, secret, Role::Caretaker, timeout)?;
    stream.write_all(&control::encode(&Word::Question(question)))?;
    stream.flush()?;
    receive::<Option<Answer>>(&mut stream, &mut Vec::new())?.ok_or_else(|| io::Error::other("it is leaving"))
}

/// The thread ends soon after the lender.
pub(crate) fn spawn(state: &Arc<State>) -> io::Result<()> {
    let (mut rotas, state) = ([false, true].map(|is_mute| Rota::new(is_mute, state.id)), Arc::downgrade(state));
    let run = move || {
        while let Some(rest) = state
            .upgrade()
            .filter(|it| !it.is_stopping.load(Ordering::Acquire))
            .map(|it| call_absentees(&it, &mut rotas))
        {
            std::thread::sleep(rest);
        }
    };
    std::thread::Builder::new().name("lender-gossip".into()).spawn(run).map(drop)
}

/// Whom the caretaker visits, given the `listed` members: none if the directory is out of reach, and no other lender has called.
pub(crate) fn lenders(state: &State, listed: &[Member]) -> Vec<Member> {
    let mut gossip = state.gossip.lock();
    if listed.is_empty() {
        return gossip.clone();
    }
    gossip.clear();
    let absentees = state.absentees.lock();
    let back = BTreeSet::from_iter(listed.iter().map(|member| member.id).filter(|id| absentees.contains_key(id)));
    let answering = absentees.values().filter(|it| !it.is_mute && !back.contains(&it.member.id));
    listed.iter().chain(answering.map(|it| &it.member)).cloned().collect()
}

/// Whose turn it is, among the absentees that are mute or among the others.
struct Rota {
    is_mute: bool,
    last: LenderId,
    due_at: Instant,
}

impl Rota {
    /// Each lender begins behind its `own` id, so that between them they soon call all.
    fn new(is_mute: bool, own: LenderId) -> Self {
        Self { is_mute, last: own, due_at: Instant::now() }
    }

    /// Those of the `absentees`, which are in the order of their ids, to call now. `answering` counts the lenders that are not mute.
    fn next(&mut self, absentees: &[Absentee], answering: usize, now: Instant) -> Vec<Absentee> {
        if now < self.due_at {
            return Vec::new();
        }
        let (called, waiting) = absentees.split_at(absentees.partition_point(|it| it.member.id <= self.last));
        let all = waiting.iter().chain(called).filter(|it| it.is_mute == self.is_mute);
        self.due_at = now + rest(answering + all.clone().filter(|it| it.is_mute).count());
        let chosen = Vec::from_iter(all.take(MAX_CALLS).cloned());
        self.last = chosen.last().map_or(self.last, |it| it.member.id);
        chosen
    }
}

fn rest(lenders: usize) -> Duration {
    REST.mul_f64(lenders.max(10) as f64)
}

/// Returns how long to rest.
fn call_absentees(state: &Arc<State>, rotas: &mut [Rota]) -> Duration {
    let lenders = Arc::new(lenders(state, &state.ledger.read().members));
    let absentees = Vec::from_iter(state.absentees.lock().values().filter(|it| it.member.id != state.id).cloned());
    for absentee in rotas.iter_mut().flat_map(|rota| rota.next(&absentees, lenders.len(), Instant::now())) {
        let id = absentee.member.id;
        let (secret, bridge) = (state.config.secret.clone(), state.ways.bridge_to(id));
        let (state, lenders) = (Arc::downgrade(state), Arc::clone(&lenders));
        let call = move || {
            let mut stream = dial(bridge, id, absentee.member.address, &secret, Role::Caretaker, PATIENCE)?;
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
    rest(lenders.len())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_crowd_of_mute_absentees_is_called_a_few_at_a_time_and_each_in_its_turn() {
        let absentee = |id| {
            let address = ([127, 0, 0, 1], 1).into();
            let member = Member::new(LenderId(id), address, "", 0);
            Absentee { member, orders: None, is_mute: true }
        };
        let (absentees, mut rota) = (Vec::from_iter((0..160).map(absentee)), Rota::new(true, LenderId(70)));
        let (began, seconds) = (Instant::now(), 10 * rest(160).as_secs());
        let calls = (0..seconds).flat_map(|second| rota.next(&absentees, 0, began + Duration::from_secs(second)));
        assert!(calls.map(|it| it.member.id.0).eq((71..160).chain(0..71)));
    }
}
