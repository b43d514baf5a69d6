//! A job's permit to run. Each yes lasts for [`TERM`] from its question, and the job needs etcd's, or one from a quorum of its witnesses.
//!
//! **Invariant: a job counts only the witnesses that its rerun will read in its entry.** A rerun posts its order and then reads the entry.
//! So a new list counts alone only once etcd has had it, and has then had no order. Until then the job needs a quorum of both lists.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use farside_lender::reruns::{Answer, Claim, Fate};
use farside_wire::{LenderId, Member};
use serde::{Deserialize, Serialize};

use super::witnesses;
use crate::directory::{JobRecord, LEASE_TIME, Witness};

/// A renewal of the lease counts as an answer. So a job whose lease has lapsed has no permit from etcd.
pub const TERM: Duration = LEASE_TIME;
/// Lenders are asked once a permit is this old. While etcd answers, the lease is renewed sooner.
const ASKING_AGE: Duration = Duration::from_secs(3);
/// By then the witnesses have failed to renew it, and every lender that is asked is to try etcd. Before, only one is: etcd may be overloaded.
const PLEADING_AGE: Duration = Duration::from_secs(5);
/// The pause between two questions to one lender.
pub const ASKING_PAUSE: Duration = Duration::from_millis(500);
// A plea takes one question, and its outcome another.
const _: () = assert!(PLEADING_AGE.as_millis() + 4 * ASKING_PAUSE.as_millis() < TERM.as_millis());
/// So many lenders on other hosts than the witnesses' are asked at a time, however large the cluster is.
const MAX_OTHER_LENDERS: usize = 4;

/// What a job has published, or is about to. It must outlast the job's agent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    /// The job's latest.
    pub claim: Claim,
    /// The latest list.
    pub witnesses: Vec<Witness>,
    /// While a rerun may still read the list before that: this list, and the generation that has replaced it.
    former: Option<(Vec<Witness>, u64)>,
}

impl Terms {
    /// Those of an entry that etcd has.
    pub fn of(record: &JobRecord) -> Self {
        Self { claim: record.claim(), witnesses: record.witnesses.clone(), former: None }
    }

    /// Puts them in the job's entry.
    pub fn write_into(&self, record: &mut JobRecord) {
        record.generation = self.claim.generation;
        record.has_unseen_processes = self.claim.has_unseen_processes;
        record.witnesses.clone_from(&self.witnesses);
    }

    fn lists(&self) -> impl Iterator<Item = &Vec<Witness>> {
        std::iter::once(&self.witnesses).chain(self.former.as_ref().map(|(list, _)| list))
    }
}

/// One question to one lender.
#[derive(Clone, Copy, Debug)]
pub struct Call {
    /// Whom to ask.
    pub lender: LenderId,
    /// Where it listens.
    pub address: SocketAddr,
    /// What to tell it.
    pub claim: Claim,
    /// Whether it is to ask etcd in the job's place.
    pub has_plea: bool,
    asked_at: Instant,
}

/// One agent's permit. It is not valid until it is renewed.
pub struct Permit {
    terms: Terms,
    /// When the question was asked whose answer has renewed it last.
    renewed_at: Option<Instant>,
    /// The same for etcd's answers alone.
    directory_at: Option<Instant>,
    /// The latest generation that etcd is known to have had before any order.
    recorded_generation: Option<u64>,
    /// The latest call to which each witness has said yes.
    yeses: BTreeMap<LenderId, Call>,
    /// When any lender was last asked a question that it has answered.
    answered_at: BTreeMap<LenderId, Instant>,
    /// The lenders that have yet to answer.
    called: BTreeSet<LenderId>,
    /// The lenders that have taken a plea, and have yet to be asked for its outcome.
    pleaded: BTreeMap<LenderId, SocketAddr>,
    fate: Option<Fate>,
    random: fastrand::Rng,
}

impl Permit {
    /// `random` picks new witnesses, and whom else to ask.
    pub fn new(terms: Terms, random: fastrand::Rng) -> Self {
        Self {
            terms,
            renewed_at: None,
            directory_at: None,
            recorded_generation: None,
            yeses: BTreeMap::new(),
            answered_at: BTreeMap::new(),
            called: BTreeSet::new(),
            pleaded: BTreeMap::new(),
            fate: None,
            random,
        }
    }

    /// When these have changed, keep them for the next agent, and then write them to the job's entry.
    pub fn terms(&self) -> &Terms {
        &self.terms
    }

    /// For how much longer it is valid.
    pub fn rest(&self, now: Instant) -> Duration {
        TERM.saturating_sub(age(self.renewed_at, now))
    }

    /// Why it will never be renewed again, if that is so.
    pub fn fate(&self) -> Option<&Fate> {
        self.fate.as_ref()
    }

    /// One no outweighs every yes.
    pub fn revoke(&mut self, fate: Fate) {
        self.fate.get_or_insert(fate);
    }

    /// Whether a change of witnesses waits for [`Self::hear_directory`] with its generation.
    pub fn is_changing(&self) -> bool {
        self.terms.former.is_some()
    }

    /// etcd has said yes to a question from `asked_at`. If that was a search for orders, it had the job's entry of this `generation` before.
    pub fn hear_directory(&mut self, asked_at: Instant, generation: Option<u64>) {
        if self.fate.is_some() {
            return;
        }
        self.directory_at = self.directory_at.max(Some(asked_at));
        self.renewed_at = self.renewed_at.max(Some(asked_at));
        self.recorded_generation = self.recorded_generation.max(generation);
        self.terms.former.take_if(|(_, changed_in)| generation >= Some(*changed_in));
    }

    /// Replaces the witnesses that are not among the `members` any more, and adds any that are lacking.
    ///
    /// `answering` has those that answer the job's program. It only decides among the lenders of one host, and may be out of date.
    pub fn follow(&mut self, members: &[Member], answering: &BTreeSet<LenderId>, own_hosts: &[String], now: Instant) {
        let members = witnesses::without_superseded(members, answering);
        let chosen = witnesses::choose(&members, &self.terms.witnesses, own_hosts, &mut self.random);
        self.change_to(chosen, now);
    }

    fn change_to(&mut self, chosen: Vec<Witness>, now: Instant) {
        // A change that etcd cannot confirm would only demand a second quorum.
        if self.is_changing() || age(self.directory_at, now) >= ASKING_AGE {
            return;
        }
        if !chosen.is_empty() && chosen != self.terms.witnesses {
            self.terms.claim.generation += 1;
            let former = std::mem::replace(&mut self.terms.witnesses, chosen);
            self.terms.former = Some((former, self.terms.claim.generation));
        }
    }

    /// The same for a job that hears etcd only through its pleas, and so goes by which of the `known` lenders have lately answered.
    ///
    /// It never comes down to one or two witnesses, or a partition would leave it those on its own side, which no rerun reaches.
    /// Nor to one or two racks while it knows of more, or the loss of one would hold up its rerun. It then only [substitutes](witnesses::substitute).
    pub fn follow_answering(&mut self, known: &[Member], own_hosts: &[String], now: Instant) {
        self.answered_at.retain(|_, asked_at| age(Some(*asked_at), now) < ASKING_AGE);
        let answering = Vec::from_iter(known.iter().filter(|it| self.answered_at.contains_key(&it.id)).cloned());
        let chosen = witnesses::choose(&answering, &self.terms.witnesses, own_hosts, &mut self.random);
        let best = witnesses::choose(known, &self.terms.witnesses, own_hosts, &mut self.random);
        let racks = |list: &[Witness]| {
            let named = known.iter().filter(|member| list.iter().any(|witness| witness.lender == Some(member.id)));
            BTreeSet::from_iter(named.map(Member::rack)).len()
        };
        let least = self.terms.witnesses.len().min(witnesses::MIN_WITNESSES);
        if chosen.len() >= least && racks(&chosen) >= racks(&best).min(least) {
            self.change_to(chosen, now);
        } else {
            self.change_to(witnesses::substitute(&self.terms.witnesses, &answering, known, own_hosts), now);
        }
    }

    /// Says whether the job has unseen processes. Returns the generation that tells a rerun so.
    pub fn set_unseen(&mut self, has_any: bool) -> u64 {
        if std::mem::replace(&mut self.terms.claim.has_unseen_processes, has_any) != has_any {
            self.terms.claim.generation += 1;
        }
        self.terms.claim.generation
    }

    /// Whether every rerun will learn the claim of this `generation`, or a later one.
    pub fn is_on_record(&self, generation: u64) -> bool {
        self.recorded_generation >= Some(generation)
            || self.terms.lists().all(|list| self.quorum_since(list, generation).is_some())
    }

    /// Whether it is time for [`Self::calls`].
    pub fn is_due(&self, now: Instant) -> bool {
        self.fate.is_none() && age(self.renewed_at, now) >= ASKING_AGE
    }

    /// Whether any call has yet to be [answered](Self::hear).
    pub fn is_calling(&self) -> bool {
        !self.called.is_empty()
    }

    /// Whom to ask now: the witnesses, and some of the `known` lenders, which may have heard of a rerun or reach etcd.
    /// None is called twice at a time, and none waits for another.
    pub fn calls(&mut self, known: &[Member], now: Instant) -> Vec<Call> {
        let witnesses = Vec::from_iter(self.terms.lists().flatten());
        let mut callees = BTreeMap::from_iter(witnesses.iter().filter_map(|it| Some((it.lender?, it.address))));
        // A rerun takes the word of any lender on a witness's host for that witness's.
        let (neighbours, mut others): (Vec<_>, Vec<_>) =
            known.iter().partition(|lender| witnesses.iter().any(|witness| witness.host == lender.host));
        self.random.shuffle(&mut others);
        others.truncate(MAX_OTHER_LENDERS);
        callees.extend(neighbours.into_iter().chain(others).map(|lender| (lender.id, lender.address)));

        let is_urgent = age(self.renewed_at, now) >= PLEADING_AGE;
        let pleaders = self.random.choose_multiple(callees.keys().copied(), if is_urgent { callees.len() } else { 1 });
        callees.append(&mut self.pleaded);
        callees.retain(|&lender, _| self.called.insert(lender));
        let claim = self.terms.claim;
        let call =
            |(lender, address)| Call { lender, address, claim, has_plea: pleaders.contains(&lender), asked_at: now };
        callees.into_iter().map(call).collect()
    }

    /// Takes the outcome of a call. `None` if it has failed.
    pub fn hear(&mut self, call: Call, answer: Option<Answer>) {
        self.called.remove(&call.lender);
        let Some(answer) = answer.filter(|_| self.fate.is_none()) else { return };
        if let Some(fate) = answer.fate {
            return self.revoke(fate);
        }
        if let Some(relayed) = answer.relayed
            && let Some(asked_at) = call.asked_at.checked_sub(relayed.age)
        {
            self.hear_directory(asked_at, Some(relayed.generation));
        }
        self.answered_at.insert(call.lender, call.asked_at);
        if call.has_plea {
            self.pleaded.insert(call.lender, call.address);
        }
        self.yeses.insert(call.lender, call);
        self.yeses.retain(|&lender, _| self.terms.lists().flatten().any(|witness| witness.lender == Some(lender)));
        let since = self.terms.lists().map(|list| self.quorum_since(&witnesses::voters(list), 0)).min().flatten();
        self.renewed_at = self.renewed_at.max(since);
    }

    /// The latest time since which a quorum of the `list` has said yes, to a claim of this `generation` or a later one.
    fn quorum_since(&self, list: &[Witness], generation: u64) -> Option<Instant> {
        let yeses = list.iter().filter_map(|witness| self.yeses.get(&witness.lender?));
        let mut times = Vec::from_iter(yeses.filter(|it| it.claim.generation >= generation).map(|it| it.asked_at));
        times.sort_unstable();
        times.into_iter().nth_back(witnesses::quorum(list.len()) - 1)
    }
}

fn age(asked_at: Option<Instant>, now: Instant) -> Duration {
    asked_at.map_or(Duration::MAX, |at| now.saturating_duration_since(at))
}
