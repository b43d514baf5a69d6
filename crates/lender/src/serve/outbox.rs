//! The bytes that a connection has produced and not yet sent.
//!
//! This is where latency is injected. Each piece leaves a fixed time after it was produced, and work goes on
//! meanwhile, so the delay adds to every round trip and takes nothing from throughput, like a cable's.

use std::collections::VecDeque;
use std::io::{self, IoSlice, Write};
use std::time::{Duration, Instant};

use farside_transport::Stream;

use crate::serve::buffers::Buffer;

/// A connection that has this much unsent is not served further, apart from what the injected latency holds.
const LIMIT_BYTES: usize = 256 << 10;
const LIMIT_PIECES: usize = 2048;
/// About what a worker produces in a microsecond.
const BYTES_PER_US: usize = 4 << 10;
const MAX_DELAYED_BYTES: usize = 8 << 20;
const PIECES_PER_SEND: usize = 64;

pub(crate) struct Outbox {
    /// Each with the time from which it may leave.
    pieces: VecDeque<(Buffer, Option<Instant>)>,
    front_sent_bytes: usize,
    unsent_bytes: usize,
    limit_bytes: usize,
    /// The socket is full. Readiness is edge-triggered, so it is remembered here.
    is_blocked: bool,
}

impl Outbox {
    pub fn new(latency: Duration) -> Self {
        let latency_us = usize::try_from(latency.as_micros()).unwrap_or(usize::MAX);
        let limit_bytes = LIMIT_BYTES + latency_us.saturating_mul(BYTES_PER_US).min(MAX_DELAYED_BYTES);
        Self { pieces: VecDeque::new(), front_sent_bytes: 0, unsent_bytes: 0, limit_bytes, is_blocked: false }
    }

    pub fn handle_writable(&mut self) {
        self.is_blocked = false;
    }

    /// Whether its socket takes no more for now.
    pub fn is_blocked(&self) -> bool {
        self.is_blocked
    }

    pub fn is_empty(&self) -> bool {
        self.pieces.is_empty()
    }

    pub fn unsent_bytes(&self) -> usize {
        self.unsent_bytes
    }

    pub fn is_full(&self) -> bool {
        self.unsent_bytes >= self.limit_bytes || self.pieces.len() >= LIMIT_PIECES
    }

    /// Adds a piece, which waits for [`Self::schedule`].
    pub fn push(&mut self, piece: Buffer) {
        self.unsent_bytes += piece.len();
        self.pieces.push_back((piece, None));
    }

    /// Gives the new pieces their time to leave, which `due` works out from their size. `None` if there are none.
    pub fn schedule(&mut self, due: impl FnOnce(usize) -> Instant) -> Option<Instant> {
        let new = self.pieces.iter().rev().take_while(|(_, due)| due.is_none());
        let (count, bytes) = new.fold((0, 0), |(count, bytes), (piece, _)| (count + 1, bytes + piece.len()));
        let due = (count > 0).then(|| due(bytes))?;
        self.pieces.iter_mut().rev().take(count).for_each(|piece| piece.1 = Some(due));
        Some(due)
    }

    /// Sends what is due, as far as the socket takes it. True if it took any.
    pub fn send(&mut self, socket: &mut Stream, now: Instant) -> io::Result<bool> {
        let unsent_before = self.unsent_bytes;
        while !self.is_blocked {
            let due = self.pieces.iter().take_while(|(_, due)| due.is_some_and(|due| due <= now));
            let mut slices = [IoSlice::new(&[]); PIECES_PER_SEND];
            let count = slices.iter_mut().zip(due).map(|(slice, (piece, _))| *slice = IoSlice::new(piece)).count();
            if count == 0 {
                break;
            }
            slices[0].advance(self.front_sent_bytes);
            match socket.write_vectored(&slices[..count]) {
                Ok(bytes) => self.advance(bytes),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => self.is_blocked = true,
                Err(error) => return Err(error),
            }
        }
        Ok(self.unsent_bytes < unsent_before)
    }

    fn advance(&mut self, bytes: usize) {
        self.unsent_bytes -= bytes;
        self.front_sent_bytes += bytes;
        while let Some((piece, _)) = self.pieces.pop_front_if(|(piece, _)| piece.len() <= self.front_sent_bytes) {
            self.front_sent_bytes -= piece.len();
        }
    }
}
