//! Accesses that the kernel makes whatever a page's protection, and without waiting for a fault, as in `/proc/self/mem`.

use farside_abi::LINE_BYTES;
use farside_critical::SpinWait;
use farside_governor::paging::victims::LASTING_NS;

use super::Protection;
use crate::address::{PAGE_BYTES, PageSet, page_range};
use crate::pager::Cause;
use crate::protocol::Intent;
use crate::sys;

impl Protection {
    /// Calls `access`, which must not fault, while the page of `address` is mapped for it and cannot leave. `None` if its line is not
    /// committed. A protected page may stay missing, if its line cannot be made whole.
    pub fn with_page_mapped<T>(&self, address: usize, intent: Intent, access: impl FnOnce() -> T) -> Option<T> {
        if !self.lines.is_intercepting() {
            let _layout = self.lines.lock_layout();
            if !self.lines.is_intercepting() {
                return Some(access());
            }
        }
        let (page, mut wait) = (address % LINE_BYTES / PAGE_BYTES, SpinWait::default());
        loop {
            let mut line = self.lines.line_at(address)?;
            let (id, pages) = (line.id, line.pages());
            if line.is_ceded() || wait.waited_ns() > LASTING_NS {
                return Some(access());
            }
            if pages.mapped.contains(page) && (intent == Intent::Read || pages.dirty.contains(page)) {
                line.fill_holes(PageSet::from(page..page + 1));
                return Some(access());
            }
            drop(line);
            let populate = if intent == Intent::Read { sys::populate_readable } else { sys::populate };
            if populate(&page_range(id.start(), &(page..page + 1))).is_err()
                && !self.pager.map_whole(id, intent, Cause::Fault)
            {
                wait.pause();
            }
        }
    }
}
