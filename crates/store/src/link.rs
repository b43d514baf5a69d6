//! One data connection: moves its requests' bytes between the socket and the caller's memory, with no copy between.
//!
//! Only packed replies pass through a buffer, as their length is not known before they have come.

use std::io::{IoSlice, IoSliceMut};
use std::time::Instant;

use arrayvec::ArrayVec;
use farside_wire::Checksum;
use farside_wire::data::{TRAILER_BYTES, Trailer};
use farside_wire::packing;
use zerocopy::IntoBytes;

use crate::protocol::{Dispatcher, LinkId, Loss};
use crate::socket::Socket;
use crate::transfer::Transfer;
use crate::unpacker::Unpacker;

/// The most that one system call moves. This much stays in the cache between its checksum and its copies.
const PIECE_BYTES: usize = 256 << 10;
const SLICES_PER_SEND: usize = 256;
const SLICES_PER_FRAME: usize = 5;
const REPLIES_PER_RECEIVE: usize = 64;

/// The end of a reply. Only a relay uses both.
type Trailers = [Trailer; 2];

pub(crate) struct Link {
    pub socket: Socket,
    /// The socket is full.
    pub is_blocked: bool,
    id: LinkId,
    /// How many of the link's requests are wholly sent, and how much of the next.
    sent_requests: usize,
    sent_bytes: usize,
    /// How much of the oldest request's reply has come, the checksum of its data so far, and its trailers so far.
    received_bytes: usize,
    checksum: Checksum,
    trailers: Trailers,
    /// How much of that reply has come as blocks, and the start of a block that has not wholly come.
    packed_bytes: usize,
    partial_block: Vec<u8>,
}

impl Link {
    pub fn new(id: LinkId, socket: Socket) -> Self {
        let (is_blocked, sent_requests, sent_bytes, received_bytes, checksum, trailers) = Default::default();
        let (packed_bytes, partial_block) = Default::default();
        Self {
            socket,
            is_blocked,
            id,
            sent_requests,
            sent_bytes,
            received_bytes,
            checksum,
            trailers,
            packed_bytes,
            partial_block,
        }
    }

    pub fn can_send(&self, requests: &Dispatcher<Transfer>) -> bool {
        self.sent_requests < requests.admitted(self.id) && !self.is_blocked && self.socket.is_open()
    }

    /// Sends one piece, of as many requests as it takes.
    pub fn send(&mut self, requests: &mut Dispatcher<Transfer>) -> Result<(), Loss> {
        let mut slices = ArrayVec::<IoSlice<'_>, SLICES_PER_SEND>::new();
        let (mut offered_bytes, mut start) = (0, self.sent_bytes);
        for place in self.sent_requests..requests.admitted(self.id) {
            if offered_bytes >= PIECE_BYTES || slices.remaining_capacity() < SLICES_PER_FRAME {
                break;
            }
            // A frame that is cut short fills the piece, so none follows it.
            requests.payload(self.id, place).frame(std::mem::take(&mut start), PIECE_BYTES, |slice| {
                offered_bytes += slice.len();
                // SAFETY: the transfer stays where it is until the slices have been sent, just below.
                slices.push(IoSlice::new(unsafe { &*slice }));
            });
        }
        let taken_bytes = self.socket.send(&slices)?;
        self.is_blocked = taken_bytes < offered_bytes;
        if self.sent_requests == 0 && taken_bytes > 0 {
            requests.handle_progress(self.id);
        }
        self.sent_bytes += taken_bytes;
        while self.sent_bytes > 0 {
            let request_bytes = requests.payload(self.id, self.sent_requests).shape.request_bytes();
            let Some(beyond_bytes) = self.sent_bytes.checked_sub(request_bytes) else { break };
            (self.sent_requests, self.sent_bytes) = (self.sent_requests + 1, beyond_bytes);
        }
        Ok(())
    }

    /// Receives one piece, of as many replies as it takes, from a readable socket. True if more may be there.
    pub fn receive(&mut self, requests: &mut Dispatcher<Transfer>, unpacker: &mut Unpacker) -> Result<bool, Loss> {
        if self.sent_requests == 0 {
            // Nothing is due, so this is the connection's end, or garbage.
            return Err(Loss::Broken);
        }
        if requests.payload(self.id, 0).shape.is_packed {
            let mut buffer = unpacker.take_buffer();
            let result = self.receive_through(&mut buffer, requests, unpacker);
            unpacker.keep_buffer(buffer);
            return result;
        }
        let mut trailers = ArrayVec::<Trailers, REPLIES_PER_RECEIVE>::new();
        trailers.extend(std::iter::repeat_n(self.trailers, self.sent_requests.min(REPLIES_PER_RECEIVE)));
        let mut slices = ArrayVec::<IoSliceMut<'_>, { 2 * REPLIES_PER_RECEIVE }>::new();
        let (mut asked_bytes, mut start) = (0, self.received_bytes);
        for (place, trailer) in trailers.iter_mut().enumerate() {
            let Transfer { into, shape, .. } = *requests.payload(self.id, place);
            if shape.is_packed {
                break;
            }
            let (data_start, trailer_start) = (start.min(into.len()), start.saturating_sub(into.len()));
            let data_bytes = (into.len() - data_start).min(PIECE_BYTES);
            if data_bytes > 0 {
                // SAFETY: the submitter gave this memory to the request, which is on no other link.
                slices.push(IoSliceMut::new(unsafe { &mut (&mut *into)[data_start..][..data_bytes] }));
                asked_bytes += data_bytes;
            }
            if data_start + data_bytes == into.len() {
                slices.push(IoSliceMut::new(&mut trailer.as_mut_bytes()[trailer_start..self.trailer_bytes()]));
                asked_bytes += self.trailer_bytes() - trailer_start;
            }
            if asked_bytes >= PIECE_BYTES {
                break;
            }
            start = 0;
        }
        let bytes = self.socket.receive(&mut slices)?;
        drop(slices);
        self.absorb(bytes, &trailers, requests)?;
        Ok(bytes == asked_bytes && self.sent_requests > 0)
    }

    /// Likewise, for a packed reply and whatever has come behind it.
    fn receive_through(
        &mut self,
        buffer: &mut [u8],
        requests: &mut Dispatcher<Transfer>,
        unpacker: &mut Unpacker,
    ) -> Result<bool, Loss> {
        let (old, new) = buffer.split_at_mut(self.partial_block.len());
        old.copy_from_slice(&self.partial_block);
        let end = old.len() + self.socket.receive(&mut [IoSliceMut::new(new)])?;
        let (mut rest, began) = (&buffer[..end], Instant::now());
        while !rest.is_empty() {
            let Some(taken_bytes) = self.deliver(rest, requests, unpacker)? else { break };
            rest = &rest[taken_bytes..];
        }
        rest.clone_into(&mut self.partial_block);
        unpacker.handle_work(began.elapsed());
        Ok(end == buffer.len() && self.sent_requests > 0)
    }

    /// Moves a block, some data or a trailer from the front of `bytes` to the oldest request, and returns its length. `None`
    /// if `bytes` is only a part of a block.
    fn deliver(
        &mut self,
        bytes: &[u8],
        requests: &mut Dispatcher<Transfer>,
        unpacker: &mut Unpacker,
    ) -> Result<Option<usize>, Loss> {
        if self.sent_requests == 0 {
            return Err(Loss::Broken);
        }
        let (Transfer { into, shape, slab, .. }, mut trailers) = (requests.payload(self.id, 0), self.trailers);
        // SAFETY: as in `receive`.
        let into = unsafe { &mut **into };
        let (space, is_block) = match self.received_bytes.checked_sub(into.len()) {
            None => (&mut into[self.received_bytes..], shape.is_packed),
            Some(start) => (&mut trailers.as_mut_bytes()[start..self.trailer_bytes()], false),
        };
        let (taken_bytes, made_bytes) = if is_block {
            let Some((taken_bytes, made_bytes)) = packing::unpack_block(bytes, space)? else { return Ok(None) };
            self.packed_bytes += taken_bytes;
            if made_bytes == space.len() {
                unpacker.handle_reply(*slab, shape, std::mem::take(&mut self.packed_bytes));
            }
            (taken_bytes, made_bytes)
        } else {
            let length = space.len().min(bytes.len());
            space[..length].copy_from_slice(&bytes[..length]);
            (length, length)
        };
        self.absorb(made_bytes, &[trailers], requests)?;
        Ok(Some(taken_bytes))
    }

    fn trailer_bytes(&self) -> usize {
        self.id.peers().count() * TRAILER_BYTES
    }

    /// Accounts for bytes that have arrived in the oldest requests' memory and in `trailers`.
    fn absorb(
        &mut self,
        mut bytes: usize,
        trailers: &[Trailers],
        requests: &mut Dispatcher<Transfer>,
    ) -> Result<(), Loss> {
        for trailer in trailers {
            let Transfer { into, header, .. } = *requests.payload(self.id, 0);
            let reply_bytes = into.len() + self.trailer_bytes();
            let (start, end) = (self.received_bytes, reply_bytes.min(self.received_bytes + bytes));
            bytes -= end - start;
            if start < into.len() {
                // SAFETY: as in `receive`.
                self.checksum.add(unsafe { &(&*into)[start..end.min(into.len())] });
            }
            if end < reply_bytes {
                (self.received_bytes, self.trailers) = (end, *trailer);
                break;
            }
            let checksum = std::mem::take(&mut self.checksum);
            let replies = self.id.peers().zip(trailer).map(|(_, trailer)| trailer.decode(header.tag(), checksum));
            let replies: ArrayVec<_, 2> = replies.collect::<Result<_, _>>()?;
            (self.received_bytes, self.sent_requests) = (0, self.sent_requests - 1);
            requests.handle_replies(self.id, &replies);
        }
        Ok(())
    }
}
