//! The relays that have stalled. Either lender may be at fault, so the job writes to both directly, whatever the other copy's lender.
//!
//! No write is risked to find out whether the trouble is over. The two are asked to probe each other, at growing intervals.

use std::collections::BTreeMap;
use std::time::Duration;

use farside_wire::LenderId;
use farside_wire::control::Command;

use super::peers::{Lender, Peers};
use crate::protocol::view::Peer;

/// The first probe comes after this long. Each stall and each probe of either lender makes the next wait so many times longer.
const FIRST_REST: Duration = Duration::from_secs(2);
const REST_FACTOR: u32 = 4;

struct Stalled {
    pair: [Peer; 2],
    /// Whether each has reached the other since the latest probe was ordered. `None` before the first.
    has_reached: Option<[bool; 2]>,
    probe_at: Duration,
    was_told: bool,
}

#[derive(Default)]
pub(super) struct Relays {
    stalled: Vec<Stalled>,
    rests: BTreeMap<Peer, u32>,
}

impl Relays {
    /// True if that is worth telling, as one of them has had trouble before.
    pub fn handle_stall(&mut self, pair: [Peer; 2], peers: &mut Peers) -> bool {
        // Every channel reports the same trouble.
        if !pair.iter().all(|&peer| peers[peer].relays) {
            return false;
        }
        let was_told = pair.iter().any(|peer| self.rests.contains_key(peer));
        let probe_at = peers.now.saturating_add(next_rest(&mut self.rests, pair));
        self.stalled.push(Stalled { pair, has_reached: None, probe_at, was_told });
        peers.set_relays(pair, false);
        was_told
    }

    pub fn handle_reached(&mut self, from: Peer, to: LenderId, peers: &Peers) {
        for Stalled { pair, has_reached, .. } in &mut self.stalled {
            let side = (0..2).find(|&side| pair[side] == from && peers[pair[1 - side]].member.id == to);
            if let (Some(side), Some(has_reached)) = (side, has_reached) {
                has_reached[side] = true;
            }
        }
    }

    /// Orders the probes that are due. Returns the pairs that are worth telling of, as a probe has failed.
    pub fn advance(&mut self, peers: &mut Peers) -> Vec<[Peer; 2]> {
        let mut news = Vec::new();
        self.stalled.retain_mut(|stalled| {
            let pair @ [one, other] = stalled.pair;
            if stalled.has_reached == Some([true; 2]) || pair.iter().map(|&peer| &peers[peer]).any(Lender::seems_dead) {
                peers.set_relays(pair, true);
                return false;
            }
            if peers.now >= stalled.probe_at && pair.iter().all(|&peer| peers[peer].is_up()) {
                let has_failed = stalled.has_reached.replace([false; 2]).is_some();
                news.extend((has_failed && !std::mem::replace(&mut stalled.was_told, true)).then_some(pair));
                stalled.probe_at = peers.now.saturating_add(next_rest(&mut self.rests, pair));
                for (from, to) in [(one, other), (other, one)] {
                    peers.send(from, Command::Reach(peers[to].member.id, peers[to].member.address));
                }
            }
            true
        });
        news
    }
}

fn next_rest(rests: &mut BTreeMap<Peer, u32>, pair: [Peer; 2]) -> Duration {
    let most = pair.iter().filter_map(|peer| rests.get(peer)).copied().max().unwrap_or(0);
    pair.into_iter().for_each(|peer| *rests.entry(peer).or_default() += 1);
    FIRST_REST.saturating_mul(REST_FACTOR.saturating_pow(most))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use farside_wire::{JobId, Member, Secret};

    use super::super::peers::Action;
    use super::*;
    use crate::protocol::{Config, View};

    /// When, in an hour, the first lender is probed and when a write is relayed by it. Each of those stalls.
    fn tries(do_probes_pass: bool) -> [Vec<u32>; 2] {
        let view = Arc::<View>::default();
        let mut peers = Peers::new(Arc::clone(&view), &Config::new(JobId(1), Secret::from_bytes(b"")));
        let address = ([127, 0, 0, 1], 1).into();
        let member = |id| Member::new(LenderId(id), address, "", 0);
        peers.set_members((0..100).map(member).collect());
        let (mut relays, mut probed_at, mut relayed_at) = (Relays::default(), Vec::new(), Vec::new());
        for second in 0..3600 {
            peers.now = Duration::from_secs(second.into());
            relays.advance(&mut peers);
            while let Some(action) = peers.poll_action() {
                if let Action::Send(from, Command::Reach(to, _)) = action {
                    probed_at.extend((from == Peer(0)).then_some(second));
                    if do_probes_pass || from != Peer(0) {
                        relays.handle_reached(from, to, &peers);
                    }
                }
            }
            if view.read().contacts[0].relays {
                relayed_at.push(second);
                relays.handle_stall([Peer(0), Peer(1 + second % 99)], &mut peers);
            }
        }
        [probed_at, relayed_at]
    }

    #[test]
    fn a_lender_whose_relays_stall_is_kept_out_of_all_relays_until_a_probe_passes_and_for_longer_each_time() {
        assert_eq!(tries(false), [vec![2, 10, 42, 170, 682, 2730], vec![0]]);
        assert_eq!(tries(true)[1], [0, 3, 36, 549]);
    }
}
