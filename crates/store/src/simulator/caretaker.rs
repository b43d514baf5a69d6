//! The shipped caretaker, driven as its thread drives it. Each question and each repair request takes its own time, or is lost.

use std::time::Duration;

use farside_lender::caretaker::{Caretaker, Condition, PATIENCE, RepairRequest, SILENCE, Stock, Task};
use farside_wire::{LenderId, Member};

use super::lender::{Lender, Memory};
use super::network::{JOB, Network};

struct Round {
    /// Who has yet to answer, and when the question gets there.
    awaited: Vec<(Duration, Member)>,
    stocks: Vec<(Member, Vec<Stock>)>,
    ends_at: Duration,
}

pub struct Rounds {
    pub caretaker: Caretaker,
    round: Option<Round>,
    /// On their way to other lenders. They may arrive after their sender's death.
    repair_requests: Vec<(Duration, usize, RepairRequest)>,
}

impl Rounds {
    pub fn new(id: LenderId) -> Self {
        Self { caretaker: Caretaker::new(id), round: None, repair_requests: Vec::new() }
    }

    pub fn step(&mut self, own: usize, lenders: &mut [Lender], network: &mut Network) {
        let now = network.now;
        let passes = |to: &Lender, from: &Lender, network: &Network| {
            let apart_until = network.caretakers_apart_until([to.machine, from.machine]);
            to.is_alive && now >= to.paused_until && (to.member.id == from.member.id || now >= apart_until)
        };
        for (_, to, repair_request) in self.repair_requests.extract_if(.., |(due, ..)| *due <= now) {
            if passes(&lenders[to], &lenders[own], network) {
                run(repair_request, &mut lenders[to], network);
            }
        }
        if !passes(&lenders[own], &lenders[own], network) {
            return;
        }
        let Some(round) = &mut self.round else {
            let ledger = &mut lenders[own].ledger;
            let jobs: Vec<_> = ledger.silent_jobs(now, SILENCE).into_iter().filter(|&job| job == JOB).collect();
            let (sharers, is_leaving) = (ledger.sharers(JOB), ledger.owed_bytes().is_some());
            self.round = self.caretaker.begin_round(&jobs, sharers, is_leaving, now).map(|members| Round {
                awaited: members.into_iter().map(|member| (arrival(network), member)).collect(),
                stocks: Vec::new(),
                ends_at: now + PATIENCE,
            });
            if let Some(round) = &self.round {
                network.count(if 2 * round.awaited.len() > lenders.len() {
                    "most lenders asked"
                } else {
                    "circle asked"
                });
            }
            return;
        };
        round.awaited.retain(|(due, member)| {
            let asked = &lenders[index_of(member.id)];
            let answers = *due <= now && passes(asked, &lenders[own], network);
            round.stocks.extend(answers.then(|| (member.clone(), vec![asked.ledger.stock(JOB)])));
            !answers && asked.is_alive
        });
        let Some(round) = self.round.take_if(|round| round.awaited.is_empty() || now >= round.ends_at) else { return };
        if !round.awaited.is_empty() {
            network.count("round lacked an answer");
        }
        for (id, repair_requests) in self.caretaker.end_round(&round.stocks, now) {
            let (to, due) = (index_of(id), arrival(network));
            if to == own {
                repair_requests.into_iter().for_each(|repair_request| run(repair_request, &mut lenders[own], network));
            } else {
                self.repair_requests
                    .extend(repair_requests.into_iter().map(|repair_request| (due, to, repair_request)));
            }
        }
    }
}

fn index_of(id: LenderId) -> usize {
    usize::try_from(id.0).unwrap()
}

fn arrival(network: &mut Network) -> Duration {
    if !network.are_caretakers_prompt && network.one_in(40) {
        network.later()
    } else {
        network.now + Duration::from_millis(network.rng.u64(..30))
    }
}

fn run(repair_request: RepairRequest, lender: &mut Lender, network: &mut Network) {
    let before = lender.ledger.stock(JOB);
    if let Some((order, copy)) = lender.ledger.run_repair_request(repair_request, |_| Some(Memory::default())) {
        lender.start_pull(None, order, copy, network.now);
        network.count("clone ordered");
    }
    match repair_request.task {
        Task::Drop(slab, _) if !lender.ledger.holds(JOB, slab) => {
            let was_filling = before.copies.iter().any(|it| it.slab == slab && it.condition == Condition::Filling);
            network.count(if was_filling { "half-made copy dropped" } else { "copy dropped by its lender" });
        }
        Task::StandBy(..) if lender.ledger.stock(JOB).promises.len() > before.promises.len() => {
            network.count("standby found by a caretaker");
        }
        _ => {}
    }
    assert!(lender.ledger.used_bytes() <= lender.member.capacity_bytes, "a lender is overcommitted");
}
