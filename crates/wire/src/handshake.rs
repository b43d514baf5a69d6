//! The three messages that open a connection: [`Challenge`], [`Hello`], [`Welcome`].
//!
//! Each end proves the secret with a keyed hash of everything said so far, the other end's nonce included. So the
//! secret never crosses the wire, a recorded handshake is useless, and a damaged one fails rather than misleads:
//! a caller believes a lender's id or verdict only after the lender's proof.
//!
//! A proof covers the id in the challenge, and a [`Caller`] claims its role only from the lender that it means. So whoever
//! answers at a dead lender's address cannot show it a living lender's challenge, and use its proof there.
//!
//! A challenge may ask for TLS, and then everything after it is encrypted. The proofs cover that request, so whoever
//! strips it out on the way gets a failed handshake, and not a connection in the clear.
//!
//! A job's child has only [its own heap's key](Secret::for_heap). Its claim says so, and both proofs and the key for TLS then come from that.

use std::io;
use std::net::{Ipv6Addr, SocketAddr};

use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes, KnownLayout};

use crate::{Class, JobId, LenderId, Secret, random_bytes};

const MAGIC: [u8; 6] = *b"farsid";
/// Changes whenever old and new peers could misunderstand each other.
pub const VERSION: u16 = 18;
const _: () = assert!(
    matches!((VERSION, env!("CARGO_PKG_VERSION_MINOR").as_bytes()), (18, b"6")),
    "raise the release's minor number with the protocol's, or package managers will not upgrade"
);

/// In a claim's role: the caller has only the key of the heap that it names.
const BY_HEAPS_KEY: u64 = 1 << 32;

/// What a connection is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// Reads and writes of one job's slabs, served with the class's priority.
    Data(JobId, Class),
    /// Writes of one job, which the lender applies and also passes on to this lender, at this address. Each is
    /// answered by two trailers: its own, then the other's.
    Relay(JobId, LenderId, SocketAddr),
    /// Writes of one job that another lender passes on.
    Relayed(JobId),
    /// Another lender's reads of one job's slab, of which it is making a copy.
    Pull(JobId),
    /// One job's commands. A higher session number fences all of that job's earlier sessions.
    Control(JobId, u64),
    /// Receives one report.
    Observer,
    /// Another lender's questions and orders about silent jobs.
    Caretaker,
    /// Meant to reach another lender. It learns who answers here, and nothing else.
    Misdirected,
}

/// The lender's answer to a valid [`Hello`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Go ahead.
    Accepted = 1,
    /// The job was given up for dead, and its slabs are gone.
    Reclaimed = 2,
}

/// Why a handshake failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum HandshakeError {
    /// The other end speaks another protocol.
    #[error("it is not a Farside lender")]
    Stranger,
    /// The other end speaks another version of this one.
    #[error("it speaks protocol version {0}, and this program version {VERSION}")]
    Version(u16),
    /// The two ends have different secrets.
    #[error("it has a different secret")]
    WrongSecret,
}

impl From<HandshakeError> for io::Error {
    fn from(error: HandshakeError) -> Self {
        let kind = match error {
            HandshakeError::Stranger => io::ErrorKind::InvalidData,
            HandshakeError::Version(_) => io::ErrorKind::Unsupported,
            HandshakeError::WrongSecret => io::ErrorKind::PermissionDenied,
        };
        Self::new(kind, error)
    }
}

/// The lender speaks first.
#[derive(Clone, Copy, Debug, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub struct Challenge {
    magic: [u8; 6],
    version: u16,
    lender: u64,
    asks_for_tls: u8,
    nonce: [u8; 15],
}

/// What both ends of one connection prove in TLS's handshake that they know.
pub struct TlsKey([u8; 32], Option<JobId>);

impl TlsKey {
    /// It is as secret as the cluster's secret, for as long as the handshake lasts.
    pub fn as_bytes(&self) -> &[u8; 32] {
        &self.0
    }

    /// The heap whose key it comes from, which the caller has to name before TLS begins.
    pub fn heap(&self) -> Option<JobId> {
        self.1
    }
}

/// The caller says who it is.
#[derive(Clone, Copy, Debug, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub struct Hello {
    claim: Claim,
    proof: [u8; 32],
}

#[derive(Clone, Copy, Debug, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct Claim {
    role: u64,
    job: u64,
    /// The class of a data connection, the session of a control connection, or the lender to relay to.
    detail: u64,
    relay_ip: [u8; 16],
    relay_port: u64,
    nonce: [u8; 16],
}

impl Claim {
    fn heap(&self) -> Option<JobId> {
        (self.role & BY_HEAPS_KEY != 0).then_some(JobId(self.job))
    }
}

/// The lender's verdict.
#[derive(Clone, Copy, Debug, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub struct Welcome {
    verdict: u8,
    proof: [u8; 32],
}

impl Challenge {
    /// A challenge with a fresh nonce.
    pub fn new(lender: LenderId, asks_for_tls: bool) -> io::Result<Self> {
        let asks_for_tls = asks_for_tls.into();
        Ok(Self { magic: MAGIC, version: VERSION, lender: lender.0, asks_for_tls, nonce: random_bytes()? })
    }

    /// The key for this connection, if it is to be encrypted.
    pub fn tls_key(&self, secret: &Secret) -> Option<TlsKey> {
        (self.asks_for_tls != 0).then(|| self.tls_key_for(secret, secret.heap()))
    }

    /// The same for a caller that has only the key of that `heap`.
    pub fn tls_key_for(&self, secret: &Secret, heap: Option<JobId>) -> TlsKey {
        TlsKey(secret.prove(heap, &[b"tls", self.as_bytes()]).into(), heap)
    }

    /// The caller's answer.
    pub fn answer(&self, secret: &Secret, role: Role) -> io::Result<Hello> {
        if self.magic != MAGIC {
            return Err(HandshakeError::Stranger.into());
        }
        if self.version != VERSION {
            return Err(HandshakeError::Version(self.version).into());
        }
        let (ip, port) = match role {
            Role::Relay(.., SocketAddr::V4(address)) => (address.ip().to_ipv6_mapped(), address.port()),
            Role::Relay(.., SocketAddr::V6(address)) => (*address.ip(), address.port()),
            _ => (Ipv6Addr::UNSPECIFIED, 0),
        };
        let (role, job, detail) = match role {
            Role::Data(job, class) => (1, job.0, class as u64),
            Role::Control(job, session) => (2, job.0, session),
            Role::Observer => (3, 0, 0),
            Role::Relay(job, tail, _) => (4, job.0, tail.0),
            Role::Pull(job) => (5, job.0, 0),
            Role::Relayed(job) => (6, job.0, 0),
            Role::Misdirected => (7, secret.heap().map_or(0, |heap| heap.0), 0),
            Role::Caretaker => (8, 0, 0),
        };
        let role = role | secret.heap().map_or(0, |_| BY_HEAPS_KEY);
        let claim = Claim { role, job, detail, relay_ip: ip.octets(), relay_port: port.into(), nonce: random_bytes()? };
        Ok(Hello { claim, proof: self.hello_proof(secret, &claim).into() })
    }

    /// The lender's check of the answer.
    pub fn check(&self, secret: &Secret, hello: &Hello) -> Result<Role, HandshakeError> {
        if self.hello_proof(secret, &hello.claim) != hello.proof {
            return Err(HandshakeError::WrongSecret);
        }
        let Claim { role, job, detail, relay_ip, relay_port, .. } = hello.claim;
        let role = match role & !BY_HEAPS_KEY {
            1 => Class::from_code(detail).map(|class| Role::Data(JobId(job), class)).ok_or(HandshakeError::Stranger),
            2 => Ok(Role::Control(JobId(job), detail)),
            3 => Ok(Role::Observer),
            4 => {
                let port = u16::try_from(relay_port).map_err(|_| HandshakeError::Stranger)?;
                Ok(Role::Relay(JobId(job), LenderId(detail), (Ipv6Addr::from(relay_ip).to_canonical(), port).into()))
            }
            5 => Ok(Role::Pull(JobId(job))),
            6 => Ok(Role::Relayed(JobId(job))),
            7 => Ok(Role::Misdirected),
            8 => Ok(Role::Caretaker),
            _ => Err(HandshakeError::Stranger),
        }?;
        let is_a_heaps = matches!(role, Role::Data(..) | Role::Relay(..) | Role::Control(..) | Role::Misdirected);
        if is_a_heaps || hello.claim.heap().is_none() { Ok(role) } else { Err(HandshakeError::WrongSecret) }
    }

    /// The lender's reply to an answer that passed its check.
    pub fn welcome(&self, secret: &Secret, hello: &Hello, verdict: Verdict) -> Welcome {
        let verdict = verdict as u8;
        Welcome { verdict, proof: self.welcome_proof(secret, hello, verdict).into() }
    }

    /// The caller's check of the reply. It tells who the lender really is.
    pub fn verify(
        &self,
        secret: &Secret,
        hello: &Hello,
        welcome: &Welcome,
    ) -> Result<(LenderId, Verdict), HandshakeError> {
        if self.welcome_proof(secret, hello, welcome.verdict) != welcome.proof {
            return Err(HandshakeError::WrongSecret);
        }
        let verdict = [Verdict::Accepted, Verdict::Reclaimed].into_iter().find(|v| *v as u8 == welcome.verdict);
        Ok((LenderId(self.lender), verdict.ok_or(HandshakeError::Stranger)?))
    }

    fn hello_proof(&self, secret: &Secret, claim: &Claim) -> blake3::Hash {
        secret.prove(claim.heap(), &[b"hello", self.as_bytes(), claim.as_bytes()])
    }

    fn welcome_proof(&self, secret: &Secret, hello: &Hello, verdict: u8) -> blake3::Hash {
        secret.prove(hello.claim.heap(), &[b"welcome", self.as_bytes(), hello.as_bytes(), &[verdict]])
    }
}

impl Welcome {
    /// The reply to an answer that failed its check. It proves nothing, so a stranger learns nothing from it.
    pub const REJECTED: Self = Self { verdict: 0, proof: [0; 32] };
}

/// The caller's side of a handshake, for a socket that delivers its bytes in any pieces.
#[derive(Debug)]
pub struct Caller {
    lender: LenderId,
    role: Role,
    challenge: Challenge,
    /// Once it has been sent.
    hello: Option<Hello>,
    welcome: Welcome,
    received_bytes: usize,
}

/// What a [`Caller`] does next.
pub enum Next {
    /// Receive more.
    Receive,
    /// Start TLS if there is a key, send this, then receive more.
    Send(Hello, Option<TlsKey>),
    /// The handshake is done. The lender has proved who it is. If it is not the one that was meant, it hangs up.
    Proceed(LenderId, Verdict),
}

impl Caller {
    /// Claims `role` from `lender`, and from no other. It starts by receiving: the lender speaks first.
    pub fn new(lender: LenderId, role: Role) -> Self {
        Self {
            lender,
            role,
            challenge: Challenge::new_zeroed(),
            hello: None,
            welcome: Welcome::new_zeroed(),
            received_bytes: 0,
        }
    }

    /// Where the next bytes from the lender go. No more than this may be taken from the socket.
    pub fn space(&mut self) -> &mut [u8] {
        let message = if self.hello.is_some() { self.welcome.as_mut_bytes() } else { self.challenge.as_mut_bytes() };
        &mut message[self.received_bytes..]
    }

    /// This many bytes were put in [`Self::space`].
    pub fn handle_received(&mut self, bytes: usize, secret: &Secret) -> io::Result<Next> {
        self.received_bytes += bytes;
        if !self.space().is_empty() {
            return Ok(Next::Receive);
        }
        if let Some(hello) = &self.hello {
            let (lender, verdict) = self.challenge.verify(secret, hello, &self.welcome)?;
            return Ok(Next::Proceed(lender, verdict));
        }
        self.received_bytes = 0;
        let role = if self.challenge.lender == self.lender.0 { self.role } else { Role::Misdirected };
        let hello = *self.hello.insert(self.challenge.answer(secret, role)?);
        Ok(Next::Send(hello, self.challenge.tls_key(secret)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROLE: Role = Role::Data(JobId(7), Class::Prefetch);

    #[test]
    fn a_heaps_key_opens_that_heap_and_nothing_else() {
        let (secret, challenge) = (Secret::from_bytes(b"one"), Challenge::new(LenderId(1), false).unwrap());
        let (own, other) = (JobId(7).heap(1), JobId(7).heap(2));
        let key = secret.for_heap(own);
        for role in [Role::Data(own, Class::Demand), Role::Control(own, 1), Role::Misdirected] {
            let hello = challenge.answer(&key, role).unwrap();
            assert_eq!(challenge.check(&secret, &hello), Ok(role));
            assert!(challenge.verify(&key, &hello, &challenge.welcome(&secret, &hello, Verdict::Accepted)).is_ok());
        }
        let others = [Role::Data(other, Class::Demand), Role::Control(own.job(), 0)];
        for role in others.into_iter().chain([Role::Pull(own), Role::Relayed(own), Role::Observer, Role::Caretaker]) {
            for key in [&key, &key.for_heap(other)] {
                assert_eq!(
                    challenge.check(&secret, &challenge.answer(key, role).unwrap()),
                    Err(HandshakeError::WrongSecret)
                );
            }
        }
        assert!(!secret.has_signed(b"name", b"value", &key.sign(b"name", b"value")));
    }

    #[test]
    fn both_ends_prove_the_secret() {
        let (secret, other) = (Secret::from_bytes(b"one"), Secret::from_bytes(b"two"));
        let challenge = Challenge::new(LenderId(3), false).unwrap();
        let hello = challenge.answer(&secret, ROLE).unwrap();
        assert_eq!(challenge.check(&secret, &hello), Ok(ROLE));
        assert_eq!(challenge.check(&other, &hello), Err(HandshakeError::WrongSecret));

        let welcome = challenge.welcome(&secret, &hello, Verdict::Accepted);
        assert_eq!(challenge.verify(&secret, &hello, &welcome), Ok((LenderId(3), Verdict::Accepted)));
        for forged in [challenge.welcome(&other, &hello, Verdict::Accepted), Welcome::REJECTED] {
            assert_eq!(challenge.verify(&secret, &hello, &forged), Err(HandshakeError::WrongSecret));
        }
    }

    #[test]
    fn a_proof_gives_a_role_only_at_the_lender_that_was_meant() {
        let secret = Secret::from_bytes(b"one");
        let answer = |challenge: Challenge| {
            let mut caller = Caller::new(LenderId(3), ROLE);
            caller.space().copy_from_slice(challenge.as_bytes());
            let Ok(Next::Send(hello, _)) = caller.handle_received(size_of::<Challenge>(), &secret) else { panic!() };
            hello
        };
        for asks_for_tls in [false, true] {
            let [meant, other] = [3, 4].map(|id| Challenge::new(LenderId(id), asks_for_tls).unwrap());
            assert_eq!(meant.check(&secret, &answer(meant)), Ok(ROLE));
            assert_eq!(other.check(&secret, &answer(other)), Ok(Role::Misdirected));
            assert!(other.check(&secret, &answer(Challenge { lender: 3, ..other })).is_err());
        }
    }

    #[test]
    fn the_request_for_tls_cannot_be_stripped() {
        let secret = Secret::from_bytes(b"one");
        let challenge = Challenge::new(LenderId(3), true).unwrap();
        let hello = Challenge { asks_for_tls: 0, ..challenge }.answer(&secret, ROLE).unwrap();
        assert_eq!(challenge.check(&secret, &hello), Err(HandshakeError::WrongSecret));
    }

    #[test]
    fn a_recorded_or_altered_hello_is_useless() {
        let secret = Secret::from_bytes(b"one");
        let challenge = Challenge::new(LenderId(3), false).unwrap();
        let hello = challenge.answer(&secret, ROLE).unwrap();
        assert!(Challenge::new(LenderId(3), false).unwrap().check(&secret, &hello).is_err());
        for index in 0..size_of::<Hello>() {
            let mut altered = hello;
            altered.as_mut_bytes()[index] ^= 1;
            assert!(challenge.check(&secret, &altered).is_err());
        }
    }
}
