//! A tunnel's writes: records are sealed a batch at a time, and each batch is one system call.

use std::io::{self, ErrorKind, IoSlice};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use socket2::Socket;

use super::keys::Keys;
use super::record::{HEADER_BYTES, MAX_RECORD_BYTES, MAX_TEXT_BYTES};
use super::scratch::{MIN_BATCH_RECORDS, Scratch, batch_records};
use crate::tcp;

/// While the process's tunnels hold more than this for full sockets, batches are short: nobody else counts that memory.
const MAX_STALLED_BYTES: usize = 4 << 20;

/// The size of all [`Stalled::tail`]s.
static STALLED_BYTES: AtomicUsize = AtomicUsize::new(0);

#[derive(Default)]
pub(super) struct Outgoing {
    /// The latest batch, if the socket has not taken all of it. No record is ever sealed twice.
    stalled: Option<Box<Stalled>>,
}

struct Stalled {
    batch: Batch,
    /// The batch's last bytes, among which are all that are unsent.
    tail: Vec<u8>,
}

/// Perhaps a key's renewal, and then records of data, which are all full but for the last.
struct Batch {
    renewal_bytes: usize,
    text_bytes: usize,
    sealed_bytes: usize,
    sent_bytes: usize,
}

impl Outgoing {
    /// The plain size of what is sealed, and not yet taken.
    pub fn owed_bytes(&self) -> usize {
        self.stalled.as_ref().map_or(0, |stalled| stalled.batch.text_bytes - stalled.batch.taken_bytes())
    }

    /// Returns the plain size of the records that this call has finished sending.
    pub fn write(&mut self, socket: &Socket, keys: &mut Keys, pieces: &[IoSlice<'_>]) -> io::Result<usize> {
        let mut text = Text { first: &[], others: pieces };
        if !text.skip(self.owed_bytes()) {
            return Err(io::Error::other("a write left out bytes that the one before had offered"));
        }
        let mut taken_bytes = 0;
        loop {
            let sent = match &mut self.stalled {
                Some(stalled) => stalled.batch.send(socket, &stalled.tail),
                None if text.is_empty() => return Ok(taken_bytes),
                None => self.seal_and_send(socket, keys, &mut text),
            };
            self.stalled.take_if(|stalled| stalled.batch.unsent_bytes() == 0);
            match sent {
                Ok(bytes) => taken_bytes += bytes,
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                Err(error) if error.kind() == ErrorKind::WouldBlock && taken_bytes > 0 => {}
                Err(error) => return Err(error),
            }
            // The socket is full. But a write may not return 0, so then it asks again, and blocks or fails as the socket does.
            if self.stalled.is_some() && taken_bytes > 0 {
                return Ok(taken_bytes);
            }
        }
    }

    fn seal_and_send(&mut self, socket: &Socket, keys: &mut Keys, text: &mut Text<'_>) -> io::Result<usize> {
        let mut buffer = Scratch::borrow();
        let mut batch = Batch::seal(keys, text, &mut buffer);
        let sent = batch.send(socket, &buffer[..batch.sealed_bytes]);
        if batch.unsent_bytes() > 0 {
            self.stalled = Some(Box::new(Stalled::new(batch, &buffer)));
        }
        sent
    }
}

impl Stalled {
    /// Copies what is unsent from the buffer in which the batch was sealed.
    fn new(batch: Batch, buffer: &[u8]) -> Self {
        let tail = buffer[batch.sent_bytes..batch.sealed_bytes].to_vec();
        STALLED_BYTES.fetch_add(tail.len(), Relaxed);
        Self { batch, tail }
    }
}

impl Drop for Stalled {
    fn drop(&mut self) {
        STALLED_BYTES.fetch_sub(self.tail.len(), Relaxed);
    }
}

impl Batch {
    /// Seals the front of `text` at the start of `buffer`.
    fn seal(keys: &mut Keys, text: &mut Text<'_>, buffer: &mut [u8]) -> Self {
        let renewal_bytes = keys.renew_if_due(buffer);
        let mut batch = Self { renewal_bytes, text_bytes: 0, sealed_bytes: renewal_bytes, sent_bytes: 0 };
        let records = if STALLED_BYTES.load(Relaxed) > MAX_STALLED_BYTES { MIN_BATCH_RECORDS } else { batch_records() };
        while batch.text_bytes < records * MAX_TEXT_BYTES && !text.is_empty() {
            let out = &mut buffer[batch.sealed_bytes..];
            if text.first.len() >= MAX_TEXT_BYTES {
                batch.sealed_bytes += keys.seal(text.take(MAX_TEXT_BYTES), out);
                batch.text_bytes += MAX_TEXT_BYTES;
            } else {
                let text_bytes = text.gather(&mut out[HEADER_BYTES..][..MAX_TEXT_BYTES]);
                batch.sealed_bytes += keys.seal_in_place(text_bytes, out);
                batch.text_bytes += text_bytes;
            }
        }
        batch
    }

    fn unsent_bytes(&self) -> usize {
        self.sealed_bytes - self.sent_bytes
    }

    /// The plain size of the records that are sent whole.
    fn taken_bytes(&self) -> usize {
        if self.unsent_bytes() == 0 {
            return self.text_bytes;
        }
        self.sent_bytes.saturating_sub(self.renewal_bytes) / MAX_RECORD_BYTES * MAX_TEXT_BYTES
    }

    /// Makes one system call for what is unsent, which is the end of `tail`. Returns what that adds to [`Self::taken_bytes`].
    fn send(&mut self, socket: &Socket, tail: &[u8]) -> io::Result<usize> {
        let taken_before = self.taken_bytes();
        self.sent_bytes += tcp::send_one(socket, &tail[tail.len() - self.unsent_bytes()..])?;
        Ok(self.taken_bytes() - taken_before)
    }
}

/// What a write still has to seal.
struct Text<'a> {
    first: &'a [u8],
    others: &'a [IoSlice<'a>],
}

impl<'a> Text<'a> {
    /// If it is not, `first` is not empty afterwards.
    fn is_empty(&mut self) -> bool {
        while let ([], [next, others @ ..]) = (self.first, self.others) {
            (self.first, self.others) = (next, others);
        }
        self.first.is_empty()
    }

    /// Takes from the front of `first`.
    fn take(&mut self, max_bytes: usize) -> &'a [u8] {
        let (front, rest) = self.first.split_at(max_bytes.min(self.first.len()));
        self.first = rest;
        front
    }

    /// False if it has less than that.
    fn skip(&mut self, mut bytes: usize) -> bool {
        while bytes > 0 && !self.is_empty() {
            bytes -= self.take(bytes).len();
        }
        bytes == 0
    }

    /// Moves as much as fits to `out`, and returns how much that was.
    fn gather(&mut self, out: &mut [u8]) -> usize {
        let mut bytes = 0;
        while bytes < out.len() && !self.is_empty() {
            let piece = self.take(out.len() - bytes);
            out[bytes..][..piece.len()].copy_from_slice(piece);
            bytes += piece.len();
        }
        bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tls::record::OVERHEAD_BYTES;

    #[test]
    fn text_is_taken_with_the_last_byte_of_its_record_wherever_a_send_stops() {
        let texts = [MAX_TEXT_BYTES, MAX_TEXT_BYTES, 10];
        for renewal_bytes in [0, 5 + OVERHEAD_BYTES] {
            let text_bytes = texts.iter().sum();
            let sealed_bytes = renewal_bytes + text_bytes + texts.len() * OVERHEAD_BYTES;
            for sent_bytes in 0..=sealed_bytes {
                let (mut record_end, mut expected_bytes) = (renewal_bytes, 0);
                for bytes in texts {
                    record_end += bytes + OVERHEAD_BYTES;
                    expected_bytes += if record_end <= sent_bytes { bytes } else { 0 };
                }
                assert_eq!(Batch { renewal_bytes, text_bytes, sealed_bytes, sent_bytes }.taken_bytes(), expected_bytes);
            }
        }
    }
}
