//! The last resort of what would be refused for want of room: the memory of abandoned jobs.
//!
//! Such a job may only be suspended, so nothing is taken in hope. Sums suppose that every copy can move, and a stopped job's do not.
//! So the request is first placed, slab by slab, on the books as they would be. Whatever has to move for that moves beforehand.
//! Then it is placed once more, with the books locked against all rivals until it has its slabs.

use farside_wire::control::{Books, Command};
use farside_wire::{JobId, can_place_copies};

use super::Coordinator;
use super::layout::{Layout, Rule, Spot};
use super::reservation::Reservation;
use super::shortfall::Shortfall;
use super::survey::Survey;
use crate::protocol::view::Peer;

impl Coordinator {
    /// Asks for a reservation's slabs in the place of abandoned jobs', or takes a step towards that. False if it must be refused.
    pub(super) fn forfeit_for(&mut self, reservation: &mut Reservation, survey: &Survey) -> bool {
        let Some(prospect) = self.prospect(reservation.bytes(), survey) else { return false };
        if let Some((jobs, (spots, rule))) = survey.fewest_to_forfeit(|cleared| self.place_on(cleared, reservation)) {
            if !survey.has_locked {
                self.rearranging.needs_lock = true;
                return true;
            }
            self.forfeit(&jobs, survey);
            reservation.take(&spots, rule.lost(), &mut self.peers);
            reservation.most_heap_bytes = None;
            return true;
        }
        if self.give_up_on(|lender, _| lender.lingers()) {
            self.rearranging.begin(self.peers.now);
            return true;
        }
        let Some(rule) = self.rules(reservation.bytes(), &prospect).pop() else { return false };
        !reservation.is_overdue(self.peers.now)
            && self.strive(Some(reservation.ticket), &survey.with_prospect(prospect), rule, &reservation.sizes(), true)
    }

    /// Takes abandoned jobs' memory if all the copies that have found no room would then have it. Otherwise it is false.
    pub(super) fn forfeit_for_copies(&mut self, survey: &Survey) -> bool {
        let peers = &self.peers;
        let lacking = self.slabs.iter().flatten().filter(|slab| slab.needs_room_for_a_copy(peers));
        let copies = Vec::from_iter(lacking.filter_map(|slab| {
            let in_reach = slab.copies.iter().filter(|&&peer| peers[peer].is_up());
            Some((peers.host(*in_reach.min_by_key(|&&peer| peers[peer].is_abandoned())?), slab.bytes))
        }));
        // The room that other jobs were promised for their repairs is as good as taken.
        let room = |(peer, books): (Peer, &Books)| {
            let is_lost = |id| survey.books.keys().all(|&other| peers[other].member.id != id);
            let kept_bytes: u64 = books.kept.iter().filter(|it| is_lost(it.0)).map(|it| it.1).sum();
            let own = peers[peer].promised.iter().filter(|it| is_lost(peers[*it.0].member.id));
            let others_bytes = kept_bytes.saturating_sub(own.map(|it| it.1).sum());
            (peers.host(peer), books.free_bytes.saturating_sub(others_bytes))
        };
        let fits = |cleared: &Survey| can_place_copies(&copies, cleared.usable(peers).map(room)).then_some(());
        let jobs = self.prospect(0, survey).and_then(|_| survey.fewest_to_forfeit(fits));
        jobs.filter(|(jobs, ())| !jobs.is_empty()).inspect(|(jobs, ())| self.forfeit(jobs, survey)).is_some()
    }

    /// The books without the abandoned jobs, if there are any, and the sums would then allow `bytes` more.
    pub(super) fn prospect(&self, bytes: u64, survey: &Survey) -> Option<Survey> {
        let cleared = survey.without_abandoned().filter(|_| !self.peers.is_cut_off())?;
        let free_bytes: u64 = cleared.usable(&self.peers).map(|(_, books)| books.free_bytes).sum();
        let repairable_bytes = cleared.most_heap_bytes(&self.peers).min(Shortfall::present_bytes(&self.peers));
        let most_bytes = repairable_bytes.max(self.shortfall.due_bytes(&cleared, &self.peers));
        (2 * bytes <= free_bytes && cleared.heap_bytes(&self.peers) + bytes <= most_bytes).then_some(cleared)
    }

    /// The rules by which an allocation may be granted. The strictest comes first.
    fn rules(&self, bytes: u64, survey: &Survey) -> Vec<Rule> {
        let (peers, shortfall) = (&self.peers, &self.shortfall);
        let usual = if shortfall.expects_standbys(peers) { Rule::Standbys } else { Rule::CopiesOnly(None) };
        let allowance = shortfall.allowance(bytes, survey, peers);
        let waived = Rule::CopiesOnly(shortfall.lost(peers).filter(|_| shortfall.applies(peers)));
        allowance.is_repairable.then_some(usual).into_iter().chain(allowance.may_waive.then_some(waived)).collect()
    }

    fn place_on(&mut self, survey: &Survey, reservation: &Reservation) -> Option<(Vec<Spot>, Rule)> {
        let sizes = reservation.sizes();
        self.rules(reservation.bytes(), survey).into_iter().find_map(|rule| {
            let layout = Layout::new(&survey.books, rule, |peer| reservation.is_barred(peer), &self.peers);
            let striped = layout.stripe(&sizes, &mut reservation.placement.clone(), &mut self.rng);
            Some((striped.or_else(|| layout.place(&sizes, &mut self.rng))?, rule))
        })
    }

    fn forfeit(&mut self, jobs: &[JobId], survey: &Survey) {
        for &peer in survey.books.keys() {
            jobs.iter().for_each(|&job| self.peers.send(peer, Command::Forfeit(job)));
        }
        self.rearranging.start_afresh();
        self.rearranging.begin(self.peers.now);
    }
}
