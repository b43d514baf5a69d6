//! The bytes that a connection has received and not yet acted on.
//!
//! A socket is read only when the frame at the front is incomplete. So a client that sends faster than it is served
//! fills its own socket, not the lender's memory.

use std::io::{self, Read};
use std::rc::Rc;
use std::time::Instant;

use farside_transport::Stream;
use farside_wire::data::HEADER_BYTES;

use crate::serve::buffers::{Buffer, Buffers};

/// Enough to take many small requests with one call, and little to move when a large one turns up among them.
pub(crate) const BATCH_BYTES: usize = 64 << 10;

pub(crate) struct Inbox {
    buffer: Option<Buffer>,
    start: usize,
    end: usize,
    /// Since when the socket may have held unread bytes. Readiness is edge-triggered, so it is remembered here.
    readable_since: Option<Instant>,
    /// The peer has closed, so a short read does not mean that there is nothing more to learn.
    has_hung_up: bool,
    arrived_at: Instant,
}

impl Inbox {
    pub fn new(now: Instant) -> Self {
        Self { buffer: None, start: 0, end: 0, readable_since: None, has_hung_up: false, arrived_at: now }
    }

    pub fn handle_readable(&mut self, since: Instant, has_hung_up: bool) {
        self.readable_since.get_or_insert(since);
        self.has_hung_up |= has_hung_up;
    }

    pub fn is_readable(&self) -> bool {
        self.readable_since.is_some()
    }

    /// Whether it has made room for a frame that is larger than a batch.
    pub fn is_large(&self) -> bool {
        self.room_bytes() > BATCH_BYTES
    }

    fn room_bytes(&self) -> usize {
        self.buffer.as_ref().map_or(0, |buffer| buffer.len())
    }

    /// See [`Buffer::memory_bytes`].
    pub fn held_bytes(&self) -> usize {
        self.buffer.as_ref().map_or(0, Buffer::memory_bytes)
    }

    pub fn bytes(&self) -> &[u8] {
        self.buffer.as_ref().map_or(&[], |buffer| &buffer[self.start..self.end])
    }

    /// When the newest bytes reached the lender, at the earliest.
    pub fn arrived_at(&self) -> Instant {
        self.arrived_at
    }

    /// Whether its buffer can take the whole of a front frame of this size.
    pub fn has_room_for(&self, frame_bytes: usize) -> bool {
        self.start + frame_bytes <= self.room_bytes()
    }

    /// Keeps only as much of its buffer as it has filled.
    pub fn shrink(&mut self, buffers: &Rc<Buffers>) {
        if self.end - self.start < self.room_bytes() {
            self.buffer = Some(buffers.copy(self.bytes()));
            (self.start, self.end) = (0, self.end - self.start);
        }
    }

    /// Moves its bytes to the start of their buffer, if they are few.
    pub fn rewind(&mut self) {
        let is_worth_it = self.start > 0 && self.end - self.start <= BATCH_BYTES / 2;
        if let Some(buffer) = self.buffer.as_mut().filter(|_| is_worth_it) {
            buffer.copy_within(self.start..self.end, 0);
            (self.start, self.end) = (0, self.end - self.start);
        }
    }

    pub fn consume(&mut self, bytes: usize) {
        self.start += bytes;
        if self.start == self.end {
            (self.buffer, self.start, self.end) = (None, 0, 0);
        }
    }

    /// Reads up to `limit_bytes` towards a front frame of at most `frame_bytes`, with room for at least `room_bytes`.
    /// Returns how many came: none if the socket is empty.
    pub fn fill(
        &mut self,
        socket: &mut Stream,
        buffers: &Rc<Buffers>,
        frame_bytes: usize,
        room_bytes: usize,
        limit_bytes: usize,
    ) -> io::Result<usize> {
        let Some(since) = self.readable_since else { return Ok(0) };
        let wanted_bytes = room_bytes.max(frame_bytes + HEADER_BYTES);
        let buffer = match self.buffer.take() {
            Some(buffer) if self.start + frame_bytes <= buffer.len() => buffer,
            old => {
                let mut buffer = buffers.take(wanted_bytes);
                let unread = old.as_ref().map_or(&[][..], |old| &old[self.start..self.end]);
                buffer[..unread.len()].copy_from_slice(unread);
                (self.start, self.end) = (0, unread.len());
                buffer
            }
        };
        let space = &mut self.buffer.insert(buffer)[self.end..];
        let asked_bytes = space.len().min(limit_bytes);
        let bytes = match socket.read(&mut space[..asked_bytes]) {
            Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => 0,
            result => result?,
        };
        if bytes == 0 || (bytes < asked_bytes && !self.has_hung_up) {
            self.readable_since = None;
        }
        self.arrived_at = since;
        self.end += bytes;
        self.consume(0);
        Ok(bytes)
    }
}
