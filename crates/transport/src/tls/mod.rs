//! TLS that behaves like the socket under it, so that the event loops above need not know of it.
//!
//! The usual TLS stream takes bytes that it then cannot send, and its user has to remember to flush. Here bytes count as
//! taken only when the whole of their record is with the kernel. That is also the first moment at which the peer can
//! act on them, so no reply comes to a request that its sender believes to be unsent.
//!
//! An idle tunnel holds no buffers, as a job has thousands.

mod identity;
mod renewal;
mod stack;

use std::collections::VecDeque;
use std::io::{self, ErrorKind, IoSlice, IoSliceMut, Read, Write};

use farside_wire::handshake::{Challenge, HandshakeError, TlsKey};
use farside_wire::{FrameError, JobId, Secret};
use rustix::buffer::spare_capacity;
use rustix::net::RecvFlags;
use rustls::Connection;
use socket2::Socket;

use crate::tcp;
use identity::Identity;
use renewal::Renewal;
pub use stack::is_handling_keys;
use stack::on_own_stack;

/// The most plain text in one record.
const RECORD_BYTES: usize = 16 << 10;
/// About what one system call moves.
const BATCH_BYTES: usize = 64 << 10;
/// Several times what our handshake needs, and all that a stranger can make us hold.
const MAX_HANDSHAKE_BYTES: usize = 4 << 10;
/// A caller that has only a heap's key begins with this, which begins no record, and with that heap's id.
const HEAP_MARK: u8 = b'h';

pub(crate) struct Tunnel {
    tls: Connection,
    /// At the lender's end, until it is known which key the caller has.
    preface: Option<Box<Preface>>,
    handshake_bytes: usize,
    /// At the caller's end.
    renewal: Option<Renewal>,
    /// Received, and not yet given to `tls`.
    incoming: VecDeque<u8>,
    /// Encrypted, and not yet sent.
    outgoing: VecDeque<Record>,
}

struct Preface {
    challenge: Challenge,
    secret: Secret,
    received: Vec<u8>,
}

struct Record {
    plain_bytes: usize,
    unsent: Vec<u8>,
}

impl Tunnel {
    /// The caller's end. It says `first_words` as soon as the other end has proved itself.
    pub fn connect(socket: &Socket, key: &TlsKey, first_words: &[u8]) -> io::Result<Box<Self>> {
        on_own_stack(|| {
            let mut tunnel = Self::new(Identity::new(key).and_then(Identity::into_client).map_err(io::Error::other)?);
            tunnel.tls.writer().write_all(first_words)?;
            let preface = key.heap().into_iter().flat_map(|heap| [HEAP_MARK].into_iter().chain(heap.0.to_le_bytes()));
            tcp::send_opening(socket, &Vec::from_iter(preface.chain(tunnel.take_output()?)))?;
            Ok(Box::new(tunnel))
        })
    }

    /// The lender's end. It has to read before it writes.
    pub fn accept(challenge: &Challenge, secret: &Secret) -> io::Result<Self> {
        let preface = Some(Box::new(Preface { challenge: *challenge, secret: secret.clone(), received: Vec::new() }));
        Ok(Self { preface, ..Self::server(&challenge.tls_key_for(secret, None))? })
    }

    fn hear_preface(&mut self) -> io::Result<()> {
        while let (Some(preface), Some(&byte)) = (&mut self.preface, self.incoming.front()) {
            if preface.received.is_empty() && byte != HEAP_MARK {
                self.preface = None;
                break;
            }
            preface.received.extend(self.incoming.pop_front());
            if let Ok(heap) = preface.received[1..].try_into().map(u64::from_le_bytes) {
                self.tls = Self::server(&preface.challenge.tls_key_for(&preface.secret, Some(JobId(heap))))?.tls;
                self.preface = None;
            }
        }
        Ok(())
    }

    fn server(key: &TlsKey) -> io::Result<Self> {
        Ok(Self::new(Identity::new(key).and_then(Identity::into_server).map_err(io::Error::other)?))
    }

    fn new(mut tls: Connection) -> Self {
        tls.set_buffer_limit(Some(RECORD_BYTES));
        let renewal = matches!(tls, Connection::Client(_)).then(Renewal::default);
        Self { tls, renewal, preface: None, handshake_bytes: 0, incoming: VecDeque::new(), outgoing: VecDeque::new() }
    }

    /// Exact, because every read ends by decrypting until there is plain text or nothing is left.
    pub fn has_input(&self) -> bool {
        !self.tls.wants_read()
    }

    pub fn read(&mut self, socket: &Socket, mut pieces: &mut [IoSliceMut<'_>]) -> io::Result<usize> {
        let (mut read_bytes, mut is_drained) = (0, false);
        IoSliceMut::advance_slices(&mut pieces, 0);
        loop {
            self.decrypt(socket)?;
            let Some(piece) = pieces.first_mut() else { return Ok(read_bytes) };
            if self.has_input() {
                let bytes = self.tls.reader().read(piece)?;
                if bytes == 0 {
                    return Ok(read_bytes);
                }
                read_bytes += bytes;
                IoSliceMut::advance_slices(&mut pieces, bytes);
            } else if is_drained && read_bytes > 0 {
                return Ok(read_bytes);
            } else {
                // Even a socket that blocks does so only for the first byte.
                let flags = if read_bytes > 0 { RecvFlags::DONTWAIT } else { RecvFlags::empty() };
                match self.receive(socket, flags) {
                    Ok(bytes @ 1..) => is_drained = bytes < BATCH_BYTES,
                    Err(error) if error.kind() == ErrorKind::Interrupted => {}
                    Err(error) if read_bytes == 0 => return Err(error),
                    // The socket stays readable for as long as it has ended, so the next read learns of that.
                    Ok(0) | Err(_) => return Ok(read_bytes),
                }
            }
        }
    }

    fn receive(&mut self, socket: &Socket, flags: RecvFlags) -> io::Result<usize> {
        let mut batch = Vec::with_capacity(BATCH_BYTES);
        let (bytes, _) = rustix::net::recv(socket, spare_capacity(&mut batch), flags)?;
        if let Some(renewal) = &mut self.renewal {
            renewal.handle_received(&batch);
        }
        self.incoming = batch.into();
        Ok(bytes)
    }

    /// Goes on until there is plain text, or nothing is left. It also answers the peer's part of the handshake.
    fn decrypt(&mut self, socket: &Socket) -> io::Result<()> {
        self.hear_preface()?;
        while !self.has_input() && !self.incoming.is_empty() {
            let was_handshaking = self.tls.is_handshaking();
            let may_make_keys = self.renewal.as_ref().is_some_and(|it| was_handshaking || it.may_have_key_update);
            let bytes = self.tls.read_tls(&mut self.incoming)?;
            let mut process = || self.tls.process_new_packets();
            if let Err(error) = if may_make_keys { on_own_stack(process) } else { process() } {
                if was_handshaking {
                    // The alert lets a lender count a caller with another secret. The connection ends in any case.
                    let _ = tcp::send_opening(socket, &self.take_output()?);
                }
                return Err(match error {
                    rustls::Error::InvalidCertificate(_) => HandshakeError::WrongSecret.into(),
                    error => io::Error::new(ErrorKind::InvalidData, error),
                });
            }
            if self.tls.is_handshaking() {
                self.handshake_bytes += bytes;
                if self.handshake_bytes > MAX_HANDSHAKE_BYTES {
                    return Err(FrameError::Oversized.into());
                }
            }
            if was_handshaking && self.tls.wants_write() {
                tcp::send_opening(socket, &self.take_output()?)?;
            }
        }
        if self.incoming.is_empty() {
            self.incoming = VecDeque::new();
        }
        Ok(())
    }

    /// The plain size of what is encrypted, and not yet taken.
    pub fn encrypted_bytes(&self) -> usize {
        self.outgoing.iter().map(|record| record.plain_bytes).sum()
    }

    pub fn write(&mut self, socket: &Socket, pieces: &[IoSlice<'_>]) -> io::Result<usize> {
        let encrypted_bytes = self.encrypted_bytes();
        if pieces.iter().map(|piece| piece.len()).sum::<usize>() < encrypted_bytes {
            return Err(io::Error::other("a write left out bytes that the one before had offered"));
        }
        let mut rest = &mut pieces.to_vec()[..];
        IoSlice::advance_slices(&mut rest, encrypted_bytes);
        let mut taken_bytes = 0;
        loop {
            while !rest.is_empty() && self.outgoing.len() < BATCH_BYTES / RECORD_BYTES {
                if self.renewal.as_mut().is_some_and(Renewal::is_due_before_write) {
                    on_own_stack(|| self.tls.refresh_traffic_keys()).map_err(io::Error::other)?;
                }
                let plain_bytes = self.tls.writer().write_vectored(rest)?;
                IoSlice::advance_slices(&mut rest, plain_bytes);
                let unsent = self.take_output()?;
                if unsent.is_empty() {
                    return Err(ErrorKind::NotConnected.into());
                }
                self.outgoing.push_back(Record { plain_bytes, unsent });
            }
            if self.outgoing.is_empty() {
                return Ok(taken_bytes);
            }
            match self.send(socket) {
                Ok(plain_bytes) => taken_bytes += plain_bytes,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) if error.kind() == ErrorKind::WouldBlock && taken_bytes > 0 => return Ok(taken_bytes),
                Err(error) => return Err(error),
            }
        }
    }

    /// Returns the plain size of the records that are now sent whole.
    fn send(&mut self, socket: &Socket) -> io::Result<usize> {
        let records: Vec<_> = self.outgoing.iter().map(|record| IoSlice::new(&record.unsent)).collect();
        let (mut sent_bytes, mut plain_bytes) = (tcp::send(socket, &records)?, 0);
        while let Some(record) = self.outgoing.pop_front_if(|record| record.unsent.len() <= sent_bytes) {
            sent_bytes -= record.unsent.len();
            plain_bytes += record.plain_bytes;
        }
        if let Some(record) = self.outgoing.front_mut() {
            record.unsent.drain(..sent_bytes);
        }
        Ok(plain_bytes)
    }

    fn take_output(&mut self) -> io::Result<Vec<u8>> {
        let mut output = Vec::new();
        while self.tls.wants_write() {
            self.tls.write_tls(&mut output)?;
        }
        Ok(output)
    }
}
