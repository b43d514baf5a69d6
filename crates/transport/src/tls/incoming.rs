//! A tunnel's reads: one system call takes about as many records as the reader has room for, and only what is left over is kept.

use std::io::{self, IoSliceMut};
use std::ops::Range;

use rustix::io::Errno;
use rustix::net::RecvFlags;
use socket2::Socket;

use super::keys::{Keys, Opened};
use super::record::{self, BadRecord, HEADER_BYTES, MAX_RECORD_BYTES, MAX_TEXT_BYTES};
use super::scratch::{Scratch, batch_records};

/// More records in a row without data end the connection, as with rustls. They could keep a read from ever returning.
const MAX_IDLE_RECORDS: u32 = 32;

#[derive(Default)]
pub(super) struct Incoming {
    /// What the last read has left over. It holds no memory if that is nothing.
    kept: Vec<u8>,
    /// Where the bytes lie that are open and unread: in `kept`, or during a read in the buffer at hand.
    text: Range<usize>,
    /// Where the records lie that are still sealed, behind `text`. After a read they begin with a whole one only if there is `text`.
    sealed: Range<usize>,
    idle_records: u32,
    /// The peer has said that it is done, or has sent a bad record. Nothing is opened after either.
    end: Option<Result<(), BadRecord>>,
}

/// The reader's memory.
struct Room<'a, 'b> {
    /// The pieces from the first that is not full. The reader gets them back as long as they were.
    pieces: &'a mut [IoSliceMut<'b>],
    /// How much of that first one is filled.
    offset: usize,
    filled_bytes: usize,
}

impl Incoming {
    /// Takes what has come behind the handshake. A read has to follow at once.
    pub fn beginning_with(records: Vec<u8>) -> Self {
        Self { sealed: 0..records.len(), kept: records, ..Self::default() }
    }

    /// Exact, because every read ends by opening records until there is text or no whole record.
    pub fn has_input(&self) -> bool {
        !self.text.is_empty() || self.end.is_some()
    }

    pub fn read(&mut self, socket: &Socket, keys: &mut Keys, pieces: &mut [IoSliceMut<'_>]) -> io::Result<usize> {
        let mut room = Room { pieces, offset: 0, filled_bytes: 0 };
        room.advance(0);

        let mut kept = std::mem::take(&mut self.kept);
        self.deliver(keys, &mut kept, &mut room);
        let mut received = Ok(());
        if self.wants_more(&room) {
            let mut buffer = Scratch::borrow();
            buffer[..self.sealed.len()].copy_from_slice(&kept[self.sealed.clone()]);
            self.sealed = 0..self.sealed.len();
            received = self.receive(socket, keys, &mut buffer, &mut room);
            self.keep_rest(&buffer, kept);
        } else if !(self.text.is_empty() && self.sealed.is_empty()) {
            self.kept = kept;
        } else {
            self.keep_rest(&[], kept);
        }

        // A bad record is reported at once, as nothing may come to make the reader ask again.
        self.end.transpose()?;
        // The socket stays readable for as long as it has ended or failed, so the next read learns of that.
        if room.filled_bytes > 0 { Ok(room.filled_bytes) } else { received.map(|()| 0) }
    }

    fn wants_more(&self, room: &Room<'_, '_>) -> bool {
        !room.pieces.is_empty() && self.end.is_none()
    }

    /// Fills `room` from the socket, until that is empty. `buffer` holds less than one record so far.
    fn receive(
        &mut self,
        socket: &Socket,
        keys: &mut Keys,
        buffer: &mut [u8],
        room: &mut Room<'_, '_>,
    ) -> io::Result<()> {
        while self.wants_more(room) {
            debug_assert!(self.text.is_empty() && self.sealed.len() < MAX_RECORD_BYTES);
            if self.sealed.start > 0 {
                buffer.copy_within(self.sealed.clone(), 0);
                self.sealed = 0..self.sealed.len();
            }
            // One record more, so that the one in which the room ends comes whole; and no more than that, as the rest has to be kept.
            let records = room.bytes().div_ceil(MAX_TEXT_BYTES).min(batch_records()) + 1;
            let space = &mut buffer[self.sealed.end..records * MAX_RECORD_BYTES];
            let space_bytes = space.len();
            // Even a socket that blocks does so only for the first byte.
            let flags = if room.filled_bytes > 0 { RecvFlags::DONTWAIT } else { RecvFlags::empty() };
            let bytes = match rustix::net::recv(socket, space, flags) {
                Err(Errno::INTR) => continue,
                received => received?.0,
            };
            self.sealed.end += bytes;
            self.deliver(keys, buffer, room);
            if bytes == 0 || (bytes < space_bytes && room.filled_bytes > 0) {
                break;
            }
        }
        Ok(())
    }

    /// Fills `room` from `buffer`. It goes on opening records until there is text left over, or no whole record.
    fn deliver(&mut self, keys: &mut Keys, buffer: &mut [u8], room: &mut Room<'_, '_>) {
        while self.end.is_none() {
            if !self.text.is_empty() {
                self.text.start += room.fill(&buffer[self.text.clone()]);
                if !self.text.is_empty() {
                    return;
                }
            }
            match self.open_next(keys, buffer) {
                Ok(true) => {}
                Ok(false) => return,
                Err(error) => self.end = Some(Err(error)),
            }
        }
    }

    /// False if there is no whole record.
    fn open_next(&mut self, keys: &mut Keys, buffer: &mut [u8]) -> Result<bool, BadRecord> {
        let sealed = &mut buffer[self.sealed.clone()];
        let Some(record_bytes) = record::whole_length(sealed)? else { return Ok(false) };
        let text_start = self.sealed.start + HEADER_BYTES;
        self.sealed.start += record_bytes;
        let data_bytes = match keys.open(&mut sealed[..record_bytes])? {
            Opened::InPlace(bytes) => {
                self.text = text_start..text_start + bytes;
                bytes
            }
            Opened::Renewal => 0,
            Opened::End => {
                self.end = Some(Ok(()));
                return Ok(true);
            }
        };
        self.idle_records = if data_bytes == 0 { self.idle_records + 1 } else { 0 };
        if self.idle_records > MAX_IDLE_RECORDS { Err(BadRecord::NoData) } else { Ok(true) }
    }

    /// Keeps what is left of `buffer`, in the memory of `spare`.
    fn keep_rest(&mut self, buffer: &[u8], mut spare: Vec<u8>) {
        let (text_bytes, rest_bytes) = (self.text.len(), self.text.len() + self.sealed.len());
        if rest_bytes > 0 {
            spare.clear();
            spare.reserve_exact(rest_bytes);
            spare.extend_from_slice(&buffer[self.text.clone()]);
            spare.extend_from_slice(&buffer[self.sealed.clone()]);
            self.kept = spare;
        }
        (self.text, self.sealed) = (0..text_bytes, text_bytes..rest_bytes);
    }
}

impl Room<'_, '_> {
    fn bytes(&self) -> usize {
        self.pieces.iter().map(|piece| piece.len()).sum::<usize>() - self.offset
    }

    /// What is to be filled next. It is empty only if the room is full.
    fn front(&mut self) -> &mut [u8] {
        self.pieces.first_mut().map_or(&mut [], |piece| &mut piece[self.offset..])
    }

    /// Counts this much of the front as filled.
    fn advance(&mut self, bytes: usize) {
        self.filled_bytes += bytes;
        self.offset += bytes;
        while self.pieces.first().is_some_and(|piece| piece.len() == self.offset) {
            self.pieces.split_off_first_mut();
            self.offset = 0;
        }
    }

    /// Takes as much of `text` as fits, and returns how much that was.
    fn fill(&mut self, text: &[u8]) -> usize {
        let mut rest = text;
        while !rest.is_empty() && !self.pieces.is_empty() {
            let front = self.front();
            let (fitting, others) = rest.split_at(front.len().min(rest.len()));
            front[..fitting.len()].copy_from_slice(fitting);
            self.advance(fitting.len());
            rest = others;
        }
        text.len() - rest.len()
    }
}
