//! The connections of [knocks](crate::protocol::Action::Knock). Each lasts until its lender is heard, on it or on the session, or is lost.

use std::io::IoSliceMut;

use farside_wire::handshake::Role;

use crate::pool::Pool;
use crate::protocol::{Contact, Peer};
use crate::socket::Socket;

/// The pool never gives a socket back. When more lenders are silent at once than this serves, the cause is no lost packet.
const MAX_KNOCKS: usize = 96;

#[derive(Default)]
pub(super) struct Knocks(Vec<(Peer, Socket)>);

impl Knocks {
    /// It does nothing if no socket is to spare.
    pub fn begin(&mut self, peer: Peer, contact: &Contact, pool: &mut Pool) {
        if self.0.len() >= MAX_KNOCKS {
            return;
        }
        let Some(socket) = pool.lease_spare(contact.address) else { return };
        // It is closed before it has claimed any role.
        let socket = Socket::new(socket, contact.id, Role::Misdirected);
        match socket.connect(contact.address) {
            Ok(()) => self.0.push((peer, socket)),
            Err(_) => pool.end_spare(socket),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn sockets(&self) -> impl Iterator<Item = &Socket> {
        self.0.iter().map(|(_, socket)| socket)
    }

    /// Returns the lenders that have spoken. Their knocks end, and so do those that have failed.
    pub fn listen(&mut self, pool: &mut Pool) -> Vec<Peer> {
        let mut answered = Vec::new();
        let has_ended = |(peer, socket): &mut (Peer, Socket)| {
            let received = socket.receive(&mut [IoSliceMut::new(&mut [0])]);
            if received == Ok(1) {
                answered.push(*peer);
            }
            received != Ok(0)
        };
        for (_, socket) in self.0.extract_if(.., has_ended) {
            pool.end_spare(socket);
        }
        for &peer in &answered {
            self.end(peer, pool);
        }
        answered
    }

    /// Ends all knocks at this lender.
    pub fn end(&mut self, peer: Peer, pool: &mut Pool) {
        for (_, socket) in self.0.extract_if(.., |(knocked, _)| *knocked == peer) {
            pool.end_spare(socket);
        }
    }
}
