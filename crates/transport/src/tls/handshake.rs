//! A tunnel's handshake, which rustls does. It ends with the keys.

use std::io::{self, ErrorKind};
use std::net::Ipv4Addr;
use std::sync::Arc;

use farside_wire::handshake::{Challenge, HandshakeError, TlsKey};
use farside_wire::{FrameError, JobId, Secret};
use rustix::buffer::spare_capacity;
use rustix::io::Errno;
use rustix::net::RecvFlags;
use rustls::CommonState;
use rustls::client::UnbufferedClientConnection;
use rustls::server::UnbufferedServerConnection;
use rustls::unbuffered::{ConnectionState, UnbufferedStatus};
use socket2::Socket;

use super::identity::Identity;
use super::keys::{Keys, Schedule};
use super::record::{self, OVERHEAD_BYTES};
use crate::tcp;

/// Several times what our handshake needs, and all that a stranger can make us hold.
const MAX_HANDSHAKE_BYTES: usize = 4 << 10;
/// All that either end says in one turn fits in this.
const FLIGHT_BYTES: usize = 1 << 10;
/// A caller that has only a heap's key begins with this, which begins no record, and with that heap's id.
const HEAP_MARK: u8 = b'h';

pub(super) struct Handshake {
    side: Side,
    /// What the caller says as soon as it has the keys.
    first_words: Vec<u8>,
    /// Received, and not yet used up.
    incoming: Vec<u8>,
    /// How much of that rustls has been shown. It gets one more record at a time, so that it takes none that follows the handshake.
    shown_bytes: usize,
    received_bytes: usize,
    outgoing: Vec<u8>,
}

enum Side {
    Caller(Box<UnbufferedClientConnection>),
    /// The lender, until it knows which key the caller has.
    Undecided(Challenge, Secret),
    Lender(Box<UnbufferedServerConnection>),
}

pub(super) struct Finished {
    pub keys: Keys,
    /// What has come behind the handshake.
    pub early_records: Vec<u8>,
}

/// What rustls can do next.
enum Step {
    GoOn,
    /// Nothing, until it is shown more. Its handshake may be done.
    Wait,
}

impl Handshake {
    pub fn connect(socket: &Socket, key: &TlsKey, first_words: &[u8]) -> io::Result<Self> {
        let config = Identity::new(key).and_then(Identity::into_client).map_err(io::Error::other)?;
        // The key says who answers. The name is neither sent nor checked.
        let tls = UnbufferedClientConnection::new(Arc::new(config), Ipv4Addr::UNSPECIFIED.into());
        let mut handshake = Self::new(Side::Caller(Box::new(tls.map_err(io::Error::other)?)), first_words);
        if let Some(heap) = key.heap() {
            handshake.outgoing.push(HEAP_MARK);
            handshake.outgoing.extend(heap.0.to_le_bytes());
        }
        handshake.answer(socket)?;
        Ok(handshake)
    }

    pub fn accept(challenge: &Challenge, secret: &Secret) -> Self {
        Self::new(Side::Undecided(*challenge, secret.clone()), &[])
    }

    fn new(side: Side, first_words: &[u8]) -> Self {
        let first_words = first_words.to_vec();
        Self { side, first_words, incoming: Vec::new(), shown_bytes: 0, received_bytes: 0, outgoing: Vec::new() }
    }

    pub fn is_callers(&self) -> bool {
        matches!(self.side, Side::Caller(_))
    }

    /// Reads the socket once, and returns how much it had.
    pub fn receive(&mut self, socket: &Socket) -> io::Result<usize> {
        self.incoming.reserve_exact(FLIGHT_BYTES);
        loop {
            let bytes = match rustix::net::recv(socket, spare_capacity(&mut self.incoming), RecvFlags::empty()) {
                Err(Errno::INTR) => continue,
                received => received?.0,
            };
            self.received_bytes += bytes;
            return Ok(bytes);
        }
    }

    /// Answers all that has been received. True if only [`Self::finish`] is left to do. An error is the handshake's end.
    pub fn answer(&mut self, socket: &Socket) -> io::Result<bool> {
        if !self.choose_key()? {
            return Ok(false);
        }
        loop {
            match self.step() {
                Ok(Step::GoOn) => {}
                Ok(Step::Wait) if !self.tls().is_handshaking() => return Ok(true),
                Ok(Step::Wait) => match record::whole_length(&self.incoming[self.shown_bytes..])? {
                    Some(bytes) => self.shown_bytes += bytes,
                    None => break,
                },
                Err(error) => return Err(self.fail(socket, error)),
            }
        }
        if self.received_bytes > MAX_HANDSHAKE_BYTES {
            return Err(FrameError::Oversized.into());
        }
        send(socket, &std::mem::take(&mut self.outgoing))?;
        Ok(false)
    }

    /// Sends the handshake's last messages and the first words, together.
    pub fn finish(mut self, socket: &Socket) -> io::Result<Finished> {
        let keys = match self.side {
            Side::Caller(tls) => tls
                .dangerous_into_kernel_connection()
                .map(|(secrets, schedule)| Keys::new(secrets, Schedule::Caller(schedule))),
            Side::Lender(tls) => tls
                .dangerous_into_kernel_connection()
                .map(|(secrets, schedule)| Keys::new(secrets, Schedule::Lender(schedule))),
            Side::Undecided(..) => unreachable!("the handshake is done"),
        };
        let mut keys = keys.map_err(io::Error::other)?;
        if !self.first_words.is_empty() {
            let start = self.outgoing.len();
            self.outgoing.resize(start + self.first_words.len() + OVERHEAD_BYTES, 0);
            keys.seal(&self.first_words, &mut self.outgoing[start..]);
        }
        send(socket, &self.outgoing)?;
        Ok(Finished { keys, early_records: self.incoming.split_off(self.shown_bytes) })
    }

    /// At the lender's end, makes its identity from the key that the caller has. False until that is known.
    fn choose_key(&mut self) -> io::Result<bool> {
        let Side::Undecided(challenge, secret) = &self.side else { return Ok(true) };
        let mut heap = None;
        if self.incoming.first().is_none_or(|&first| first == HEAP_MARK) {
            let Some(&[_, id @ ..]) = self.incoming.first_chunk::<9>() else { return Ok(false) };
            self.incoming.drain(..=id.len());
            heap = Some(JobId(u64::from_le_bytes(id)));
        }
        let config = Identity::new(&challenge.tls_key_for(secret, heap)).and_then(Identity::into_server);
        let tls = config.and_then(|config| UnbufferedServerConnection::new(Arc::new(config)));
        self.side = Side::Lender(Box::new(tls.map_err(io::Error::other)?));
        Ok(true)
    }

    fn tls(&self) -> &CommonState {
        match &self.side {
            Side::Caller(tls) => tls,
            Side::Lender(tls) => tls,
            Side::Undecided(..) => unreachable!("the key has been chosen"),
        }
    }

    fn step(&mut self) -> Result<Step, rustls::Error> {
        let shown = &mut self.incoming[..self.shown_bytes];
        let (used_bytes, step) = match &mut self.side {
            Side::Caller(tls) => obey(tls.process_tls_records(shown), &mut self.outgoing),
            Side::Lender(tls) => obey(tls.process_tls_records(shown), &mut self.outgoing),
            Side::Undecided(..) => unreachable!("the key has been chosen"),
        };
        self.incoming.drain(..used_bytes);
        self.shown_bytes -= used_bytes;
        step
    }

    /// Sends rustls's alert, which lets a lender count a caller with another secret. The connection ends in any case.
    fn fail(&mut self, socket: &Socket, error: rustls::Error) -> io::Error {
        while self.tls().wants_write() && self.step().is_ok() {}
        let _ = send(socket, &self.outgoing);
        match error {
            rustls::Error::InvalidCertificate(_) => HandshakeError::WrongSecret.into(),
            error => io::Error::new(ErrorKind::InvalidData, error),
        }
    }
}

/// Does what rustls asks for, and returns how much of its input it has used up.
fn obey<Data>(status: UnbufferedStatus<'_, '_, Data>, outgoing: &mut Vec<u8>) -> (usize, Result<Step, rustls::Error>) {
    let step = status.state.and_then(|state| match state {
        ConnectionState::EncodeTlsData(mut message) => {
            let mut space = [0; FLIGHT_BYTES];
            let bytes = message.encode(&mut space).map_err(|_| rustls::Error::EncryptError)?;
            outgoing.extend_from_slice(&space[..bytes]);
            Ok(Step::GoOn)
        }
        // All of a turn's messages are sent together, before the next wait.
        ConnectionState::TransmitTlsData(messages) => {
            messages.done();
            Ok(Step::GoOn)
        }
        ConnectionState::BlockedHandshake | ConnectionState::WriteTraffic(_) => Ok(Step::Wait),
        _ => Err(rustls::Error::HandshakeNotComplete),
    });
    (status.discard, step)
}

fn send(socket: &Socket, messages: &[u8]) -> io::Result<()> {
    if messages.is_empty() { Ok(()) } else { tcp::send_opening(socket, messages) }
}
