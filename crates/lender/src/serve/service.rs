//! Serving a data connection's requests, in order, a turn's worth at a time.
//!
//! A request is carried out only when all of it has arrived and its checksum is right, so a write is applied whole or
//! not at all. A large request takes several turns, between which more urgent connections are served.

use std::io;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use farside_transport::Stream;
use farside_wire::data::{Body, HEADER_BYTES, Header, Pattern, Reply, Request, Shape, Status, TRAILER_BYTES, Trailer};
use farside_wire::packing::PAGE_BYTES;
use farside_wire::{Checksum, Class, FrameError, JobId};
use zerocopy::{FromBytes, IntoBytes};

use crate::ledger::WritePermit;
use crate::serve::buffers::{Buffer, Buffers};
use crate::serve::credits::{Credits, Mark};
use crate::serve::inbox::{BATCH_BYTES, Inbox};
use crate::serve::outbox::Outbox;
use crate::serve::packed_write::{CHUNK_BYTES, Unpacked};
use crate::serve::packer::Packer;
use crate::serve::relay::Relay;
use crate::serve::scheduler::Queue;
use crate::serve::tempo::Tempo;
use crate::state::{State, Tally};
use crate::storage::access::Access;
use crate::storage::memory::Region;

/// A row or an element costs a cache miss, which takes about as long as copying this many bytes.
const ITEM_WORK_BYTES: usize = 32;
/// Likewise for decoding and answering a request.
const REQUEST_WORK_BYTES: usize = 1024;

/// What is read of a frame of unknown size while buffers are short: enough for a page and its framing.
pub(crate) const SHORT_BATCH_BYTES: usize = 2 * PAGE_BYTES;

/// The data in one send of a job that writes in bulk. Its framing takes less than a page.
const BULK_SEND_BYTES: usize = 256 << 10;

/// Whether a turn may take a buffer for a large write. See [`crate::serve::intake`].
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum WriteRoom {
    /// Nobody waits for any.
    Plenty,
    /// For the write that was postponed.
    ForOne,
    Lacking,
    /// It is lacking, and the turn has ended for that reason.
    Wanted,
}

/// What a worker lends to a connection for one turn.
pub(crate) struct Turn<'a> {
    pub state: &'a Arc<State>,
    pub worker: usize,
    pub buffers: &'a Rc<Buffers>,
    pub credits: &'a mut Credits,
    pub tempo: &'a mut Tempo,
    pub packer: &'a mut Packer,
    pub started_at: Instant,
    /// How long the worker had been running by then.
    pub uptime: Duration,
    /// The work that may still be done, in bytes copied or their like.
    pub work_bytes: usize,
    /// It is a [long turn](Tempo::bulk_turn_bytes), for the writes of a job that has the lender and its buffers to itself.
    pub is_bulk: bool,
    pub write_room: WriteRoom,
    pub received_bytes: usize,
    pub relayed_bytes: usize,
}

impl Turn<'_> {
    pub fn tally(&self) -> &Tally {
        &self.state.tallies[self.worker]
    }

    pub fn spend(&mut self, work_bytes: usize) {
        self.work_bytes = self.work_bytes.saturating_sub(work_bytes);
    }
}

/// The request at the front of the inbox.
struct Task {
    request: Request,
    /// Since when its client has had no reply.
    awaited_since: Instant,
    /// Of the body while it arrives, then of the reply's data.
    checksum: Checksum,
    summed_body_bytes: usize,
    /// Of a packed write: while it arrives, then while it is applied.
    unpacked: Unpacked,
    has_begun: bool,
    done_items: usize,
    status: Status,
    permit: Option<WritePermit<Region>>,
    /// The reply to a read of rows, whose columns all grow at once.
    columns: Option<Buffer>,
}

pub(crate) struct Service {
    pub job: JobId,
    pub queue: Queue,
    pub relay: Option<Box<Relay>>,
    mark: Mark,
    task: Option<Task>,
    replied_at: Instant,
}

impl Service {
    pub fn new(job: JobId, queue: Queue, relay: Option<Relay>) -> Self {
        Self { job, queue, relay: relay.map(Box::new), mark: Mark::default(), task: None, replied_at: Instant::now() }
    }

    /// Does one step of work. False if there is none until more bytes arrive.
    pub fn step(
        &mut self,
        socket: &mut Stream,
        inbox: &mut Inbox,
        outbox: &mut Outbox,
        turn: &mut Turn<'_>,
    ) -> io::Result<bool> {
        if let Some(relay) = &mut self.relay {
            relay.listen(&turn.state.config.secret)?;
            turn.relayed_bytes += relay.pass_on(inbox.bytes())?;
            if relay.ready_bytes() > 0 {
                let mut replies = turn.buffers.take(relay.ready_bytes());
                relay.take_ready(&mut replies);
                outbox.push(replies);
                return Ok(true);
            }
        }
        let task = match &mut self.task {
            Some(task) => task,
            None => match Header::read_from_prefix(inbox.bytes()) {
                Ok((header, _)) => {
                    self.task.insert(Task::new(header.decode()?, inbox.arrived_at().max(self.replied_at)))
                }
                Err(_) => return receive(socket, inbox, HEADER_BYTES, turn),
            },
        };
        turn.state.slowest.note(task.awaited_since, turn.started_at);
        let shape = task.request.shape;
        if inbox.bytes().len() < shape.request_bytes() {
            if !shape.is_packed || shape.payload_bytes() > CHUNK_BYTES {
                task.sum_arrival(inbox.bytes(), turn)?;
            }
            return receive(socket, inbox, shape.request_bytes(), turn);
        }
        match &self.relay {
            Some(_) if !shape.is_write => return Err(FrameError::Malformed.into()),
            Some(relay) if !relay.releases(shape.request_bytes()) => return Ok(false),
            _ => {}
        }
        let body = Body::parse(&shape, &inbox.bytes()[HEADER_BYTES..])?;
        if !task.has_begun {
            let chunk = task.sum_arrival(inbox.bytes(), turn)?;
            task.check_sum(inbox.bytes())?;
            task.begin(self.job, &body, inbox.arrived_at(), turn);
            if let Some((chunk, permit)) =
                chunk.filter(|chunk| chunk.len() == shape.payload_bytes()).zip(task.permit.as_ref())
            {
                store_chunk(permit, &shape, 0, &chunk);
                task.done_items = chunk.len();
                turn.spend(chunk.len());
            }
        }

        let item_work_bytes =
            if shape.pattern == Pattern::Range { 1 } else { ITEM_WORK_BYTES.max(shape.width as usize) };
        let mut step_items = turn.work_bytes.div_ceil(item_work_bytes);
        let page_items = (PAGE_BYTES / shape.width as usize).max(1);
        let packs = shape.is_packed && !shape.is_write;
        if packs {
            // Each piece is packed by itself. Only its whole pages shrink, and only if they begin on a word.
            step_items = (step_items - step_items % page_items).max(step_items.min(page_items).next_multiple_of(4));
        }
        if shape.is_packed && shape.is_write {
            step_items = CHUNK_BYTES;
        }
        let end = (task.done_items + step_items).min(shape.count as usize);
        let items = std::mem::replace(&mut task.done_items, end)..end;
        // A turn is not used up on a remainder of less than a page.
        turn.spend(if packs && end < shape.count as usize { usize::MAX } else { items.len() * item_work_bytes });
        let piece = if shape.is_write {
            task.write(&body, items, turn)
        } else {
            task.read(self.job, self.queue, &body, items, turn)
        };
        let Some(mut piece) = piece else { return Ok(true) };
        if end == shape.count as usize {
            let credit_bytes = turn.credits.grant(self.job, &mut self.mark);
            let trailer = task.end(credit_bytes, turn);
            inbox.consume(shape.request_bytes());
            (self.task, self.replied_at) = (None, turn.started_at);
            if let Some(relay) = &mut self.relay {
                relay.handle_done(shape.request_bytes(), trailer);
                return Ok(true);
            }
            trailer.write_to_suffix(&mut piece).expect("the last piece has room");
        }
        outbox.push(piece);
        Ok(true)
    }

    /// Whether a write is half applied. It goes on even if its connection's replies are not being read.
    pub fn is_applying(&self) -> bool {
        self.task.as_ref().is_some_and(|task| task.permit.is_some())
    }

    /// The pattern of a read whose reply is not complete, and how much of that has been read.
    pub fn partial_reply(&self) -> Option<(Pattern, usize)> {
        let Task { request: Request { shape, .. }, done_items, .. } = self.task.as_ref()?;
        (!shape.is_write).then_some((shape.pattern, done_items * shape.width as usize))
    }

    /// Applies all that is left of a half-applied write. Its reply goes in the connection's next turn.
    pub fn finish_write(&mut self, inbox: &Inbox, buffers: &Rc<Buffers>) {
        if let Some(Task { request: Request { shape, .. }, done_items, permit, unpacked, .. }) = &mut self.task
            && let Some(permit) = permit.take()
            && let Ok(body) = Body::parse(shape, &inbox.bytes()[HEADER_BYTES..])
        {
            let rest = std::mem::replace(done_items, shape.count as usize)..shape.count as usize;
            apply(&permit, shape, &body, rest, unpacked, buffers);
        }
    }
}

fn apply(
    permit: &WritePermit<Region>,
    shape: &Shape,
    body: &Body<'_>,
    items: Range<usize>,
    unpacked: &mut Unpacked,
    buffers: &Rc<Buffers>,
) {
    if !shape.is_packed {
        store(permit, shape, body, items);
    } else if !items.is_empty() {
        let take = |start, data: &[u8]| store_chunk(permit, shape, start, data);
        unpacked
            .advance(body.data, items.end, &mut buffers.take(CHUNK_BYTES), take)
            .expect("it was unpacked for its checksum");
    }
}

/// Applies a part of a packed write.
fn store_chunk(permit: &WritePermit<Region>, shape: &Shape, start: usize, data: &[u8]) {
    let [start, bytes] = [start, data.len()].map(|bytes| u32::try_from(bytes).expect("within the payload"));
    let body = Body { fields: None, parts: &[], offsets: &[], data, mask: None };
    store(permit, &Shape::range(true, shape.offset + start, bytes), &body, 0..data.len());
}

fn store(permit: &WritePermit<Region>, shape: &Shape, body: &Body<'_>, items: Range<usize>) {
    let mut fill = permit.fill();
    fill.iter_mut().for_each(|fill| fill.note_write(shape, body, items.clone()));
    Access::new(permit.replica().memory(), shape, body, items).expect("its reach was checked").write();
}

fn receive(socket: &mut Stream, inbox: &mut Inbox, frame_bytes: usize, turn: &mut Turn<'_>) -> io::Result<bool> {
    let (mut room_bytes, mut limit_bytes) = (BATCH_BYTES, turn.work_bytes + BATCH_BYTES);
    if turn.write_room != WriteRoom::Plenty || turn.buffers.are_short() {
        room_bytes = SHORT_BATCH_BYTES;
    } else if turn.is_bulk {
        // A frame that outgrows its buffer has to be moved, so there is room for one behind a whole send. After a long frame only
        // the next header is read. That frame then begins at the buffer's start, which is still in the processor's cache.
        inbox.rewind();
        room_bytes = 2 * BULK_SEND_BYTES;
        let missing_bytes = frame_bytes + HEADER_BYTES - inbox.bytes().len();
        limit_bytes =
            limit_bytes.min(if frame_bytes < BATCH_BYTES { BULK_SEND_BYTES + PAGE_BYTES } else { missing_bytes });
    }
    if frame_bytes + HEADER_BYTES > BATCH_BYTES && inbox.is_readable() && !inbox.has_room_for(frame_bytes) {
        match turn.write_room {
            WriteRoom::Plenty => {}
            WriteRoom::ForOne => turn.write_room = WriteRoom::Lacking,
            WriteRoom::Lacking | WriteRoom::Wanted => {
                inbox.shrink(turn.buffers);
                turn.write_room = WriteRoom::Wanted;
                return Ok(false);
            }
        }
    }
    let bytes = inbox.fill(socket, turn.buffers, frame_bytes, room_bytes, limit_bytes)?;
    turn.received_bytes += bytes;
    // Small requests are served in the turn in which they arrive.
    turn.spend(bytes.saturating_sub(BATCH_BYTES / 2));
    Ok(bytes > 0)
}

impl Task {
    fn new(request: Request, awaited_since: Instant) -> Self {
        let (checksum, summed_body_bytes, has_begun, done_items, permit, columns) = Default::default();
        Self {
            request,
            awaited_since,
            checksum,
            summed_body_bytes,
            unpacked: Unpacked::default(),
            has_begun,
            done_items,
            status: Status::Done,
            permit,
            columns,
        }
    }

    /// Sums what is new of the frame, while it is in the cache. Returns the last chunk of a packed write.
    fn sum_arrival(&mut self, received: &[u8], turn: &Turn<'_>) -> Result<Option<Buffer>, FrameError> {
        let shape = &self.request.shape;
        let body = &received[HEADER_BYTES..received.len().min(HEADER_BYTES + shape.body_bytes())];
        if !(shape.is_packed && shape.is_write) {
            self.checksum.add(&body[std::mem::replace(&mut self.summed_body_bytes, body.len())..]);
            return Ok(None);
        }
        let mut chunk = turn.buffers.take(shape.payload_bytes().min(CHUNK_BYTES));
        self.unpacked.advance(body, shape.payload_bytes(), &mut chunk, |_, data| self.checksum.add(data))?;
        Ok(Some(chunk))
    }

    /// The whole frame has been summed.
    fn check_sum(&self, frame: &[u8]) -> Result<(), FrameError> {
        let shape = &self.request.shape;
        let whole = Unpacked { block_bytes: shape.body_bytes(), data_bytes: shape.payload_bytes() };
        let is_whole = !(shape.is_packed && shape.is_write) || self.unpacked == whole;
        let sum = self.checksum.value().to_le_bytes();
        let is_right =
            shape.body_bytes() == 0 || (is_whole && frame[HEADER_BYTES + shape.body_bytes()..].starts_with(&sum));
        if is_right { Ok(()) } else { Err(FrameError::Corrupt) }
    }

    fn begin(&mut self, job: JobId, body: &Body<'_>, arrived_at: Instant, turn: &mut Turn<'_>) {
        let Request { slab, epoch, version, class, shape, .. } = self.request;
        (self.has_begun, self.checksum, self.unpacked) = (true, Checksum::default(), Unpacked::default());
        let delay = turn.started_at.saturating_duration_since(arrived_at);
        turn.credits.handle_delay(class, delay);
        if shape.is_write {
            match turn.state.ledger.read().admit_write(job, slab, epoch, version) {
                Ok(permit) if body.reach_bytes(&shape) <= permit.replica().bytes() => self.permit = Some(permit),
                Ok(_) => self.status = Status::OutOfRange,
                Err(status) => self.status = status,
            }
        } else if class == Class::Demand {
            turn.tally().record_demand_wait(delay);
            turn.tempo.handle_demand_read(shape.payload_bytes(), turn.started_at);
        }
    }

    /// Applies some items. After the last, returns room for the trailer.
    fn write(&mut self, body: &Body<'_>, items: Range<usize>, turn: &Turn<'_>) -> Option<Buffer> {
        let shape = &self.request.shape;
        let is_last = items.end == shape.count as usize;
        if let Some(permit) = &self.permit {
            apply(permit, shape, body, items, &mut self.unpacked, turn.buffers);
        }
        is_last.then(|| turn.buffers.take(TRAILER_BYTES))
    }

    /// Reads some items, and returns what can be sent. The last piece has room for the trailer.
    fn read(
        &mut self,
        job: JobId,
        queue: Queue,
        body: &Body<'_>,
        items: Range<usize>,
        turn: &mut Turn<'_>,
    ) -> Option<Buffer> {
        let shape = self.request.shape;
        let is_last = items.end == shape.count as usize;
        let is_columnar = shape.pattern == Pattern::Rows;
        let data_bytes = if is_columnar { shape.payload_bytes() } else { items.len() * shape.width as usize };
        let piece_bytes = data_bytes + if is_last || is_columnar { TRAILER_BYTES } else { 0 };
        let mut piece = self.columns.take().unwrap_or_else(|| turn.buffers.take(piece_bytes));
        let data = &mut piece[..data_bytes];

        // The copy is looked up anew for each piece, so that a client that stops reading cannot pin a freed slab.
        if self.status == Status::Done {
            let (width, served_bytes) = (shape.width as usize, items.len() as u64 * u64::from(shape.width));
            let read = body.slabs(&self.request, items.clone()).try_for_each(|(slab, epoch, version, own)| {
                let copy = if queue == Queue::Pull(job) {
                    turn.state.ledger.read().admit_pull(job, slab, epoch, version)?
                } else {
                    turn.state.ledger.read().admit_read(job, slab, epoch, version)?
                };
                let first = (own.start - items.start) * width;
                let data = if is_columnar { &mut *data } else { &mut data[first..][..own.len() * width] };
                Access::new(copy.memory(), &shape, body, own).map(|access| access.read(data)).ok_or(Status::OutOfRange)
            });
            self.status = read.err().unwrap_or(Status::Done);
            // Piece by piece, or a lender that is full with long reads would seem idle.
            turn.state.ledger.read().count_served(if read.is_ok() { served_bytes } else { 0 });
        }
        if is_columnar && !is_last {
            self.columns = Some(piece);
            return None;
        }
        if self.status != Status::Done {
            // The buffer may still hold another job's data.
            data.fill(0);
        }
        self.checksum.add(data);
        if shape.is_packed {
            let idle = turn.uptime.saturating_sub(Duration::from_nanos(turn.tally().busy_ns.get()));
            return Some(turn.packer.pack(data, piece_bytes - data_bytes, idle, turn.buffers));
        }
        Some(piece)
    }

    fn end(&self, credit_bytes: u32, turn: &mut Turn<'_>) -> Trailer {
        let Request { tag, class, shape, .. } = self.request;
        let reply = Reply { tag, status: self.status, credit_bytes, delay_us: turn.credits.delay_us(class) };
        turn.spend(REQUEST_WORK_BYTES);
        let tally = turn.tally();
        tally.requests.add(1);
        if shape.is_write && self.status == Status::Done {
            tally.written_bytes.add(shape.payload_bytes() as u64);
        }
        Trailer::new(&reply, self.checksum)
    }
}
