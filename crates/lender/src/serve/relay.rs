//! Passing a connection's writes on to the lender of their other copy, so that the job sends each only once.
//!
//! The bytes go on as they come, unchanged. The other lender, the *tail*, checks and answers them as if the job had
//! sent them, and its trailers go back to the job behind this lender's own. So a relay decides nothing: if anything
//! goes wrong its connection closes, and the job sends both copies itself.

use std::collections::VecDeque;
use std::io::{self, Read, Write};
use std::net::SocketAddr;

use farside_transport::{Stream, tcp};
use farside_wire::data::{TRAILER_BYTES, Trailer};
use farside_wire::handshake::{Caller, Role};
use farside_wire::{JobId, LenderId, Secret};
use zerocopy::IntoBytes;

/// The most writes that either lender may be ahead of the other.
const MAX_UNPAIRED: usize = 256;

pub(crate) struct Relay {
    pub socket: Stream,
    tail: LenderId,
    handshake: Option<Caller>,
    // Readiness is edge-triggered, so it is remembered here.
    is_readable: bool,
    is_writable: bool,
    /// How much of the inbox has been passed on.
    passed_bytes: usize,
    own_trailers: VecDeque<Trailer>,
    tail_trailers: Vec<u8>,
}

impl Relay {
    pub fn connect(job: JobId, tail: LenderId, address: SocketAddr) -> io::Result<Self> {
        let handshake = Some(Caller::new(tail, Role::Relayed(job)));
        let (is_readable, is_writable, passed_bytes, own_trailers, tail_trailers) = Default::default();
        let socket = Stream::new(tcp::open(address)?);
        tcp::connect(&socket, address)?;
        Ok(Self { socket, tail, handshake, is_readable, is_writable, passed_bytes, own_trailers, tail_trailers })
    }

    pub fn handle_ready(&mut self, is_readable: bool, is_writable: bool) {
        self.is_readable |= is_readable;
        self.is_writable |= is_writable;
    }

    /// Takes what the tail has said.
    pub fn listen(&mut self, secret: &Secret) -> io::Result<()> {
        while self.is_readable && self.tail_trailers.len() < MAX_UNPAIRED * TRAILER_BYTES {
            match self.receive(secret) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => self.is_readable = false,
                result => result?,
            }
        }
        Ok(())
    }

    fn receive(&mut self, secret: &Secret) -> io::Result<()> {
        if let Some(caller) = &mut self.handshake {
            let (lender, _) = self.socket.shake(caller, secret)?;
            if lender != self.tail {
                return Err(io::ErrorKind::NotFound.into());
            }
            self.handshake = None;
        }
        let mut trailers = [0; MAX_UNPAIRED * TRAILER_BYTES];
        match self.socket.read(&mut trailers)? {
            0 => return Err(io::ErrorKind::UnexpectedEof.into()),
            bytes => self.tail_trailers.extend_from_slice(&trailers[..bytes]),
        }
        Ok(())
    }

    /// Passes on what is new in the inbox, as far as the socket takes it. Returns how much that was.
    pub fn pass_on(&mut self, inbox: &[u8]) -> io::Result<usize> {
        let passed_before = self.passed_bytes;
        while self.is_writable && self.handshake.is_none() && self.passed_bytes < inbox.len() {
            match self.socket.write(&inbox[self.passed_bytes..]) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => self.is_writable = false,
                result => self.passed_bytes += result?,
            }
        }
        Ok(self.passed_bytes - passed_before)
    }

    /// Whether the frame at the inbox's front may be applied here, and so leave the inbox.
    pub fn releases(&self, frame_bytes: usize) -> bool {
        self.passed_bytes >= frame_bytes && self.own_trailers.len() < MAX_UNPAIRED
    }

    /// The frame at the front has left the inbox, with this result here.
    pub fn handle_done(&mut self, frame_bytes: usize, trailer: Trailer) {
        self.passed_bytes -= frame_bytes;
        self.own_trailers.push_back(trailer);
    }

    /// The size of the replies that both lenders have given.
    pub fn ready_bytes(&self) -> usize {
        self.own_trailers.len().min(self.tail_trailers.len() / TRAILER_BYTES) * 2 * TRAILER_BYTES
    }

    /// Moves those replies to `out`, which is [`Self::ready_bytes`] long.
    pub fn take_ready(&mut self, out: &mut [u8]) {
        let count = out.len() / (2 * TRAILER_BYTES);
        let pairs = self.own_trailers.drain(..count).zip(self.tail_trailers.chunks_exact(TRAILER_BYTES));
        for (reply, (own, tail)) in out.chunks_exact_mut(2 * TRAILER_BYTES).zip(pairs) {
            reply[..TRAILER_BYTES].copy_from_slice(own.as_bytes());
            reply[TRAILER_BYTES..].copy_from_slice(tail);
        }
        self.tail_trailers.drain(..count * TRAILER_BYTES);
    }
}
