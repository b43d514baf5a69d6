//! Places on the lenders for lines that a forked process has inherited, and now [adopts](crate::Adoption).

use std::ops::Range;

use farside_abi::{FAR_BASE, LINE_BYTES};

use super::{AddressSpace, AllocError};
use crate::address::lines_inside;
use crate::protocol::Event;
use crate::table::object::{Object, ObjectSpec};

impl AddressSpace {
    /// Makes the object that has all the addresses below the cache's own. It is never destroyed.
    pub(crate) fn create_inherited(&self) -> Result<Object, AllocError> {
        let spec =
            ObjectSpec { address_bytes: LINE_BYTES, align_bytes: 0, site: "inherited", stripe_width: 0, density: 0.0 };
        self.create(spec).inspect(|object| object.set_range(FAR_BASE..self.config.addresses.start))
    }

    /// Commits the vacant lines of `range` to that object, as ceded ones. Whatever is mapped there stays as it is.
    pub(crate) fn commit_ceded(&self, object: Object, range: &Range<usize>) -> Result<(), AllocError> {
        let (layout, mut space) = self.lock();
        let vacant = self.vacant(lines_inside(range));
        self.admit_lines(vacant.len())?;
        self.reserve(&mut space, object, vacant.len(), super::lines_of(object).len())?;
        self.lines.start_intercepting(&layout);
        self.prepare_records(&layout, vacant.iter().copied());
        self.occupy(&mut space, object, &vacant, |line| {
            self.lines.restrictions.admit_ceded(line.id);
            line.must(Event::Release);
        });
        Ok(())
    }
}
