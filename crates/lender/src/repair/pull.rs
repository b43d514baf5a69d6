//! Filling a new copy from another lender's.
//!
//! A running pull has a thread and a connection of its own, and reads like any client of the job. It asks for packed replies, so
//! pages that were never written hardly cross the network. Pieces that the [copy has](crate::fill) already are not asked for at all.
//! Pulls beyond a few for each job and source wait in a queue.
//!
//! A source that is silent may be cut off, or just serving many others over a slow link. A new handshake tells which, as
//! handshakes are served first. If it succeeds, the pull goes on from the piece where it was, with twice the patience.
//! A path may pass handshakes and nothing large, so the job also says how much silence is too much.
//!
//! Where pulls fail, the job *carries* the copy instead: it fetches each piece in its session with the source, and delivers it in
//! its session with the target. Those pieces land as a pull's do.

use std::collections::VecDeque;
use std::io::{self, Read, Write};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use farside_transport::Stream;
use farside_wire::control::{Outcome, Piece, Place, Pull};
use farside_wire::data::{Body, Header, Request, Shape, Status, Trailer};
use farside_wire::handshake::Role;
use farside_wire::{Checksum, Class, Epoch, JobId, packing};
use zerocopy::{FromBytes, IntoBytes};

use crate::ledger::Replica;
use crate::mailbox::{ConnectionId, Letter};
use crate::pull_queue::Ordered;
use crate::repair::bridges;
use crate::state::State;
use crate::storage::access::Access;
use crate::storage::memory::Region;

/// Divides every slab's size, and stays in the cache until it is summed.
const PIECE_BYTES: u32 = 512 << 10;
const PIECES_IN_FLIGHT: usize = 8;
/// How often a job hears that its pull is moving.
const PROGRESS_PERIOD: Duration = Duration::from_millis(250);

/// Starts the pull, or queues it. Its answer comes by post to the connection `asker` of `worker`.
pub(crate) fn start(
    state: &Arc<State>,
    worker: usize,
    asker: Option<ConnectionId>,
    job: JobId,
    order: Pull,
    copy: Arc<Replica<Region>>,
) {
    let serve_queue = {
        let state = Arc::clone(state);
        move || {
            while let Some(pull) = state.pulls.pop(job, order.source) {
                if let Some(copy) = pull.copy.upgrade().filter(|copy| copy.awaits(&pull.order)) {
                    let result = fill(&state, job, &pull, &copy);
                    finish(&state, job, &pull, copy, result);
                }
            }
        }
    };
    let spawn = || std::thread::Builder::new().name("lender-pull".into()).spawn(serve_queue).is_ok();
    let pull = Ordered { worker, asker, order, copy: Arc::downgrade(&copy) };
    if let Some(refused) = state.pulls.push(job, pull, spawn) {
        finish(state, job, &refused, copy, Err(io::Error::other("too many copies are under way")));
    }
}

fn finish(state: &Arc<State>, job: JobId, pull: &Ordered, copy: Arc<Replica<Region>>, result: io::Result<()>) {
    let answer = state.ledger.write().finish_pull(job, &pull.order, &copy, result.is_ok());
    if let Err(error) = result {
        tracing::warn!(%job, source = %pull.order.address, %error, "could not copy a slab");
        if pull.asker.is_none() {
            bridges::seek(state, pull.order.source, pull.order.address);
        }
    }
    // The room that the answer promises must really be free.
    drop(copy);
    if let Some(asker) = pull.asker {
        state.mailboxes[pull.worker].post(Letter::Answer(asker, answer));
    }
}

fn fill(state: &State, job: JobId, pull: &Ordered, copy: &Replica<Region>) -> io::Result<()> {
    let order = &pull.order;
    let (mut done_pieces, mut patience, mut silence_left) = (0, order.patience, order.longest_silence);
    let mut told_at = Instant::now();
    let mut tell_of_progress = |bytes| {
        state.ledger.read().count_arrival(copy, bytes);
        if let Some(asker) = pull.asker.filter(|_| told_at.elapsed() >= PROGRESS_PERIOD) {
            told_at = Instant::now();
            let answer = state.ledger.read().answer(job, Outcome::Receiving);
            state.mailboxes[pull.worker].post(Letter::Answer(asker, answer));
        }
    };
    loop {
        let (done_before, waited) = (done_pieces, patience.min(silence_left));
        // A job that has ordered a pull carries the copy itself if that fails.
        let bridge = state.ways.bridge_to(order.source).filter(|_| pull.asker.is_none());
        let call = || bridges::call(state, bridge, order.source, order.address, Role::Pull(job), waited);
        let mut stream = match call() {
            // Two lost packets within the handshake can take that long.
            Err(error) if is_silence(&error) => call()?,
            result => result?,
        };
        let result = receive_pieces(&mut stream, &mut done_pieces, state, pull, &mut tell_of_progress, copy);
        silence_left = if done_pieces > done_before { order.longest_silence } else { silence_left - waited };
        if silence_left.is_zero() || !result.as_ref().is_err_and(is_silence) {
            return result;
        }
        patience = patience.saturating_mul(2);
    }
}

fn is_silence(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::WouldBlock | io::ErrorKind::TimedOut)
}

fn receive_pieces(
    stream: &mut Stream,
    done_pieces: &mut u32,
    state: &State,
    &Ordered { worker, ref order, .. }: &Ordered,
    mut tell_of_progress: impl FnMut(usize),
    copy: &Replica<Region>,
) -> io::Result<()> {
    let pieces = u32::try_from(order.bytes / u64::from(PIECE_BYTES)).map_err(io::Error::other)?;
    let bytes_of = |piece: u32| (piece * PIECE_BYTES) as usize..((piece + 1) * PIECE_BYTES) as usize;
    let mut lacking = (*done_pieces..pieces).filter(|&piece| !copy.fill().has(bytes_of(piece)));
    let (mut asked, mut data, mut replies) = (VecDeque::new(), vec![0; PIECE_BYTES as usize], Replies::new());
    loop {
        if !copy.awaits(order) || state.is_stopping.load(Ordering::Acquire) {
            return Err(io::Error::other("the copy is no longer wanted"));
        }
        for piece in lacking.by_ref().take(PIECES_IN_FLIGHT - asked.len()) {
            let shape = Shape { is_packed: true, ..Shape::range(false, piece * PIECE_BYTES, PIECE_BYTES) };
            let (slab, epoch, version) = (order.slab, order.floor, order.version);
            let request = Request { slab, epoch, version, tag: piece, class: Class::WriteBack, shape };
            stream.write_all(Header::new(&request).as_bytes())?;
            asked.push_back(piece);
        }
        let Some(piece) = asked.pop_front() else {
            // A refresh that was called off may have been ordered again.
            let is_filled = copy.fill().has(0..bytes_of(pieces).start);
            return if is_filled { Ok(()) } else { Err(io::Error::other("some pieces were no longer wanted")) };
        };
        let on_bytes = |bytes| state.inbound.wait_to_carry(bytes, &mut tell_of_progress);
        let trailer = replies.receive(stream, &mut data, on_bytes)?;
        let reply = trailer.decode(piece, Checksum::of(&data))?;
        if reply.status != Status::Done {
            return Err(io::Error::other(format!("the source answered {:?}", reply.status)));
        }
        land(copy, order.epoch, bytes_of(piece).start, &data).expect("within the slab");
        *done_pieces = piece + 1;
        state.tallies[worker].written_bytes.add(PIECE_BYTES.into());
    }
}

/// What has come from the source, and is not yet unpacked.
struct Replies {
    buffer: Vec<u8>,
    unread: Range<usize>,
}

impl Replies {
    fn new() -> Self {
        Self { buffer: vec![0; PIECE_BYTES as usize / 4], unread: 0..0 }
    }

    /// Unpacks the next reply into `data`. Returns its trailer.
    fn receive(
        &mut self,
        stream: &mut Stream,
        mut data: &mut [u8],
        mut on_bytes: impl FnMut(usize),
    ) -> io::Result<Trailer> {
        loop {
            let unread = &self.buffer[self.unread.clone()];
            if !data.is_empty()
                && let Some((block_bytes, data_bytes)) = packing::unpack_block(unread, data)?
            {
                self.unread.start += block_bytes;
                data = &mut data[data_bytes..];
            } else if data.is_empty()
                && let Ok((trailer, _)) = Trailer::read_from_prefix(unread)
            {
                self.unread.start += size_of::<Trailer>();
                return Ok(trailer);
            } else {
                let kept_bytes = unread.len();
                self.buffer.copy_within(self.unread.clone(), 0);
                self.unread = match stream.read(&mut self.buffer[kept_bytes..]) {
                    Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
                    Err(error) if error.kind() == io::ErrorKind::Interrupted => 0..kept_bytes,
                    read => 0..kept_bytes + read?,
                };
                on_bytes(self.unread.len() - kept_bytes);
            }
        }
    }
}

/// Reads a piece for the job to carry.
pub(crate) fn fetch(copy: &Replica<Region>, place: Place) -> Option<Piece> {
    let (mut piece, range) = (Piece::default(), place.range());
    let shape = Shape::range(false, range.start.try_into().ok()?, range.len().try_into().ok()?);
    let body = Body::parse(&shape, &[]).ok()?;
    Access::new(copy.memory(), &shape, &body, 0..range.len())?.read(&mut *piece.0);
    Some(piece)
}

/// False if the piece is out of turn.
pub(crate) fn deliver(copy: &Replica<Region>, place: Place, piece: &Piece) -> bool {
    let offset = place.range().start;
    let is_next = copy.fill().has(0..offset);
    is_next && land(copy, place.epoch, offset, &*piece.0).is_some()
}

/// `None` if the piece reaches past the slab's end.
fn land(copy: &Replica<Region>, epoch: Epoch, offset: usize, data: &[u8]) -> Option<()> {
    let piece = Some(offset..offset + data.len()).filter(|piece| piece.end as u64 <= copy.bytes())?;
    let shape = Shape::range(true, offset.try_into().ok()?, data.len().try_into().ok()?);
    let body = Body { fields: None, parts: &[], offsets: &[], data, mask: None };
    copy.land(epoch, piece, |run| Access::new(copy.memory(), &shape, &body, run).expect("within the slab").write());
    Some(())
}
