//! Reading a heap from outside its process, with no session that could disturb the owner's.

use std::io::{self, Read, Write};
use std::net::SocketAddr;
use std::time::Duration;

use farside_transport::Stream;
use farside_wire::control::{Command, Outcome};
use farside_wire::data::{Header, Request, Shape, Status, Trailer};
use farside_wire::handshake::Role;
use farside_wire::{Checksum, Class, Epoch, Holder, JobId, LenderId, Member, Secret, SlabId, Version};
use zerocopy::{FromZeros, IntoBytes};

use crate::caretaker::{RepairRequest, Stock};
use crate::dial::{Successor, dial};
use crate::repair::rounds::run_there;
use crate::report::tell;

/// A blocking connection for reads of one heap at one lender. It is useless after an error.
pub struct Reader {
    stream: Stream,
    received_bytes: usize,
}

impl Reader {
    /// Every step, and every later read, fails after `timeout` of silence.
    pub fn connect(holder: Holder, secret: &Secret, heap: JobId, timeout: Duration) -> io::Result<Self> {
        let stream = dial(None, holder.lender, holder.address, secret, Role::Data(heap, Class::Demand), timeout)?;
        Ok(Self { stream, received_bytes: 0 })
    }

    /// How much data the latest read has received, even if it then failed.
    pub fn received_bytes(&self) -> usize {
        self.received_bytes
    }

    /// Fails with `NotFound` unless the lender has a complete copy that is good in this epoch, and not behind `version`.
    pub fn read(
        &mut self,
        slab: SlabId,
        epoch: Epoch,
        version: Version,
        offset: u32,
        into: &mut [u8],
    ) -> io::Result<()> {
        let shape = Shape::range(false, offset, into.len().try_into().map_err(io::Error::other)?);
        self.received_bytes = 0;
        let request = Request { slab, epoch, version, tag: 0, class: Class::Demand, shape };
        self.stream.write_all(Header::new(&request).as_bytes())?;
        self.stream.flush()?;
        let mut trailer = Trailer::new_zeroed();
        while self.received_bytes < into.len() {
            match self.stream.read(&mut into[self.received_bytes..]) {
                Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                read => self.received_bytes += read?,
            }
        }
        self.stream.read_exact(trailer.as_mut_bytes())?;
        match trailer.decode(0, Checksum::of(into))?.status {
            Status::Done => Ok(()),
            status => Err(io::Error::new(io::ErrorKind::NotFound, format!("it answered {status:?}"))),
        }
    }
}

/// Has a lender run a caretaker's repair requests, and returns its answers to the questions among them.
pub fn visit(
    lender: LenderId,
    address: SocketAddr,
    secret: &Secret,
    repair_requests: &[RepairRequest],
    timeout: Duration,
) -> io::Result<Vec<Stock>> {
    run_there(&mut dial(None, lender, address, secret, Role::Caretaker, timeout)?, repair_requests)
}

/// The cluster's lenders, as one of them knows them, or whichever has taken its address. That one's id comes too,
/// and whether the list is the directory's own.
pub fn list_members(
    lender: LenderId,
    address: SocketAddr,
    secret: &Secret,
    job: JobId,
    timeout: Duration,
) -> io::Result<(LenderId, Vec<Member>, bool)> {
    let ask = |lender| tell(lender, address, secret, job.job(), Command::ListMembers, timeout).map(|it| (lender, it));
    match ask(lender).or_else(|error| ask(error.downcast::<Successor>()?.0))? {
        (lender, Outcome::Members(members)) => Ok((lender, members, true)),
        (lender, Outcome::Gossip(members)) => Ok((lender, members, false)),
        _ => Err(io::ErrorKind::InvalidData.into()),
    }
}
