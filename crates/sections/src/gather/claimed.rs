//! The lines in which a runahead slice may want records by itself, when those lie in several objects.
//!
//! A trace knows the range of one claimed object. A probe of a partitioned table picks another at each iteration, and
//! would call the runtime as often. So its slice also looks in a direct-mapped table of claimed lines.

use std::ops::Range;

use farside_abi::LINE_BYTES;

use crate::handle::AccessHandle;

/// The length of the table. It tells apart the lines of 8 GiB, and fits a processor's first cache.
const ENTRIES: usize = 4096;

/// Each entry is a line's number plus one, or zero. It must be cleared when the section's claims end.
#[derive(Default)]
pub(crate) struct ClaimedLines(Vec<u32>);

impl ClaimedLines {
    /// Enters the line of an address in a claimed object. A record in an object's last line might end beyond it.
    pub fn add(&mut self, address: usize, object: &Range<usize>, handles: &[AccessHandle]) {
        if self.0.is_empty() {
            self.0 = vec![0; ENTRIES];
            let table = self.0.as_ptr();
            for handle in handles {
                handle
                    .edit(|slot| (slot.buffer.ordered.claimed_lines, slot.buffer.ordered.mask) = (table, ENTRIES - 1));
            }
        }
        let number = address / LINE_BYTES;
        if object.start <= number * LINE_BYTES && (number + 1) * LINE_BYTES + farside_abi::MAX_WIDTH <= object.end {
            self.0[number % ENTRIES] = crate::buffers::narrow(number + 1);
        }
    }

    pub fn clear(&mut self) {
        self.0.fill(0);
    }
}
