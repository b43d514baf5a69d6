//! The heap's view of the cache.

use std::collections::HashMap;
use std::ops::Range;
use std::ptr;

use farside_abi::LINE_BYTES;
use farside_cache::{AllocError, Cache, Home, Object, ObjectSpec};
use farside_heap::{Backing, Exhausted, ObjectRequest};
use parking_lot::Mutex;

use crate::thread::is_far;

pub(crate) struct FarMemory {
    cache: &'static Cache,
    /// By their start. The cache can find only an object that has a committed line.
    objects: Mutex<HashMap<usize, Object>>,
}

impl FarMemory {
    pub(crate) fn new(cache: &'static Cache) -> Self {
        Self { cache, objects: Mutex::default() }
    }

    fn object(&self, start: usize) -> Object {
        self.objects.lock()[&start]
    }

    /// Call it before the object's addresses can become another's.
    fn forget(&self, start: usize) -> Object {
        self.objects.lock().remove(&start).expect("the heap names only objects that it made")
    }

    fn remember(&self, object: Object) -> usize {
        let start = object.range().start;
        self.objects.lock().insert(start, object);
        start
    }

    /// Zeroes part of one line, unless it was never written.
    fn zero_part(&self, part: Range<usize>) {
        if !part.is_empty() && (!is_far(part.start) || self.cache.home(part.start) != Home::Zero) {
            // SAFETY: the heap zeroes only memory that it owns or is handing out.
            unsafe { ptr::write_bytes(ptr::with_exposed_provenance_mut::<u8>(part.start), 0, part.len()) };
        }
    }
}

fn exhausted(error: AllocError) -> Exhausted {
    Exhausted(error.to_string())
}

impl Backing for FarMemory {
    fn create(&self, ObjectRequest { bytes, align_bytes, committed, site }: ObjectRequest) -> Result<usize, Exhausted> {
        let spec = ObjectSpec {
            address_bytes: bytes,
            align_bytes,
            site: site.label,
            stripe_width: site.stripe_width,
            density: site.density,
        };
        let object = if committed { self.cache.allocate(spec) } else { self.cache.create(spec) };
        Ok(self.remember(object.map_err(exhausted)?))
    }

    fn destroy(&self, object: usize) {
        self.cache.destroy(self.forget(object));
    }

    fn resize(&self, object: usize, bytes: usize, may_move: bool) -> Result<usize, Exhausted> {
        let object = self.forget(object);
        let resized = self.cache.resize(object, bytes, may_move);
        let start = self.remember(object);
        resized.map(|()| start).map_err(exhausted)
    }

    fn commit(&self, object: usize, range: Range<usize>) -> Result<(), Exhausted> {
        self.cache.commit(self.object(object), range).map_err(exhausted)
    }

    fn decommit(&self, object: usize, range: Range<usize>) {
        self.cache.decommit(self.object(object), range);
    }

    fn discard(&self, range: Range<usize>) {
        self.cache.discard(range);
    }

    fn zero(&self, range: Range<usize>) {
        if range.is_empty() || !is_far(range.start) {
            return self.zero_part(range);
        }
        let head_end = range.start.next_multiple_of(LINE_BYTES).min(range.end);
        let tail_start = (range.end / LINE_BYTES * LINE_BYTES).max(head_end);
        self.zero_part(range.start..head_end);
        if head_end < tail_start {
            self.cache.discard(head_end..tail_start);
        }
        self.zero_part(tail_start..range.end);
    }

    fn copy(&self, from: Range<usize>, to: usize) {
        let (source, target) = (ptr::with_exposed_provenance::<u8>(from.start), ptr::with_exposed_provenance_mut(to));
        // SAFETY: the heap copies only between two distinct blocks, both at least that long.
        unsafe { ptr::copy_nonoverlapping(source, target, from.len()) };
    }
}
