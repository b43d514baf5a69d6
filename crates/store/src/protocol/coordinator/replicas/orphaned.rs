//! How a slab begins under its heap's [new owner](crate::protocol::coordinator::adoption).

use farside_wire::{Epoch, Whereabouts};

use super::Replicas;
use crate::protocol::coordinator::peers::Peers;
use crate::protocol::coordinator::standby::Standbys;
use crate::protocol::view::Copies;

impl Replicas {
    /// `epoch` is the latest that any copy is known to have. The floor may be far older than the old owner's was. But a copy that has
    /// missed writes since then has missed none to the bytes that are still read.
    pub fn orphaned(slab: &Whereabouts, epoch: Epoch, copies: Copies, peers: &mut Peers) -> Self {
        for &peer in &copies {
            peers.charge(peer, 0);
        }
        let new = Self::new(slab.id, slab.bytes, copies, Standbys::new(slab.id, slab.bytes));
        new.written.version.raise_to(slab.version);
        Self { epoch, floor: slab.floor, needs_fence: true, ..new }
    }
}
