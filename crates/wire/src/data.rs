//! The frames that read and write slabs.
//!
//! ```text
//! request:  Header | fields or offsets | data | mask | checksum of these three, if there are any
//! reply:    data | Trailer
//! ```
//!
//! Replies come in the order of their requests, and have no header: a reply's data is always as long as its request
//! asked for, with zeros in place of what could not be read. So a client knows where every byte belongs before it
//! arrives, and receives many replies straight into their buffers with one system call. Checksums and the status
//! come last, so that both ends can work through a large frame in pieces that stay in the processor's cache.
//!
//! A read may ask for its data to be [packed](crate::packing). The data then comes as blocks that unpack to that length.
//! A write of a range may be packed too. Its header gives both lengths, and its checksum is that of the unpacked data.
//!
//! A write of no rows is a *hint*: the 2 MiB at its offset are about to be filled with records of its stride, which will be scanned by field.
//!
//! A *bundle* reads elements of several slabs. Its list has a [`Part`] for each slab, and then all the offsets. It is done only if every
//! part is, and the slab, the epoch and the version in its header mean nothing.

use std::ops::Range;

use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::{
    Checksum, Class, Epoch, Field, Fields, FrameError, MAX_ELEMENTS, MAX_FIELDS, MAX_PAYLOAD_BYTES, SlabId, Version,
};

/// The length of a [`Header`].
pub const HEADER_BYTES: usize = size_of::<Header>();
/// The length of a [`Trailer`].
pub const TRAILER_BYTES: usize = size_of::<Trailer>();
/// The length of the checksum after a request's body.
pub const BODY_CHECKSUM_BYTES: usize = size_of::<u32>();
/// The most parts in a bundle.
pub const MAX_PARTS: usize = 32;

/// Which bytes of the slab a request touches.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pattern {
    /// `count` bytes from `offset`.
    Range,
    /// `count` rows from `offset`, `stride` apart. A read lists its fields; a write has one, at the row's start.
    Rows,
    /// `count` elements, at listed offsets. A read of them may be a bundle.
    Elements,
}

/// One slab of a bundle.
#[derive(Clone, Copy, Debug, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub struct Part {
    /// As in a [`Request`].
    pub slab: U64,
    /// Likewise.
    pub version: U64,
    /// Likewise.
    pub epoch: U32,
    /// How many of the offsets are in this slab. They follow those of the part before.
    pub count: U32,
}

/// What a request does, apart from its lists and data.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shape {
    /// Which bytes.
    pub pattern: Pattern,
    /// Whether they are written, not read.
    pub is_write: bool,
    /// Whether a write has a mask: a bit for each of its rows, or for each byte of its elements.
    pub is_masked: bool,
    /// Whether the data travels packed.
    pub is_packed: bool,
    /// How many fields a read of rows lists, or how many parts a bundle does.
    pub fields: u8,
    /// Where a range or the first row starts.
    pub offset: u32,
    /// Bytes from one row to the next. For a packed write, the length of its blocks, which is less than `count`.
    pub stride: u32,
    /// How many bytes, rows or elements.
    pub count: u32,
    /// The payload for each of those: 1 for a range.
    pub width: u32,
}

impl Shape {
    /// A read or write of a range.
    pub fn range(is_write: bool, offset: u32, bytes: u32) -> Self {
        let pattern = Pattern::Range;
        Self {
            pattern,
            is_write,
            is_masked: false,
            is_packed: false,
            fields: 0,
            offset,
            stride: 0,
            count: bytes,
            width: 1,
        }
    }

    /// Checks the protocol's rules and limits. The sizes below are bounded only for a shape that passed.
    pub fn check(&self) -> Result<(), FrameError> {
        let is_bundle = self.pattern == Pattern::Elements && self.fields > 0;
        let lists_fields = is_bundle || self.pattern == Pattern::Rows && !self.is_write;
        let may_mask = self.is_write && self.pattern != Pattern::Range;
        if self.width == 0
            || (self.pattern == Pattern::Range && self.width != 1)
            || lists_fields != (self.fields > 0)
            || (is_bundle && (self.is_write || self.is_packed))
            || (self.is_masked && !may_mask)
            || (self.is_packed
                && self.is_write
                && (self.pattern != Pattern::Range || !(1..self.count).contains(&self.stride)))
        {
            return Err(FrameError::Malformed);
        }
        if u64::from(self.count.max(1)) * u64::from(self.width) > MAX_PAYLOAD_BYTES as u64
            || usize::from(self.fields) > if is_bundle { MAX_PARTS } else { MAX_FIELDS }
            || (self.pattern == Pattern::Elements && self.count as usize > MAX_ELEMENTS)
        {
            return Err(FrameError::Oversized);
        }
        Ok(())
    }

    /// Whether it is a hint that records of its stride will be scanned by field.
    pub fn is_scan_hint(&self) -> bool {
        self.is_write && self.pattern == Pattern::Rows && self.count == 0
    }

    /// The data that is read or written.
    pub fn payload_bytes(&self) -> usize {
        self.count as usize * self.width as usize
    }

    /// The lengths of the body's three parts: the list of fields or offsets, the data, and the mask.
    pub fn part_bytes(&self) -> [usize; 3] {
        let (list_bytes, mask_bits) = match self.pattern {
            Pattern::Range => (0, 0),
            Pattern::Rows => (usize::from(self.fields) * size_of::<Field>(), self.count as usize),
            Pattern::Elements => {
                let parts_bytes = usize::from(self.fields) * size_of::<Part>();
                (parts_bytes + self.count as usize * size_of::<u32>(), self.payload_bytes())
            }
        };
        let data_bytes = match (self.is_write, self.is_packed) {
            (false, _) => 0,
            (true, false) => self.payload_bytes(),
            (true, true) => self.stride as usize,
        };
        [list_bytes, data_bytes, if self.is_masked { mask_bits.div_ceil(8) } else { 0 }]
    }

    /// The request's body, without its checksum.
    pub fn body_bytes(&self) -> usize {
        self.part_bytes().iter().sum()
    }

    /// The whole request.
    pub fn request_bytes(&self) -> usize {
        match self.body_bytes() {
            0 => HEADER_BYTES,
            body_bytes => HEADER_BYTES + body_bytes + BODY_CHECKSUM_BYTES,
        }
    }

    /// The reply's data, unpacked and without its trailer.
    pub fn reply_data_bytes(&self) -> usize {
        if self.is_write { 0 } else { self.payload_bytes() }
    }
}

/// A decoded [`Header`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Request {
    /// The slab, among those of the connection's job.
    pub slab: SlabId,
    /// The slab's epoch, as the job knows it.
    pub epoch: Epoch,
    /// The writes that had completed when it was sent and, for a write, those that precede it on its connection. A copy that is behind refuses it.
    pub version: Version,
    /// Comes back in the reply.
    pub tag: u32,
    /// How urgent the caller says that it is. The lender measures by this, and schedules by the connection's class.
    pub class: Class,
    /// What to do.
    pub shape: Shape,
}

/// The start of a request. It has its own checksum, so that a damaged length is never waited for.
#[derive(Clone, Copy, Debug, Default, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub struct Header {
    slab: u64,
    version: u64,
    epoch: u32,
    tag: u32,
    offset: u32,
    stride: u32,
    count: u32,
    width: u32,
    pattern: u8,
    flags: u8,
    fields: u8,
    class: u8,
    checksum: u32,
}

const WRITE: u8 = 1;
const MASKED: u8 = 2;
const PACKED: u8 = 4;

impl Header {
    /// Encodes a request.
    pub fn new(request: &Request) -> Self {
        let Shape { pattern, is_write, is_masked, is_packed, fields, offset, stride, count, width } = request.shape;
        let mut header = Self {
            slab: request.slab.0,
            version: request.version.0,
            epoch: request.epoch.0,
            tag: request.tag,
            offset,
            stride,
            count,
            width,
            pattern: pattern as u8,
            flags: (u8::from(is_write) * WRITE) | (u8::from(is_masked) * MASKED) | (u8::from(is_packed) * PACKED),
            fields,
            class: request.class as u8,
            checksum: 0,
        };
        header.checksum = header.sum();
        header
    }

    /// Decodes and checks a request.
    pub fn decode(&self) -> Result<Request, FrameError> {
        if self.checksum != self.sum() {
            return Err(FrameError::Corrupt);
        }
        let patterns = [Pattern::Range, Pattern::Rows, Pattern::Elements];
        let (Some(&pattern), Some(class), 0) = (
            patterns.get(usize::from(self.pattern)),
            Class::from_code(self.class.into()),
            self.flags & !(WRITE | MASKED | PACKED),
        ) else {
            return Err(FrameError::Malformed);
        };
        let Self { fields, offset, stride, count, width, .. } = *self;
        let [is_write, is_masked, is_packed] = [WRITE, MASKED, PACKED].map(|flag| self.flags & flag != 0);
        let shape = Shape { pattern, is_write, is_masked, is_packed, fields, offset, stride, count, width };
        shape.check()?;
        let (slab, epoch, version) = (SlabId(self.slab), Epoch(self.epoch), Version(self.version));
        Ok(Request { slab, epoch, version, tag: self.tag, class, shape })
    }

    /// The request's tag.
    pub fn tag(&self) -> u32 {
        self.tag
    }

    fn sum(&self) -> u32 {
        Checksum::of(&self.as_bytes()[..HEADER_BYTES - size_of::<u32>()]).value()
    }
}

/// The parts of a request's body. Those that its shape lacks are empty.
#[derive(Clone, Copy, Debug)]
pub struct Body<'a> {
    /// The fields of a read of rows.
    pub fields: Option<Fields>,
    /// A bundle's slabs. Their counts add up to that of the offsets.
    pub parts: &'a [Part],
    /// The offsets of elements.
    pub offsets: &'a [U32],
    /// What a write writes, or the blocks that unpack to that.
    pub data: &'a [u8],
    /// A masked write's mask.
    pub mask: Option<&'a [u8]>,
}

impl<'a> Body<'a> {
    /// Splits `bytes`, which follow a header of this shape.
    pub fn parse(shape: &Shape, bytes: &'a [u8]) -> Result<Self, FrameError> {
        let [list_bytes, data_bytes, mask_bytes] = shape.part_bytes();
        let (list, rest) = bytes.split_at_checked(list_bytes).ok_or(FrameError::Malformed)?;
        let (data, rest) = rest.split_at_checked(data_bytes).ok_or(FrameError::Malformed)?;
        let mask = rest.get(..mask_bytes).ok_or(FrameError::Malformed)?;
        let mut body = Self { fields: None, parts: &[], offsets: &[], data, mask: shape.is_masked.then_some(mask) };
        if shape.pattern == Pattern::Elements {
            let (parts, offsets) =
                <[Part]>::ref_from_prefix_with_elems(list, shape.fields.into()).map_err(|_| FrameError::Malformed)?;
            if !parts.is_empty()
                && parts.iter().map(|part| u64::from(part.count.get())).sum::<u64>() != u64::from(shape.count)
            {
                return Err(FrameError::Malformed);
            }
            (body.parts, body.offsets) = (parts, <[U32]>::ref_from_bytes(offsets).map_err(|_| FrameError::Malformed)?);
        } else if shape.fields > 0 {
            let mut fields = [Field::default(); MAX_FIELDS];
            let fields = fields.get_mut(..usize::from(shape.fields)).ok_or(FrameError::Oversized)?;
            fields.as_mut_bytes().copy_from_slice(list);
            let fields = Fields::new(fields).filter(|fields| fields.row_bytes() == shape.width as usize);
            body.fields = Some(fields.ok_or(FrameError::Malformed)?);
        }
        Ok(body)
    }

    /// The slabs in which a request has some of `items`, each with its epoch, its version and those items.
    pub fn slabs(
        &self,
        request: &Request,
        items: Range<usize>,
    ) -> impl Iterator<Item = (SlabId, Epoch, Version, Range<usize>)> + use<'a> {
        let only = self.parts.is_empty().then(|| (request.slab, request.epoch, request.version, items.clone()));
        let parts = self.parts.iter().scan(0, move |end, part| {
            let start = std::mem::replace(end, *end + part.count.get() as usize);
            let own = start.max(items.start)..items.end.min(*end);
            Some((SlabId(part.slab.get()), Epoch(part.epoch.get()), Version(part.version.get()), own))
        });
        parts.filter(|(.., items)| !items.is_empty()).chain(only)
    }

    /// Bytes from the slab's start to the end of the last byte that the request touches.
    pub fn reach_bytes(&self, shape: &Shape) -> u64 {
        let Some(last) = u64::from(shape.count).checked_sub(1) else { return 0 };
        let (offset, width) = (u64::from(shape.offset), u64::from(shape.width));
        match shape.pattern {
            Pattern::Range => offset + last + 1,
            Pattern::Rows => {
                let row_reach = self.fields.map_or(width, |fields| fields.reach_bytes() as u64);
                offset + last * u64::from(shape.stride) + row_reach
            }
            Pattern::Elements => u64::from(greatest(self.offsets)) + width,
        }
    }
}

/// The greatest offset, or zero. The oldest processors have no instruction for that, and without it this took a tenth of a gather's time.
fn greatest(offsets: &[U32]) -> u32 {
    #[inline(always)]
    fn plainly(offsets: &[U32]) -> u32 {
        offsets.iter().fold(0, |max, offset| offset.get().max(max))
    }

    #[target_feature(enable = "avx2")]
    fn by_vectors(offsets: &[U32]) -> u32 {
        plainly(offsets)
    }

    // SAFETY: the processor has the feature.
    if is_x86_feature_detected!("avx2") { unsafe { by_vectors(offsets) } } else { plainly(offsets) }
}

/// What became of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Status {
    /// It was carried out.
    Done,
    /// The lender has no complete copy of that slab for this job.
    UnknownSlab,
    /// The copy is in another epoch, or behind the request's version.
    WrongEpoch,
    /// It reaches past the slab's end.
    OutOfRange,
}

/// A decoded [`Trailer`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reply {
    /// The request's tag.
    pub tag: u32,
    /// What became of it. Unless it is `Done`, the reply's data means nothing and a write changed nothing.
    pub status: Status,
    /// The payload that the connection may have in flight from now on. One request is always allowed.
    pub credit_bytes: u32,
    /// How long requests have lately waited in this lender's queue.
    pub delay_us: u16,
}

/// The end of a reply.
#[derive(Clone, Copy, Debug, Default, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub struct Trailer {
    tag: u32,
    credit_bytes: u32,
    delay_us: u16,
    status: u16,
    checksum: u32,
}

impl Trailer {
    /// Encodes a reply whose data has the checksum `data`.
    pub fn new(reply: &Reply, data: Checksum) -> Self {
        let Reply { tag, status, credit_bytes, delay_us } = *reply;
        let mut trailer = Self { tag, credit_bytes, delay_us, status: status as u16, checksum: 0 };
        trailer.checksum = trailer.sum(data);
        trailer
    }

    /// Decodes the reply to the request tagged `tag`, whose data arrived with the checksum `data`.
    pub fn decode(&self, tag: u32, data: Checksum) -> Result<Reply, FrameError> {
        if self.checksum != self.sum(data) || self.tag != tag {
            return Err(FrameError::Corrupt);
        }
        let statuses = [Status::Done, Status::UnknownSlab, Status::WrongEpoch, Status::OutOfRange];
        let status = *statuses.get(usize::from(self.status)).ok_or(FrameError::Malformed)?;
        Ok(Reply { tag, status, credit_bytes: self.credit_bytes, delay_us: self.delay_us })
    }

    fn sum(&self, data: Checksum) -> u32 {
        Checksum::of(&self.as_bytes()[..TRAILER_BYTES - size_of::<u32>()]).value() ^ data.value()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn request(shape: Shape) -> Request {
        Request { slab: SlabId(5), epoch: Epoch(2), version: Version(3), tag: 77, class: Class::Prefetch, shape }
    }

    #[test]
    fn any_flipped_bit_of_a_header_is_caught() {
        let request = request(Shape::range(true, 4096, 100));
        let header = Header::new(&request);
        assert_eq!(header.decode(), Ok(request));
        for bit in 0..HEADER_BYTES * 8 {
            let mut damaged = header;
            damaged.as_mut_bytes()[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(damaged.decode(), Err(FrameError::Corrupt));
        }
    }

    #[test]
    fn a_well_summed_header_is_still_held_to_the_limits() {
        let range = Shape::range(false, 0, u32::MAX);
        let elements = Shape { pattern: Pattern::Elements, count: 1 << 19, ..range };
        let wide = Shape { count: 2, width: u32::MAX, ..elements };
        for shape in [range, elements, wide] {
            assert_eq!(Header::new(&request(shape)).decode(), Err(FrameError::Oversized));
        }
    }

    #[test]
    fn a_trailer_vouches_for_its_data_and_its_request() {
        let reply = Reply { tag: 1, status: Status::WrongEpoch, credit_bytes: 9, delay_us: 3 };
        let trailer = Trailer::new(&reply, Checksum::of(b"data"));
        assert_eq!(trailer.decode(1, Checksum::of(b"data")), Ok(reply));
        assert_eq!(trailer.decode(1, Checksum::of(b"date")), Err(FrameError::Corrupt));
        assert_eq!(trailer.decode(2, Checksum::of(b"data")), Err(FrameError::Corrupt));
    }
}
