//! The story in which reads come in rounds: each of several slabs, and bundled by lender.

use farside_wire::{Epoch, SlabId, Version};

use super::{Frame, Submitted, World};
use crate::protocol::Completion;
use crate::simulator::Tally;
use crate::simulator::model::MAX_PARTS;

impl World {
    /// The usual story, but for its reads.
    pub fn run_with_rounds(mut self) -> Tally {
        self.rounds = Some(Default::default());
        self.run()
    }

    /// Each read has a token of its own, under which it is checked. The round has the first one's.
    pub(super) fn submit_round(&mut self, channel: usize, first_model: usize) {
        let (live, rng, first_token) = (self.live_models(), &mut self.network.rng, self.last_token + 1);
        let others = (1..rng.usize(1..=MAX_PARTS)).map(|_| live[rng.usize(..live.len())]).collect::<Vec<_>>();
        let mut gathers = Vec::new();
        for model in others.into_iter().chain([first_model]) {
            self.last_token += 1;
            let (token, bytes) = (self.last_token, rng.choice([8, 100 << 10]).unwrap());
            let frame = Frame {
                token,
                slab: SlabId(0),
                epoch: Epoch(0),
                version: Version(0),
                tag: 0,
                bytes,
                writes: None,
                parts: None,
            };
            self.submitted.insert(token, Submitted { model, frame, floor: self.models[model].completed });
            gathers.push((self.models[model].slab, bytes, frame));
        }
        self.rounds.as_mut().expect("this is its story").insert(first_token, self.last_token);
        self.channels[channel].dispatcher.handle_round(first_token, gathers);
    }

    /// The completions that one stands for.
    pub(super) fn each_of(&mut self, Completion { token, result }: Completion) -> Vec<Completion> {
        let last = self.rounds.as_mut().and_then(|rounds| rounds.remove(&token)).unwrap_or(token);
        (token..=last).map(|token| Completion { token, result: result.clone() }).collect()
    }
}
