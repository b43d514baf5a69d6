//! What the coordinator tells the dispatchers, and what they tell it.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, PoisonError, RwLock, RwLockReadGuard};
use std::time::Duration;

use arrayvec::ArrayVec;
use farside_wire::{Epoch, Holder, LenderId, Risks, SlabId, Whereabouts};

use super::outcome::Unreachable;
use super::write_count::WriteCount;

/// The most copies of one slab. More than two are for slabs that are hot, or on the move.
pub(crate) const MAX_COPIES: usize = 16;

/// A handle to a reserved slab. Handles are dense, and reused after a release.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Slab(pub u32);

impl Slab {
    pub(crate) fn index(self) -> usize {
        self.0 as usize
    }

    /// The id that this handle has from the job's `serial`-th reservation of a slab until its release.
    pub(crate) fn id(self, serial: u64) -> SlabId {
        let id = SlabId(serial << SlabId::HANDLE_BITS | u64::from(self.0));
        assert!(
            id.serial() == serial && Self::of(id) == self,
            "even the smallest slabs make 32 TiB, and 2 EiB over time"
        );
        id
    }

    /// The handle of the slab with this id.
    #[expect(clippy::cast_possible_truncation, reason = "the handle is in the id's low half")]
    pub fn of(id: SlabId) -> Self {
        Self(id.0 as u32 % (1 << SlabId::HANDLE_BITS))
    }
}

/// A lender, numbered in the order in which this job heard of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Peer(pub u32);

impl Peer {
    pub fn index(self) -> usize {
        self.0 as usize
    }
}

pub(crate) type Copies = ArrayVec<Peer, MAX_COPIES>;

/// Whether a slab takes writes. It can always be read, from any of its copies that answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Writing {
    Open,
    /// Not until a change of its copies is done.
    Held,
    /// Not until a lender comes back, or has room, and that has been so for the unreachable timeout.
    Stuck,
    /// It is expendable and out of reach, and two hosts answer. Nothing waits for it.
    Replaceable,
}

/// Where a slab is.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Route {
    pub id: SlabId,
    pub bytes: u64,
    pub epoch: Epoch,
    /// Any complete copy that is no older holds every completed write.
    pub floor: Epoch,
    /// Counts the completed writes of all channels. It changes without a change of the view.
    pub written: Arc<WriteCount>,
    /// The complete ones. They are on two hosts, except while the job finds out where lenders have moved them in its absence.
    pub copies: Copies,
    /// A copy that is being filled. It gets every write, and is not read.
    pub filling: Option<Peer>,
    pub writing: Writing,
    /// It has one copy, and no lender in reach has room for a second.
    pub lacks_room: bool,
    /// It has one copy, and its writes are held for a repair that is under way or waits only for its turn.
    pub awaits_repair: bool,
    /// Writes go on only after all copies have been fenced. So none that has been sent can land after a later one, of any channel.
    pub awaits_fence: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Contact {
    pub id: LenderId,
    pub address: SocketAddr,
    /// It answered when it was last asked.
    pub is_up: bool,
    /// One of this job's slabs is being copied from it or to it, which fills its link. Or it is slow anyway.
    pub is_copying: bool,
    /// Writes may be relayed from it and to it.
    pub relays: bool,
    /// It has lately closed connections because it was crowded.
    pub sheds: bool,
    /// How long it says that a request may take, rounded up so that this seldom changes.
    pub slowest_request: Duration,
}

#[derive(Debug, Default)]
pub(crate) struct Tables {
    /// By [`Slab`].
    pub routes: Vec<Option<Route>>,
    /// By [`Peer`].
    pub contacts: Vec<Contact>,
    /// How long a lender may take to answer a command, on this network and under this load.
    pub patience: Duration,
    pub repaired_bytes: u64,
    pub peak_reserved_bytes: u64,
    /// What all lenders together had left for copies, at the job's latest grant.
    pub room_bytes: u64,
    /// The job has woken, and its slabs may be on lenders that it has yet to hear of. No request times out meanwhile.
    pub is_unsure: bool,
    /// As of the coordinator's last review.
    pub risks: Risks,
    /// It is replaced only when it has changed.
    pub outlook: Arc<farside_wire::Outlook>,
}

impl Tables {
    /// Why a request to this slab has failed.
    pub fn blame(&self, route: &Route, is_write: bool) -> Unreachable {
        let contact = |peer: &Peer| self.contacts[peer.index()];
        let (up, down): (Vec<_>, Vec<_>) = route.copies.iter().map(contact).partition(|contact| contact.is_up);
        let lacks_second_copy = is_write && up.len() == 1;
        let blamed = down.into_iter().chain(up.into_iter().filter(|_| !lacks_second_copy));
        let lenders = blamed.map(|contact| contact.address).collect();
        let is_replaceable = route.writing == Writing::Replaceable;
        Unreachable { lenders, lacks_second_copy, lacks_room: route.lacks_room, is_replaceable, is_withdrawn: false }
    }

    pub fn whereabouts(&self, slab: Slab) -> Option<Whereabouts> {
        let route = self.routes.get(slab.index())?.as_ref()?;
        let contacts = route.copies.iter().map(|copy| self.contacts[copy.index()]);
        let copies = contacts.map(|it| Holder { lender: it.id, address: it.address, epoch: route.epoch }).collect();
        Some(Whereabouts {
            id: route.id,
            bytes: route.bytes,
            floor: route.floor,
            version: route.written.version.get(),
            copies,
        })
    }

    pub fn under_replicated_bytes(&self) -> u64 {
        let reachable = |route: &Route| route.copies.iter().filter(|peer| self.contacts[peer.index()].is_up).count();
        self.routes.iter().flatten().filter(|route| reachable(route) < 2).map(|route| route.bytes).sum()
    }
}

/// The tables, and a count of their changes, so that a dispatcher checks its own copy with a single load.
#[derive(Debug, Default)]
pub(crate) struct View {
    generation: AtomicU64,
    /// How many routes [await a repair](Route::awaits_repair).
    slabs_in_repair: AtomicUsize,
    tables: RwLock<Tables>,
}

impl View {
    pub fn generation(&self) -> u64 {
        self.generation.load(Ordering::Acquire)
    }

    pub fn read(&self) -> RwLockReadGuard<'_, Tables> {
        self.tables.read().unwrap_or_else(PoisonError::into_inner)
    }

    /// See [`Route::awaits_repair`]. While no slab does, this is one load.
    pub fn awaits_repair(&self, slab: Slab) -> bool {
        self.slabs_in_repair.load(Ordering::Relaxed) > 0
            && self.read().routes.get(slab.index()).and_then(Option::as_ref).is_some_and(|route| route.awaits_repair)
    }

    /// Replaces a slab's route, in a table of so many `slabs`.
    pub fn set_route(&self, slab: Slab, route: Option<Route>, slabs: usize) {
        let count = |route: &Option<Route>| usize::from(route.as_ref().is_some_and(|route| route.awaits_repair));
        self.change(|tables| {
            tables.routes.resize(slabs, None);
            self.slabs_in_repair.fetch_add(count(&route), Ordering::Relaxed);
            let old = std::mem::replace(&mut tables.routes[slab.index()], route);
            self.slabs_in_repair.fetch_sub(count(&old), Ordering::Relaxed);
        });
    }

    /// The count moves before anyone can read the change, so nobody who acts after such a reader misses it.
    pub fn change(&self, change: impl FnOnce(&mut Tables)) {
        let mut tables = self.tables.write().unwrap_or_else(PoisonError::into_inner);
        change(&mut tables);
        self.generation.fetch_add(1, Ordering::Release);
    }
}

/// How long a lender had requests of a channel's to answer, and the size of those that it answered.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Wait {
    pub time: Duration,
    pub bytes: u64,
    /// Round trips, one after another. Requests that were in flight together count as one.
    pub trips: u32,
    /// Some of that time may be due to another lender of a relay.
    pub is_shared: bool,
}

/// What a dispatcher tells the coordinator.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Notice {
    /// A connection to this lender broke, or has been quiet for a while.
    Quiet(Peer),
    /// A connection to this lender was given up for its silence, although the lender answers pings.
    Stalled(Peer),
    /// So was one on which the first of these lenders relays to the second.
    RelayStalled([Peer; 2]),
    /// This lender may answer probes, but a request has lost one connection to it after another, with no reply for a long time.
    Failing(Peer),
    /// A request of this epoch failed, and may still be on its way: the slab needs a later epoch.
    Fence(SlabId, Epoch),
    /// Writes are waiting for this slab, so it should be mended before others.
    Waiting(SlabId),
    /// The slab has served this many more bytes.
    Read(SlabId, u32),
    /// The slab is being written.
    Written(SlabId),
    /// Since the channel last said so.
    Waited(Peer, Wait),
}
