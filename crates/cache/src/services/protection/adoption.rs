//! Taking over lines that a forked process has inherited, so that they can be evicted like its own.
//!
//! Such a line is first committed as a [ceded](super::ceded) one, which changes nothing for the kernel. Once all of it is this process's
//! own anonymous memory, it is taken back like any other ceded line. Ceding it again makes it the kernel's, for calls that the cache does not follow.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ffi::c_int;
use std::io;
use std::ops::Range;

use farside_abi::{FAR_BASE, LINE_BYTES};

use super::{Change, Protection};
use crate::address::{LineId, lines_inside, lines_touched};
use crate::restrictions::Attributes;
use crate::space::{AddressSpace, AllocError};
use crate::sys::{self, Region};
use crate::table::object::Object;

const SHADOW_BYTES: usize = 1 << 30;

/// Its holder must keep the program from changing the mappings of inherited lines, and from forking while one is being taken.
pub struct Adoption {
    space: &'static AddressSpace,
    protection: &'static Protection,
    object: Option<Object>,
    /// Where copies are made, for each block of addresses. The kernel joins moved pieces only if they were neighbours before.
    shadows: BTreeMap<usize, usize>,
}

impl Adoption {
    /// Call it once for a cache.
    pub fn new(space: &'static AddressSpace, protection: &'static Protection) -> Self {
        Self { space, protection, object: None, shadows: BTreeMap::new() }
    }

    /// Gives lenders' memory to whole inherited lines. From now on a sync saves the pages that are mapped there.
    pub fn reserve(&mut self, lines: &Range<usize>) -> Result<(), AllocError> {
        let object = self.object.map_or_else(|| self.space.create_inherited(), Ok)?;
        self.space.commit_ceded(*self.object.insert(object), lines)
    }

    /// Takes reserved lines that have just been mapped anew.
    pub fn take_blank(&self, lines: &Range<usize>) -> io::Result<()> {
        sys::advise_as_frames(lines)?;
        self.protection.userfault.watch(lines)?;
        // Another thread may have been quick to write there.
        for id in lines_inside(lines).map(LineId::new) {
            self.protection.take_back(id, self.protection.lines.present_pages(id.start()).is_empty());
        }
        Ok(())
    }

    /// Takes a reserved line, which is private and writable, has no missing page, and is registered with no userfaultfd.
    /// It fails if the line is not anonymous, and the kernel may be using one of its pages. `is_unpinned` is asked about that where `mbind` is forbidden.
    pub fn take(&mut self, start: usize, is_anonymous: bool, is_unpinned: fn(&Range<usize>) -> bool) -> io::Result<()> {
        let id = LineId::of(start).expect("inherited lines are far");
        // The program's `MADV_MERGEABLE` has reached the kernel while the line was not the cache's.
        sys::forbid_merging(&id.range())?;
        if !is_anonymous {
            let replaced = self.replace_by_copy(id, is_unpinned);
            self.protection.userfault.unregister(&id.range())?;
            replaced?;
        }
        sys::advise_as_frames(&id.range())?;
        self.protection.take_back(id, false);
        Ok(())
    }

    /// A thread that writes meanwhile faults again and again, until the copy is in place.
    fn replace_by_copy(&mut self, id: LineId, is_unpinned: fn(&Range<usize>) -> bool) -> io::Result<()> {
        let (&Protection { lines, userfault, .. }, offset) = (self.protection, id.start() - FAR_BASE);
        let shadow = match self.shadows.entry(offset / SHADOW_BYTES) {
            Entry::Occupied(shadow) => *shadow.get(),
            Entry::Vacant(none) => *none.insert(Region::aligned(SHADOW_BYTES)?.for_frames()?.leak().start),
        };
        let copy = shadow + offset % SHADOW_BYTES;
        userfault.register(&id.range())?;
        let unwired = Some(lines.line(id)).filter(|line| line.wires == 0);
        let is_protected = unwired.map(|_line| userfault.set_protected(&id.range(), true)).is_some();
        if !is_protected || lines.may_be_written(id, is_unpinned) {
            return Err(io::ErrorKind::ResourceBusy.into());
        }
        // SAFETY: nothing can change the line. It is anonymous afterwards, so no other copy is made at this place of the shadow.
        unsafe {
            std::ptr::copy_nonoverlapping(id.start() as *const u8, copy as *mut u8, LINE_BYTES);
            sys::move_mapping(&(copy..copy + LINE_BYTES), id.start())
        }
    }

    /// Gives the lines that `range` touches back to the kernel, with their bytes. All must have been reserved. The error is an `errno`.
    pub fn give_back(&self, range: &Range<usize>) -> Result<(), c_int> {
        lines_touched(range).map(LineId::new).try_for_each(|id| {
            self.protection.restrictions.protect_missing_pages(id)?;
            self.protection.cede_line(id, false, Change::Lock(0))
        })
    }

    /// Drops the fence around unmapped pages of a line that has been given back. The kernel must have unmapped them.
    pub fn forget_hole(&self, pages: &Range<usize>) {
        let restrictions = self.protection.restrictions;
        let mut ranges = restrictions.ranges.write();
        ranges.set(pages.clone(), Attributes::PLAIN);
        restrictions.update(&ranges, std::iter::once(pages));
    }
}
