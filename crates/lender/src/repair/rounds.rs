//! The [caretaker](crate::caretaker)'s thread, which takes its questions and repair requests to the other lenders.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Write};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use farside_transport::Stream;
use farside_wire::handshake::Role;
use farside_wire::{JobId, LenderId, Member, control};
use parking_lot::Mutex;

use crate::caretaker::{self, Caretaker, PATIENCE, RepairRequest, Stock, Task};
use crate::dial::ask_all;
use crate::repair::gossip::{self, Word};
use crate::report::receive;
use crate::state::State;
use crate::{repair::bridges, repair::pull};

/// The time between looks at the ledger, while no job is silent and while one is.
const IDLE_TICK: Duration = Duration::from_millis(200);
const WATCHFUL_TICK: Duration = Duration::from_millis(20);
/// So many repair requests fit in a socket's buffer, so sending them never waits for a lender that is waiting to answer.
const REPAIR_REQUESTS_IN_FLIGHT: usize = 128;
/// A round visits so many lenders at a time. As many silent ones cost it one patience.
const MAX_VISITS: usize = 12;
/// The list of the members is copied for the caretaker after this long for each of them.
const COPYING_PAUSE: Duration = Duration::from_millis(1);

/// The connections to other lenders that no visit is using.
type Connections = Mutex<BTreeMap<LenderId, Stream>>;

/// Unpark the thread to have it see that the lender is stopping.
pub(crate) fn spawn(state: Arc<State>) -> io::Result<JoinHandle<()>> {
    std::thread::Builder::new().name("lender-care".into()).spawn(move || run(&state))
}

/// Runs a repair request at this lender. Only a question has an answer.
pub(crate) fn run_here(state: &Arc<State>, repair_request: RepairRequest) -> Option<Stock> {
    if matches!(repair_request.task, Task::TakeStock) {
        let mut stock = state.ledger.read().stock(repair_request.job);
        if state.is_going.load(Ordering::SeqCst) {
            stock.copies.iter_mut().for_each(|copy| copy.is_doomed = true);
        }
        return Some(stock);
    }
    let clone = state.ledger.write().run_repair_request(repair_request, |bytes| state.allocate(bytes));
    if let Some((order, copy)) = clone {
        tracing::debug!(job = %repair_request.job, source = %order.address, order.bytes, "copying a slab for a silent job");
        pull::start(state, 0, None, repair_request.job, order, copy);
    }
    None
}

fn run(state: &Arc<State>) {
    let (mut caretaker, connections, started_at) = (Caretaker::new(state.id), Connections::default(), Instant::now());
    let mut copy_members_at = started_at;
    while !state.is_stopping.load(Ordering::Acquire) {
        let mut ledger = state.ledger.write();
        let mut jobs = ledger.silent_jobs(started_at.elapsed(), state.config.job_silence);
        if ledger.members.is_empty() && !state.gossip.lock().is_empty() {
            // Only the others can say that a job has ended for which this one holds a reservation.
            jobs = Vec::from_iter(BTreeSet::from_iter(jobs.into_iter().chain(ledger.holders())));
        }
        let ledger = parking_lot::RwLockWriteGuard::downgrade(ledger);
        if Instant::now() >= copy_members_at {
            let lenders = gossip::lenders(state, &ledger.members);
            caretaker.handle_members(&lenders);
            copy_members_at = Instant::now() + COPYING_PAUSE.mul_f64(lenders.len() as f64);
        }
        let sharers = jobs.iter().flat_map(|&job| ledger.sharers(job));
        let round = caretaker.begin_round(&jobs, sharers, ledger.owed_bytes().is_some(), started_at.elapsed());
        drop(ledger);
        if let Some(members) = round {
            let rounds = Rounds { state, connections: &connections, keeps: &|lender| caretaker.is_in_circle(lender) };
            let stocks = rounds.take_stock(&members, &jobs);
            let repair_requests = caretaker.end_round(&stocks, started_at.elapsed());
            let rounds = Rounds { state, connections: &connections, keeps: &|lender| caretaker.is_in_circle(lender) };
            rounds.go_round(members.iter().filter_map(|member| Some((member, &repair_requests.get(&member.id)?[..]))));
            // An idle worker zeroes what was freed.
            repair_requests.get(&state.id).inspect(|_| state.mailboxes[0].ring());
        }
        connections.lock().retain(|&lender, _| caretaker.is_in_circle(lender));
        std::thread::park_timeout(if jobs.is_empty() { IDLE_TICK } else { WATCHFUL_TICK });
    }
}

/// The size of the copies here that may be the last of their slabs, for all that the `members` in reach can tell.
/// If that is 0, no other lender counts on them from now on.
///
/// **Invariant:** a lender says that it is going before it last asks the others. So of two that go at once, one sees the other go.
///
/// Lenders that are out of time do not count, so that all stay if all are stopped. But a job that waits needs their successors, and a restart must end.
pub(crate) fn last_copy_bytes(state: &Arc<State>, members: &[Member]) -> u64 {
    /// Those that try in the same moment all fail. So each lets most requests pass, which come several times a second.
    const REQUESTS_PER_TRY: u8 = 4;
    let is_awaited = std::mem::take(&mut state.ledger.write().is_successor_awaited);
    let takes_a_turn = is_awaited && fastrand::u8(..REQUESTS_PER_TRY) == 0;
    let counts = |other: &Stock| takes_a_turn || !other.is_out_of_time();
    let mut bytes = count_last_copy_bytes(state, members, counts);
    if bytes == 0 {
        state.is_going.store(true, Ordering::SeqCst);
        bytes = count_last_copy_bytes(state, members, counts);
        state.is_going.store(bytes == 0, Ordering::SeqCst);
    }
    bytes
}

fn count_last_copy_bytes(state: &Arc<State>, members: &[Member], counts: impl Fn(&Stock) -> bool) -> u64 {
    let jobs = Vec::from_iter(BTreeSet::from_iter(state.ledger.read().complete_copies().map(|(job, ..)| job)));
    let lenders = gossip::lenders(state, &state.ledger.read().members);
    let rounds = Rounds { state, connections: &Connections::default(), keeps: &|_| false };
    let stocks = rounds.take_stock(if lenders.is_empty() || jobs.is_empty() { members } else { &lenders }, &jobs);
    let of_job = |(index, &job): (usize, &JobId)| {
        let others = stocks.iter().filter(|(member, _)| member.id != state.id).map(|(_, stocks)| &stocks[index]);
        let own = state.ledger.read().stock(job);
        caretaker::last_copy_bytes(&own, &Vec::from_iter(others), &counts)
    };
    jobs.iter().enumerate().map(of_job).sum()
}

struct Rounds<'a> {
    state: &'a Arc<State>,
    connections: &'a Connections,
    /// Whether the connection to a lender is worth keeping after a visit.
    keeps: &'a (dyn Fn(LenderId) -> bool + Sync),
}

impl Rounds<'_> {
    fn take_stock(&self, members: &[Member], jobs: &[JobId]) -> Vec<(Member, Vec<Stock>)> {
        let questions: Vec<_> = jobs.iter().map(|&job| RepairRequest { job, task: Task::TakeStock }).collect();
        let mut stocks = self.go_round(members.iter().map(|member| (member, &questions[..])));
        stocks.retain(|(_, stocks)| stocks.len() == jobs.len());
        stocks
    }

    /// Returns the answers of those that had all their repair requests.
    fn go_round<'a>(
        &self,
        visits: impl Iterator<Item = (&'a Member, &'a [RepairRequest])>,
    ) -> Vec<(Member, Vec<Stock>)> {
        let (own, others): (Vec<_>, Vec<_>) = visits.partition(|(member, _)| member.id == self.state.id);
        let own = own.into_iter().map(|(member, repair_requests)| {
            (member.clone(), repair_requests.iter().filter_map(|&it| run_here(self.state, it)).collect())
        });
        let mut stocks = Vec::from_iter(own);
        let visit = |&(member, repair_requests): &(&Member, _)| {
            Some((member.clone(), self.visit(member, repair_requests).ok()?))
        };
        stocks.extend(ask_all(&others, MAX_VISITS, visit).into_iter().flatten());
        stocks
    }

    fn visit(&self, member: &Member, repair_requests: &[RepairRequest]) -> io::Result<Vec<Stock>> {
        let (ways, &Member { id, address, .. }) = (&self.state.ways, member);
        let bridge = ways.bridge_to(id);
        let stocks = self.visit_by(bridge, member, repair_requests);
        if stocks.is_ok() {
            if bridge.is_some() {
                bridges::seek_direct_way(self.state, id, address);
            }
            return stocks;
        }
        // Searches take turns. Meanwhile this round would see some lenders only, and repair what the others hold.
        let other_ways = [None].into_iter().chain(ways.bridge_besides(bridge).map(Some));
        for way in other_ways.filter(|&way| way != bridge && are_questions(repair_requests)) {
            if let Ok(stocks) = self.visit_by(way, member, repair_requests) {
                ways.choose(id, address, way);
                return Ok(stocks);
            }
        }
        bridges::seek(self.state, id, address);
        stocks
    }

    fn visit_by(
        &self,
        bridge: Option<SocketAddr>,
        &Member { id, address, .. }: &Member,
        repair_requests: &[RepairRequest],
    ) -> io::Result<Vec<Stock>> {
        let run_on = |mut stream: Stream| -> io::Result<_> {
            let stocks = run_there(&mut stream, repair_requests)?;
            // An agent has few places for its bridges.
            if (self.keeps)(id) && bridge.is_none() {
                self.connections.lock().insert(id, stream);
            }
            Ok(stocks)
        };
        let call = || run_on(bridges::call(self.state, bridge, id, address, Role::Caretaker, PATIENCE)?);
        let kept = self.connections.lock().remove(&id);
        match kept.map(run_on) {
            // A lender may close a connection that idles. Only silence says that it is away.
            Some(Err(error)) if are_questions(repair_requests) && error.kind() != io::ErrorKind::WouldBlock => call(),
            Some(stocks) => stocks,
            None => call(),
        }
    }
}

/// Whether they may be sent twice.
fn are_questions(repair_requests: &[RepairRequest]) -> bool {
    repair_requests.iter().all(|it| matches!(it.task, Task::TakeStock))
}

/// Returns the answers to the questions among the repair requests.
pub(crate) fn run_there(stream: &mut Stream, repair_requests: &[RepairRequest]) -> io::Result<Vec<Stock>> {
    let (mut stocks, mut received) = (Vec::new(), Vec::new());
    for batch in repair_requests.chunks(REPAIR_REQUESTS_IN_FLIGHT) {
        stream
            .write_all(&batch.iter().flat_map(|&it| control::encode(&Word::RepairRequest(it))).collect::<Vec<_>>())?;
        stream.flush()?;
        for _ in batch {
            stocks.extend(receive::<Option<Stock>>(stream, &mut received)?);
        }
    }
    Ok(stocks)
}
