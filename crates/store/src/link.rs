//! One data connection: moves its requests' bytes between the socket and the caller's memory, with no copy between.
//!
//! Only packed data passes through a buffer, which is the channel's. So a link keeps no blocks that its socket has not taken: it
//! packs those pages again, which gives the same bytes.

use std::io::{IoSlice, IoSliceMut};
use std::ops::Range;
use std::time::Instant;

use arrayvec::ArrayVec;
use farside_wire::Checksum;
use farside_wire::data::{TRAILER_BYTES, Trailer};
use farside_wire::packing;
use zerocopy::IntoBytes;

use crate::packer::Packer;
use crate::protocol::{Dispatcher, LinkId, Loss};
use crate::socket::Socket;
use crate::transfer::{MAX_PIECES, Transfer};

/// The most that one system call moves. This much stays in the cache between its checksum and its copies.
const PIECE_BYTES: usize = 256 << 10;
const SLICES_PER_SEND: usize = 256;
const REPLIES_PER_RECEIVE: usize = 64;

/// The end of a reply. Only a relay uses both.
type Trailers = [Trailer; 2];

/// Some bytes of a frame, and where their blocks are in the buffer if they go packed.
struct Part<'a> {
    plain: &'a [u8],
    blocks: Option<Range<usize>>,
}

pub(crate) struct Link {
    pub socket: Socket,
    /// The socket is full.
    pub is_blocked: bool,
    /// What it counts for in the window of writes.
    pub counted_bytes: usize,
    id: LinkId,
    /// The length of the requests that have been sent, wholly or in part, and not answered.
    unanswered_bytes: usize,
    /// How many of the link's requests are wholly sent, and how much of the next.
    sent_requests: usize,
    sent_bytes: usize,
    /// How much has been sent of the block for the page that begins there.
    sent_block_bytes: usize,
    /// How much of the oldest request's reply has come, the checksum of its data so far, and its trailers so far.
    received_bytes: usize,
    checksum: Checksum,
    /// Blocks are summed several at a time, as a page alone takes over twice as long a byte.
    summed_bytes: usize,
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
            counted_bytes: 0,
            id,
            unanswered_bytes: 0,
            sent_requests,
            sent_bytes,
            sent_block_bytes: 0,
            received_bytes,
            checksum,
            summed_bytes: 0,
            trailers,
            packed_bytes,
            partial_block,
        }
    }

    pub fn can_send(&self, requests: &Dispatcher<Transfer>) -> bool {
        self.sent_requests < requests.admitted(self.id) && !self.is_blocked && self.socket.is_open()
    }

    /// Whether every request that it has begun is wholly sent. One that TLS has encrypted a part of is begun.
    pub fn is_between_requests(&self) -> bool {
        self.sent_bytes == 0 && self.socket.owed_bytes() == 0
    }

    /// Whether the next byte that it receives is the first of a reply.
    pub fn is_between_replies(&self) -> bool {
        self.sent_requests > 0 && self.received_bytes == 0
    }

    /// The length of the requests that have been begun, and not answered.
    pub fn unanswered_bytes(&self) -> usize {
        self.unanswered_bytes
    }

    /// Sends one piece, of as many requests as it takes. Unless it `may_begin` one, it only goes on with those that are begun.
    pub fn send(
        &mut self,
        requests: &mut Dispatcher<Transfer>,
        packer: &mut Packer,
        may_begin: bool,
    ) -> Result<(), Loss> {
        let (mut parts, mut buffer) = (ArrayVec::<Part, SLICES_PER_SEND>::new(), Vec::new());
        let (mut framed_bytes, mut used_bytes, mut start) = (0, 0, self.sent_bytes);
        let (mut offered_bytes, owed_bytes) = (0, self.sent_block_bytes + self.socket.owed_bytes());
        for place in self.sent_requests..requests.admitted(self.id) {
            let is_begun = start > 0 || offered_bytes < owed_bytes;
            if !(may_begin || is_begun) || framed_bytes >= PIECE_BYTES || parts.remaining_capacity() < MAX_PIECES {
                break;
            }
            let transfer = requests.payload(self.id, place);
            transfer.decide(packer);
            if transfer.is_packed_write {
                if buffer.is_empty() {
                    buffer = packer.take_buffer(packing::max_packed_bytes(PIECE_BYTES));
                }
                let data_bytes = transfer.shape.payload_bytes().min(PIECE_BYTES);
                if used_bytes + packing::max_packed_bytes(data_bytes) > buffer.len() {
                    break;
                }
            }
            // A frame that is cut short fills the piece, so none follows it.
            transfer.frame(std::mem::take(&mut start), PIECE_BYTES, |slice, is_to_pack| {
                // SAFETY: the transfer stays where it is until the parts have been sent, just below.
                let plain = unsafe { &*slice };
                framed_bytes += plain.len();
                let blocks = is_to_pack.then(|| {
                    let (first, began) = (used_bytes, Instant::now());
                    used_bytes += packing::pack(plain, true, &mut buffer[first..]);
                    packer.handle_work(began.elapsed());
                    first..used_bytes
                });
                offered_bytes += blocks.as_ref().map_or(plain.len(), Range::len);
                parts.push(Part { plain, blocks });
            });
        }
        let mut is_counted = self.sent_bytes > 0;
        let result = self.send_parts(&parts, &buffer);
        if !buffer.is_empty() {
            packer.keep_buffer(buffer);
        }
        if result? > 0 && self.sent_requests == 0 {
            requests.handle_progress(self.id);
        }
        while self.sent_bytes > 0 {
            let request_bytes = requests.payload(self.id, self.sent_requests).shape.request_bytes();
            if !std::mem::take(&mut is_counted) {
                self.unanswered_bytes += request_bytes;
            }
            let Some(beyond_bytes) = self.sent_bytes.checked_sub(request_bytes) else { break };
            (self.sent_requests, self.sent_bytes) = (self.sent_requests + 1, beyond_bytes);
        }
        Ok(())
    }

    /// Returns how much the socket took.
    fn send_parts(&mut self, parts: &[Part<'_>], buffer: &[u8]) -> Result<usize, Loss> {
        let wire = || parts.iter().map(|part| part.blocks.clone().map_or(part.plain, |blocks| &buffer[blocks]));
        // Collecting would copy the whole array, however little of it is used.
        let mut slices = ArrayVec::<_, SLICES_PER_SEND>::new();
        slices.extend(wire().map(IoSlice::new));
        slices[0].advance(self.sent_block_bytes);
        let taken_bytes = self.socket.send(&slices)?;
        let mut left_bytes = std::mem::take(&mut self.sent_block_bytes) + taken_bytes;
        for (part, bytes) in parts.iter().zip(wire()) {
            if left_bytes >= bytes.len() {
                left_bytes -= bytes.len();
                self.sent_bytes += part.plain.len();
                continue;
            }
            if part.blocks.is_some() {
                let (pages, whole_bytes) = packing::whole_blocks(&bytes[..left_bytes]);
                (self.sent_block_bytes, left_bytes) = (left_bytes - whole_bytes, pages * packing::PAGE_BYTES);
            }
            self.sent_bytes += left_bytes;
            self.is_blocked = true;
            break;
        }
        Ok(taken_bytes)
    }

    /// Receives one piece, of as many replies as it takes, from a readable socket. True if more may be there.
    pub fn receive(&mut self, requests: &mut Dispatcher<Transfer>, packer: &mut Packer) -> Result<bool, Loss> {
        if self.sent_requests == 0 {
            // Nothing is due, so this is the connection's end, or garbage.
            return Err(Loss::Broken);
        }
        if requests.payload(self.id, 0).shape.is_packed {
            let mut buffer = packer.take_buffer(PIECE_BYTES / 2);
            let result = self.receive_through(&mut buffer[..PIECE_BYTES / 2], requests, packer);
            packer.keep_buffer(buffer);
            return result;
        }
        let mut trailers = ArrayVec::<Trailers, REPLIES_PER_RECEIVE>::new();
        trailers.extend(std::iter::repeat_n(self.trailers, self.sent_requests.min(REPLIES_PER_RECEIVE)));
        let mut slices = ArrayVec::<IoSliceMut<'_>, { 2 * REPLIES_PER_RECEIVE }>::new();
        let (mut asked_bytes, mut start) = (0, self.received_bytes);
        for (place, trailer) in trailers.iter_mut().enumerate() {
            let transfer = requests.payload(self.id, place);
            let data_bytes = transfer.shape.reply_data_bytes();
            if transfer.shape.is_packed || slices.is_full() {
                break;
            }
            let (mut end, trailer_start) = (start.min(data_bytes), start.saturating_sub(data_bytes));
            for piece in transfer.room(end..end + PIECE_BYTES).take(slices.remaining_capacity() - 1) {
                // SAFETY: the submitter gave this memory to the request, which is on no other link.
                slices.push(IoSliceMut::new(unsafe { &mut *piece }));
                (asked_bytes, end) = (asked_bytes + piece.len(), end + piece.len());
            }
            if end == data_bytes {
                slices.push(IoSliceMut::new(&mut trailer.as_mut_bytes()[trailer_start..self.trailer_bytes()]));
                asked_bytes += self.trailer_bytes() - trailer_start;
            }
            if asked_bytes >= PIECE_BYTES || end < data_bytes {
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
        packer: &mut Packer,
    ) -> Result<bool, Loss> {
        let (old, new) = buffer.split_at_mut(self.partial_block.len());
        old.copy_from_slice(&self.partial_block);
        let end = old.len() + self.socket.receive(&mut [IoSliceMut::new(new)])?;
        let (mut rest, began) = (&buffer[..end], Instant::now());
        while !rest.is_empty() {
            let Some(taken_bytes) = self.deliver(rest, requests, packer)? else { break };
            rest = &rest[taken_bytes..];
        }
        rest.clone_into(&mut self.partial_block);
        packer.handle_work(began.elapsed());
        Ok(end == buffer.len() && self.sent_requests > 0)
    }

    /// Moves a block, some data or a trailer from the front of `bytes` to the oldest request, and returns its length. `None`
    /// if `bytes` is only a part of a block.
    fn deliver(
        &mut self,
        bytes: &[u8],
        requests: &mut Dispatcher<Transfer>,
        packer: &mut Packer,
    ) -> Result<Option<usize>, Loss> {
        if self.sent_requests == 0 {
            return Err(Loss::Broken);
        }
        let (transfer, mut trailers) = (&*requests.payload(self.id, 0), self.trailers);
        let (Transfer { shape, slab, .. }, data_bytes) = (transfer, transfer.shape.reply_data_bytes());
        let (space, is_block) = match transfer.room(self.received_bytes..data_bytes).next() {
            // SAFETY: as in `receive`.
            Some(piece) => (unsafe { &mut *piece }, shape.is_packed),
            None => (&mut trailers.as_mut_bytes()[self.received_bytes - data_bytes..self.trailer_bytes()], false),
        };
        let (taken_bytes, made_bytes) = if is_block {
            let Some((taken_bytes, made_bytes)) = packing::unpack_block(bytes, space)? else { return Ok(None) };
            self.packed_bytes += taken_bytes;
            if made_bytes == space.len() {
                packer.handle_packed(*slab, shape, std::mem::take(&mut self.packed_bytes));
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
            let transfer = requests.payload(self.id, 0);
            let (header, data_bytes) = (transfer.header, transfer.shape.reply_data_bytes());
            let request_bytes = transfer.shape.request_bytes();
            let reply_bytes = data_bytes + self.trailer_bytes();
            let (start, end) = (self.received_bytes, reply_bytes.min(self.received_bytes + bytes));
            bytes -= end - start;
            let unsummed = self.summed_bytes..end.min(data_bytes);
            if unsummed.len() >= PIECE_BYTES / 8 || (unsummed.end == data_bytes && !unsummed.is_empty()) {
                self.summed_bytes = unsummed.end;
                // SAFETY: as in `receive`.
                transfer.room(unsummed).for_each(|piece| self.checksum.add(unsafe { &*piece }));
            }
            if end < reply_bytes {
                (self.received_bytes, self.trailers) = (end, *trailer);
                break;
            }
            let (checksum, _) = (std::mem::take(&mut self.checksum), std::mem::take(&mut self.summed_bytes));
            let replies = self.id.peers().zip(trailer).map(|(_, trailer)| trailer.decode(header.tag(), checksum));
            let replies: ArrayVec<_, 2> = replies.collect::<Result<_, _>>()?;
            (self.received_bytes, self.sent_requests) = (0, self.sent_requests - 1);
            self.unanswered_bytes -= request_bytes;
            requests.handle_replies(self.id, &replies);
        }
        Ok(())
    }
}
