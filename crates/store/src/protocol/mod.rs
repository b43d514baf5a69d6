//! Replication, failover, repair and credits, without sockets or a clock: `handle_*` in, `poll_*` out.
//!
//! One [`Coordinator`] per job decides where each slab's copies are, and publishes that in the [`View`]. Each channel
//! has a [`Dispatcher`], which follows the view and tells the coordinator of trouble. Why the answers are right:
//!
//! 1. **Every copy on a slab's route holds every completed write.** A write goes to all copies on the route, in the
//!    route's epoch, and completes when all have acknowledged it. A copy joins a route only by being pulled from one
//!    that was on it, after that one was fenced: so whatever the source acknowledged in older epochs is in the new copy.
//!    The route takes no writes until all its copies are in the new epoch. Those that it takes during the pull go to the
//!    new copy too, whose lender sees to it that the pull does not undo them. The same holds if the job carries the pieces of the pull.
//! 2. **So any copy on the route may be read.** A dispatcher checks that its route is current when a read is
//!    submitted, which is after any write that the read must see has completed.
//! 3. **Nothing lands late.** A write is sent once in an epoch. If its fate is unknown, it is sent again only after
//!    the slab's copies were fenced, together with all that followed it on its channel, in order.
//! 4. **Suspicion is never fatal.** A lost lender's copy stays on the route, and the slab takes no writes, until two
//!    other copies are complete. If the lender comes back before that, its copy is as good as it was. That holds for one
//!    that seems dead too, since a firewall may be what refuses the connections.
//! 5. **Lenders may act for a job that is silent.** They freeze, clone and drop its copies, in ways that keep all of the above: see
//!    `caretaker` in `farside-lender`. A copy of theirs joins the route if no write was let go in a later epoch than its own.
//! 6. **A copy that has lost writes is never used,** as after its machine was resumed from a snapshot. Each request, fence and pull names
//!    the slab's [version](farside_wire::Version), and a copy that is behind refuses. A new session verifies all its lender's copies.
//!    A write also names its channel's earlier ones, and goes again if an [audit](write_count) overtakes it. Only writes of two channels
//!    to one slab, in flight across the resumption, can still stand in for each other.
//!
//! Why there is always room for those copies is at the top of `coordinator/standby.rs`.

mod config;
mod coordinator;
mod dispatcher;
mod outcome;
mod view;
mod write_count;

pub use config::{Config, Reserved};
pub use coordinator::Placement;
pub(crate) use coordinator::{Action, Coordinator, Grant, Loss, slab_limits};
#[cfg(test)]
pub(crate) use dispatcher::FIRST_CREDIT_BYTES;
pub(crate) use dispatcher::{Dispatcher, HeldWrite, LinkId, Part, Payload};
pub use outcome::{Completion, Refused, Traffic, Unreachable};
pub use view::Slab;
pub(crate) use view::{Contact, Notice, Peer, View, Writing};
