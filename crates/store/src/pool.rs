//! A job's sockets: how many there may be, and who has each.
//!
//! A channel leases a connection while it has requests on it, and returns it after the last reply, unless its next round
//! will need it. So a job has about as many connections to a lender as it uses at once.
//! At the limit the pool takes back what is [kept](Kept) so, and the connection that has been idle the longest makes way.
//!
//! The program shares the limit on open files, and may use it up. So the pool never gives a descriptor back: it
//! disconnects the socket, and connects it again later. One is set aside for each lender's control session, and one for
//! each channel. A channel that is refused a further connection therefore waits only for its own, never for a channel
//! whose thread may be asleep.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::os::fd::OwnedFd;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::time::{Duration, Instant};

use farside_transport::tcp;
use farside_wire::Member;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::protocol::{LinkId, Peer};
use crate::socket::Socket;

/// The most sockets that a job holds: enough for 16 threads that each have four connections to each of 120 lenders.
pub const MAX_SOCKETS: usize = 8192;
/// A relay belongs to a pair of lenders, and pairs are many. So each lender is in at most this many of a job's, apart
/// from those that are a channel's only connection.
const MAX_RELAYS_A_LENDER: usize = 96;
/// Set aside beyond the least that a job needs, for lenders that join while the program has used up the limit.
const SLACK_SOCKETS: usize = 32;
/// How long the kernel is left alone after it has refused a socket.
const RETRY_AFTER: Duration = Duration::from_millis(100);

/// The most descriptors that a job with this many channels takes up at one lender.
pub const fn most_descriptors_at_a_lender(channels: usize) -> usize {
    const CONTROL_AND_PULLS: usize = 8;
    // A relay has a socket to the job and one to the other lender.
    CONTROL_AND_PULLS + channels * farside_wire::Class::ALL.len() + 2 * (MAX_RELAYS_A_LENDER + channels)
}

/// The limit on open files is too low for a job.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the limit on open files leaves no room for the {sockets} sockets that this job needs at the least. Raise the hard \
     limit (`ulimit -Hn`); `farside doctor` says how far"
)]
pub struct TooFewDescriptors {
    /// One for each lender and each channel, and a few more.
    pub sockets: usize,
}

pub(crate) enum Lease {
    Connected(Socket),
    Unconnected(OwnedFd),
}

/// The leased connections that a channel keeps for its next round. The pool can reach them, as that round may never come.
#[derive(Default)]
pub(crate) struct Kept(Mutex<FxHashMap<LinkId, Socket>>);

impl Kept {
    /// Returns how many there are now.
    pub fn add(&self, link: LinkId, socket: Socket) -> usize {
        let mut sockets = self.lock();
        sockets.insert(link, socket);
        sockets.len()
    }

    pub fn take(&self, link: LinkId) -> Option<Socket> {
        self.lock().remove(&link)
    }

    fn lock(&self) -> MutexGuard<'_, FxHashMap<LinkId, Socket>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[derive(Default)]
pub(crate) struct Pool {
    /// Connections without requests, each with the count of returns at its own. The oldest come first.
    idle: FxHashMap<LinkId, VecDeque<(u64, Socket)>>,
    returns: u64,
    unconnected: Vec<OwnedFd>,
    /// All sockets, wherever they are.
    held: usize,
    /// Those that channels have.
    leased: usize,
    keepers: Vec<Weak<Kept>>,
    /// The relays that each lender is in, leased or idle.
    relays: FxHashMap<Peer, usize>,
    /// By address, as a lender that restarts is a new one, and the job then needs no session with the old.
    lenders: FxHashSet<SocketAddr>,
    channels: usize,
    /// The address of some lender, for the family of the sockets that are set aside.
    some_address: Option<SocketAddr>,
    refused_at: Option<Instant>,
}

impl Pool {
    /// Sets a socket aside for each new lender. One for which there is none is left out, as it could not be reached.
    pub fn admit(&mut self, members: &mut Vec<Member>) {
        members.retain(|member| {
            self.some_address = Some(member.address);
            self.lenders.contains(&member.address)
                || self.grow_to(self.lenders.len() + 1 + self.channels) && self.lenders.insert(member.address)
        });
    }

    /// The sockets that were set aside for all other lenders may serve new ones, or channels.
    pub fn retain_lenders(&mut self, is_needed: impl Fn(SocketAddr) -> bool) {
        self.lenders.retain(|&address| is_needed(address));
    }

    /// Sets a socket aside for each channel.
    pub fn expect_channels(&mut self, channels: usize) -> Result<(), TooFewDescriptors> {
        self.channels = channels;
        let sockets = self.lenders.len() + channels + SLACK_SOCKETS;
        if self.some_address.is_none() || self.grow_to(sockets) { Ok(()) } else { Err(TooFewDescriptors { sockets }) }
    }

    /// A socket for a channel's link. `None` if the link has to wait; `is_first` says that the channel has no other.
    pub fn lease(&mut self, link: LinkId, address: SocketAddr, is_first: bool) -> Option<Lease> {
        let set_aside = self.lenders.len() + if is_first { 0 } else { self.channels };
        if !self.grow_to(self.leased + 1 + set_aside) {
            self.recall_all();
        }
        if self.held < self.leased + 1 + set_aside {
            return None;
        }
        let lease = match self.idle.get_mut(&link).and_then(VecDeque::pop_back) {
            Some((_, socket)) => Lease::Connected(socket),
            None => {
                if !relayers(link).all(|peer| self.make_room_for_relay(peer)) && !is_first {
                    return None;
                }
                let socket = self.take_unconnected(address)?;
                relayers(link).for_each(|peer| *self.relays.entry(peer).or_default() += 1);
                Lease::Unconnected(socket)
            }
        };
        self.leased += 1;
        Some(lease)
    }

    /// An unconnected socket beyond all that are set aside, if there is one. It comes back through [`Self::end_spare`].
    pub fn lease_spare(&mut self, address: SocketAddr) -> Option<OwnedFd> {
        if !self.grow_to(self.leased + 1 + self.lenders.len() + self.channels) {
            return None;
        }
        let socket = self.take_unconnected(address)?;
        self.leased += 1;
        Some(socket)
    }

    pub fn end_spare(&mut self, socket: Socket) {
        self.leased -= 1;
        self.disconnect(socket);
    }

    /// Ends the lease of a connection on which every request has had its reply.
    pub fn put_back(&mut self, link: LinkId, socket: Socket) {
        self.leased -= 1;
        self.returns += 1;
        self.idle.entry(link).or_default().push_back((self.returns, socket));
    }

    /// A place where a channel may keep connections instead. It must [recall](Self::recall) them before it drops that.
    pub fn allow_keeping(&mut self) -> Arc<Kept> {
        let kept = Arc::default();
        self.keepers.retain(|keeper| keeper.strong_count() > 0);
        self.keepers.push(Arc::downgrade(&kept));
        kept
    }

    /// Ends their leases.
    pub fn recall(&mut self, kept: &Kept) {
        kept.lock().drain().for_each(|(link, socket)| self.put_back(link, socket));
    }

    fn recall_all(&mut self) {
        let keepers: Vec<_> = self.keepers.iter().filter_map(Weak::upgrade).collect();
        keepers.iter().for_each(|kept| self.recall(kept));
    }

    /// Ends a link's lease, if there is one, and its connection. The link's idle connections go too: they are likely
    /// to have the same trouble, and each would cost a request a try.
    pub fn discard(&mut self, link: LinkId, leased: Option<Socket>) {
        self.leased -= usize::from(leased.is_some());
        let idle = self.idle.remove(&link).into_iter().flatten().map(|(_, socket)| socket);
        idle.chain(leased).for_each(|socket| self.disconnect_link(link, socket));
    }

    /// A socket that can connect to `address`. It comes back through [`Self::disconnect`].
    pub fn take_unconnected(&mut self, address: SocketAddr) -> Option<OwnedFd> {
        if self.unconnected.is_empty() && !self.open(address) && !self.disconnect_oldest(|_| true) {
            self.recall_all();
            self.disconnect_oldest(|_| true);
        }
        let socket = self.unconnected.pop()?;
        if tcp::suits(&socket, address) {
            return Some(socket);
        }
        drop(socket);
        (self.held, self.refused_at) = (self.held - 1, None);
        self.open(address).then(|| self.unconnected.pop())?
    }

    /// Ends a connection, and keeps its socket.
    pub fn disconnect(&mut self, socket: Socket) {
        match socket.disconnect() {
            Ok(socket) => self.unconnected.push(socket),
            Err(_) => self.held -= 1,
        }
    }

    fn disconnect_link(&mut self, link: LinkId, socket: Socket) {
        relayers(link).for_each(|peer| *self.relays.entry(peer).or_default() -= 1);
        self.disconnect(socket);
    }

    /// False if no such link has an idle connection.
    fn disconnect_oldest(&mut self, is_meant: impl Fn(LinkId) -> bool) -> bool {
        self.idle.retain(|_, sockets| !sockets.is_empty());
        let meant = self.idle.iter_mut().filter(|(link, _)| is_meant(**link));
        let Some((&link, sockets)) = meant.min_by_key(|(_, sockets)| sockets[0].0) else { return false };
        let (_, socket) = sockets.pop_front().expect("empty lists are gone");
        self.disconnect_link(link, socket);
        true
    }

    fn make_room_for_relay(&mut self, peer: Peer) -> bool {
        while self.relays.get(&peer).is_some_and(|&relays| relays >= MAX_RELAYS_A_LENDER) {
            if !self.disconnect_oldest(|link| relayers(link).any(|relayer| relayer == peer)) {
                return false;
            }
        }
        true
    }

    fn grow_to(&mut self, sockets: usize) -> bool {
        while self.held < sockets && self.some_address.is_some_and(|address| self.open(address)) {}
        self.held >= sockets
    }

    /// Adds an unconnected socket, if our own limit and the process's allow it.
    fn open(&mut self, address: SocketAddr) -> bool {
        if self.held >= MAX_SOCKETS || self.refused_at.is_some_and(|at| at.elapsed() < RETRY_AFTER) {
            return false;
        }
        let socket = farside_shelter::make(|| tcp::open(address).map(OwnedFd::from));
        self.refused_at = socket.is_err().then(Instant::now);
        self.held += usize::from(socket.is_ok());
        self.unconnected.extend(socket);
        self.refused_at.is_none()
    }
}

/// The two lenders of a relay, and none of a direct link.
fn relayers(link: LinkId) -> impl Iterator<Item = Peer> {
    link.peers().filter(move |_| link.tail.is_some())
}

#[cfg(test)]
mod tests {
    use farside_wire::handshake::Role;
    use farside_wire::{Class, JobId, LenderId};

    use super::*;

    const ADDRESS: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), 1);

    fn lease(pool: &mut Pool, link: LinkId, is_first: bool) -> Option<Socket> {
        Some(match pool.lease(link, ADDRESS, is_first)? {
            Lease::Connected(socket) => socket,
            Lease::Unconnected(socket) => Socket::new(socket, LenderId(0), Role::Data(JobId(1), link.class)),
        })
    }

    #[test]
    fn when_the_kernel_gives_no_more_each_channel_still_gets_one() {
        let mut pool = Pool { some_address: Some(ADDRESS), ..Pool::default() };
        pool.expect_channels(4).unwrap();
        pool.some_address = None;
        let link = |peer| LinkId::direct(Class::Demand, Peer(peer));
        let greedy: Vec<_> = (0..100).map_while(|peer| lease(&mut pool, link(peer), peer == 0)).collect();
        assert_eq!(greedy.len(), SLACK_SOCKETS);
        assert!((0..3).all(|_| lease(&mut pool, link(0), true).is_some()));
        assert_eq!(pool.held, SLACK_SOCKETS + 4);
    }

    #[test]
    fn what_a_sleeping_channel_keeps_goes_to_other_channels_and_to_new_lenders() {
        let mut pool = Pool { some_address: Some(ADDRESS), ..Pool::default() };
        pool.expect_channels(2).unwrap();
        let link = |peer| LinkId::direct(Class::Demand, Peer(peer));
        let lease_all = |pool: &mut Pool| {
            (pool.some_address, pool.refused_at) = (None, Some(Instant::now() + Duration::from_hours(1)));
            Vec::from_iter((0..100).map_while(|peer| Some((link(peer), lease(pool, link(peer), peer == 0)?))))
        };
        let keepers = [(); 2].map(|()| pool.allow_keeping());
        for kept in &keepers {
            let sockets = lease_all(&mut pool);
            assert_eq!(sockets.len(), SLACK_SOCKETS);
            sockets.into_iter().for_each(|(link, socket)| _ = kept.add(link, socket));
        }
        let sessions: Vec<_> = (0..100).map_while(|_| pool.take_unconnected(ADDRESS)).collect();
        assert_eq!(sessions.len(), SLACK_SOCKETS + 2);
    }

    #[test]
    fn a_lender_that_keeps_restarting_does_not_use_up_a_jobs_sockets() {
        let mut pool = Pool::default();
        for id in (0..100).map(LenderId) {
            let mut members = vec![Member::new(id, ADDRESS, "", 0)];
            pool.admit(&mut members);
            assert_eq!((members.len(), pool.held), (1, 1));
        }
    }

    #[test]
    fn a_lenders_relays_are_bounded_and_idle_ones_make_way() {
        let mut pool = Pool { some_address: Some(ADDRESS), ..Pool::default() };
        let relay = |tail| LinkId { class: Class::WriteBack, peer: Peer(0), tail: Some(Peer(tail)) };
        let mut busy: Vec<_> = (1..200).map_while(|tail| lease(&mut pool, relay(tail), false)).collect();
        assert_eq!(busy.len(), MAX_RELAYS_A_LENDER);
        pool.put_back(relay(1), busy.remove(0));
        assert!(lease(&mut pool, relay(200), false).is_some());
        assert_eq!((pool.relays[&Peer(0)], pool.relays[&Peer(1)]), (MAX_RELAYS_A_LENDER, 0));
    }
}
