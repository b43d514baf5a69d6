//! The [caretaker](crate::caretaker)'s thread, which takes its questions and repair requests to the other lenders.

use std::collections::BTreeSet;
use std::io::{self, Write};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use farside_wire::handshake::Role;
use farside_wire::{JobId, Member, control};

use crate::caretaker::{self, Caretaker, PATIENCE, RepairRequest, Stock, Task};
use crate::dial::dial;
use crate::gossip::{self, Word};
use crate::report::receive;
use crate::state::State;
use crate::{bridges, pull};

/// The time between looks at the ledger, while no job is silent and while one is.
const IDLE_TICK: Duration = Duration::from_millis(200);
const WATCHFUL_TICK: Duration = Duration::from_millis(20);
/// So many repair requests fit in a socket's buffer, so sending them never waits for a lender that is waiting to answer.
const REPAIR_REQUESTS_IN_FLIGHT: usize = 128;

/// Unpark the thread to have it see that the lender is stopping.
pub(crate) fn spawn(state: Arc<State>) -> io::Result<JoinHandle<()>> {
    std::thread::Builder::new().name("lender-care".into()).spawn(move || run(&state))
}

/// Runs a repair request at this lender. Only a question has an answer.
pub(crate) fn run_here(state: &Arc<State>, repair_request: RepairRequest) -> Option<Stock> {
    if matches!(repair_request.task, Task::TakeStock) {
        return Some(state.ledger.read().stock(repair_request.job));
    }
    let clone = state.ledger.write().run_repair_request(repair_request, |bytes| state.allocate(bytes));
    if let Some((order, copy)) = clone {
        tracing::debug!(job = %repair_request.job, source = %order.address, order.bytes, "copying a slab for a silent job");
        pull::start(state, 0, None, repair_request.job, order, copy);
    }
    None
}

fn run(state: &Arc<State>) {
    let (mut caretaker, started_at) = (Caretaker::new(state.id), Instant::now());
    while !state.is_stopping.load(Ordering::Acquire) {
        let mut ledger = state.ledger.write();
        let mut jobs = ledger.silent_jobs(started_at.elapsed(), state.config.job_silence);
        let is_leaving = ledger.owed_bytes().is_some();
        let lenders = gossip::lenders(state, &ledger.members);
        if ledger.members.is_empty() && !lenders.is_empty() {
            // Only the others can say that a job has ended for which this one holds a reservation.
            jobs = Vec::from_iter(BTreeSet::from_iter(jobs.into_iter().chain(ledger.holders())));
        }
        caretaker.handle_members(&lenders);
        drop(ledger);
        if let Some(members) = caretaker.begin_round(&jobs, is_leaving, started_at.elapsed()) {
            let stocks = take_stock(state, &members, &jobs);
            let repair_requests = caretaker.end_round(&stocks, started_at.elapsed());
            go_round(state, members.iter().filter_map(|member| Some((member, &repair_requests.get(&member.id)?[..]))));
            // An idle worker zeroes what was freed.
            repair_requests.get(&state.id).inspect(|_| state.mailboxes[0].ring());
        }
        std::thread::park_timeout(if jobs.is_empty() { IDLE_TICK } else { WATCHFUL_TICK });
    }
}

/// The size of the copies here that may be the last of their slabs, for all that the `members` in reach can tell.
pub(crate) fn last_copy_bytes(state: &Arc<State>, members: &[Member]) -> u64 {
    let jobs = Vec::from_iter(BTreeSet::from_iter(state.ledger.read().complete_copies().map(|(job, ..)| job)));
    let lenders = gossip::lenders(state, &state.ledger.read().members);
    let stocks = take_stock(state, if lenders.is_empty() || jobs.is_empty() { members } else { &lenders }, &jobs);
    let of_job = |(index, &job): (usize, &JobId)| {
        let others = stocks.iter().filter(|(member, _)| member.id != state.id).map(|(_, stocks)| &stocks[index]);
        let own = state.ledger.read().stock(job);
        caretaker::last_copy_bytes(&own, &Vec::from_iter(others))
    };
    jobs.iter().enumerate().map(of_job).sum()
}

fn take_stock(state: &Arc<State>, members: &[Member], jobs: &[JobId]) -> Vec<(Member, Vec<Stock>)> {
    let questions: Vec<_> = jobs.iter().map(|&job| RepairRequest { job, task: Task::TakeStock }).collect();
    let mut stocks = go_round(state, members.iter().map(|member| (member, &questions[..])));
    stocks.retain(|(_, stocks)| stocks.len() == jobs.len());
    stocks
}

/// Visits all at once, and returns the answers of those that had all their repair requests.
fn go_round<'a>(
    state: &Arc<State>,
    visits: impl Iterator<Item = (&'a Member, &'a [RepairRequest])>,
) -> Vec<(Member, Vec<Stock>)> {
    let (own, others): (Vec<_>, Vec<_>) = visits.partition(|(member, _)| member.id == state.id);
    std::thread::scope(|scope| {
        let start = |(member, repair_requests): (&'a Member, _)| {
            let visiting = move || Some((member.clone(), visit(state, member, repair_requests).ok()?));
            std::thread::Builder::new().spawn_scoped(scope, visiting).ok()
        };
        let threads: Vec<_> = others.into_iter().filter_map(start).collect();
        let own = own.into_iter().map(|(member, repair_requests)| {
            (
                member.clone(),
                repair_requests.iter().filter_map(|&repair_request| run_here(state, repair_request)).collect(),
            )
        });
        own.chain(threads.into_iter().filter_map(|thread| thread.join().expect("a visit does not panic"))).collect()
    })
}

fn visit(state: &Arc<State>, member: &Member, repair_requests: &[RepairRequest]) -> io::Result<Vec<Stock>> {
    let bridge = state.ways.bridge_to(member.id);
    let stocks = visit_by(bridge, state, member, repair_requests);
    if stocks.is_err() || bridge.is_some() {
        bridges::seek(state, member.id, member.address);
    }
    stocks
}

fn visit_by(
    bridge: Option<SocketAddr>,
    state: &State,
    member: &Member,
    repair_requests: &[RepairRequest],
) -> io::Result<Vec<Stock>> {
    run_there(
        dial(bridge, member.id, member.address, &state.config.secret, Role::Caretaker, PATIENCE)?,
        repair_requests,
    )
}

/// Returns the answers to the questions among the repair requests.
pub(crate) fn run_there(
    mut stream: farside_transport::Stream,
    repair_requests: &[RepairRequest],
) -> io::Result<Vec<Stock>> {
    let (mut stocks, mut received) = (Vec::new(), Vec::new());
    for batch in repair_requests.chunks(REPAIR_REQUESTS_IN_FLIGHT) {
        stream
            .write_all(&batch.iter().flat_map(|&it| control::encode(&Word::RepairRequest(it))).collect::<Vec<_>>())?;
        stream.flush()?;
        for _ in batch {
            stocks.extend(receive::<Option<Stock>>(&mut stream, &mut received)?);
        }
    }
    Ok(stocks)
}
