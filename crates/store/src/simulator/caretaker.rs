//! The shipped caretaker, driven as its thread drives it. Each question and each errand takes its own time, or is lost.

use std::time::Duration;

use farside_lender::caretaker::{Caretaker, Condition, Errand, PATIENCE, SILENCE, Stock, Task};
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
    errands: Vec<(Duration, usize, Errand)>,
}

impl Rounds {
    pub fn new(id: LenderId) -> Self {
        Self { caretaker: Caretaker::new(id), round: None, errands: Vec::new() }
    }

    pub fn step(&mut self, own: usize, lenders: &mut [Lender], network: &mut Network) {
        let now = network.now;
        let passes = |to: &Lender, from: &Lender, network: &Network| {
            let apart_until = network.caretakers_apart_until([to.machine, from.machine]);
            to.is_alive && now >= to.paused_until && (to.member.id == from.member.id || now >= apart_until)
        };
        for (_, to, errand) in self.errands.extract_if(.., |(due, ..)| *due <= now) {
            if passes(&lenders[to], &lenders[own], network) {
                run(errand, &mut lenders[to], network);
            }
        }
        if !passes(&lenders[own], &lenders[own], network) {
            return;
        }
        let Some(round) = &mut self.round else {
            let ledger = &mut lenders[own].ledger;
            let jobs: Vec<_> = ledger.silent_jobs(now, SILENCE).into_iter().filter(|&job| job == JOB).collect();
            self.round = self.caretaker.begin_round(&jobs, ledger.owed_bytes().is_some(), now).map(|members| Round {
                awaited: members.into_iter().map(|member| (arrival(network), member)).collect(),
                stocks: Vec::new(),
                ends_at: now + PATIENCE,
            });
            return;
        };
        round.awaited.retain(|(due, member)| {
            let asked = &lenders[index_of(member.id)];
            let answers = *due <= now && passes(asked, &lenders[own], network);
            round.stocks.extend(answers.then(|| (member.clone(), vec![asked.ledger.stock(JOB)])));
            !answers && asked.is_alive
        });
        let Some(round) = self.round.take_if(|round| round.awaited.is_empty() || now >= round.ends_at) else { return };
        for (id, errands) in self.caretaker.end_round(&round.stocks, now) {
            let (to, due) = (index_of(id), arrival(network));
            if to == own {
                errands.into_iter().for_each(|errand| run(errand, &mut lenders[own], network));
            } else {
                self.errands.extend(errands.into_iter().map(|errand| (due, to, errand)));
            }
        }
    }
}

fn index_of(id: LenderId) -> usize {
    usize::try_from(id.0).unwrap()
}

fn arrival(network: &mut Network) -> Duration {
    if network.one_in(40) { network.later() } else { network.now + Duration::from_millis(network.rng.u64(..30)) }
}

fn run(errand: Errand, lender: &mut Lender, network: &mut Network) {
    let before = lender.ledger.stock(JOB);
    if let Some((order, copy)) = lender.ledger.run_errand(errand, |_| Some(Memory::default())) {
        lender.start_pull(None, order, copy, network.now);
        network.count("clone ordered");
    }
    match errand.task {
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
