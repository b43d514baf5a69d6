//! When mapped files give their room to the heap.
//!
//! A file that was read once would keep its room for good, but one that is in use comes back from the disk. So data files go only
//! when the budget cannot hold them, or when they have taken half of it and the heap is being evicted. Once more has gone than is
//! mapped, some of it has been read twice, and from then on the heap's evictions must pay for each time.
//!
//! An engine's libraries take 50 to 100 MiB, mostly for code that ran once, or that merely lies near such code. If that is
//! a noticeable part of the budget, they go when a budget's worth of the heap has been evicted, and then ever more rarely.

use farside_abi::LINE_BYTES;

/// A byte from a disk is taken to cost as much as this many evicted bytes of the heap.
const DISK_COST: usize = 4;

/// Which mappings are meant.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Files {
    /// Those of files of which no part is mapped as code.
    Data,
    /// The code and constants of the program and its libraries.
    Programs,
}

/// One measure of a job.
#[derive(Clone, Copy, Debug)]
pub struct Pressure {
    /// What all files take.
    pub resident_bytes: usize,
    /// All that the heap has had evicted.
    pub evicted_bytes: usize,
    /// The bound on the whole process.
    pub budget_bytes: usize,
    /// Evicting the heap cannot keep the process within that.
    pub overflows: bool,
}

/// What has happened to the mapped files so far.
#[derive(Debug, Default)]
pub struct MappedFiles {
    /// The least that they have taken since data files were last paged out.
    least_bytes: usize,
    paged_out_bytes: usize,
    /// That changed what they take. The program may have been reading on, so another try may gain more.
    has_gained: bool,
    /// The heap counts as short when its evictions pass this total.
    data_due_after_bytes: usize,
    programs_due_after_bytes: usize,
}

impl MappedFiles {
    /// Says what to page out now.
    pub fn due(&mut self, pressure: Pressure) -> Option<Files> {
        let Pressure { resident_bytes, evicted_bytes, budget_bytes, overflows } = pressure;
        let is_short = evicted_bytes > self.data_due_after_bytes;
        self.data_due_after_bytes = self.data_due_after_bytes.max(evicted_bytes);
        self.least_bytes = self.least_bytes.min(resident_bytes);
        let grown_bytes = resident_bytes - self.least_bytes;
        if overflows && (self.has_gained || grown_bytes > LINE_BYTES) || is_short && grown_bytes > budget_bytes / 2 {
            return Some(Files::Data);
        }
        let is_noticeable = resident_bytes > (budget_bytes / 16).max(8 * LINE_BYTES);
        (is_noticeable && evicted_bytes > self.programs_due_after_bytes.max(budget_bytes)).then(|| {
            self.programs_due_after_bytes = DISK_COST * evicted_bytes;
            Files::Programs
        })
    }

    /// Notes that data files which are `mapped_bytes` long have been paged out, and what all files took before and after.
    pub fn note_page_out(&mut self, before_bytes: usize, left_bytes: usize, mapped_bytes: usize) {
        let gone_bytes = before_bytes.saturating_sub(left_bytes);
        (self.least_bytes, self.has_gained) = (left_bytes, before_bytes.abs_diff(left_bytes) > LINE_BYTES);
        self.paged_out_bytes += gone_bytes;
        if self.paged_out_bytes > mapped_bytes {
            self.data_due_after_bytes += DISK_COST * gone_bytes;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    fn pressure(resident_mib: usize, evicted_mib: usize) -> Pressure {
        let [resident_bytes, evicted_bytes, budget_bytes] = [resident_mib, evicted_mib, 128].map(|mib| mib * MIB);
        Pressure { resident_bytes, evicted_bytes, budget_bytes, overflows: false }
    }

    /// How often files are paged out in 40 steps, each of which leaves 80 MiB resident, and evicts 8.
    fn page_outs(mapped_mib: usize) -> usize {
        let mut files = MappedFiles::default();
        let step = |step: &usize| {
            let is_due = files.due(pressure(80, 8 * step)) == Some(Files::Data);
            if is_due {
                files.note_page_out(80 * MIB, 0, mapped_mib * MIB);
            }
            is_due
        };
        (1..=40).filter(step).count()
    }

    #[test]
    fn a_file_in_constant_use_is_not_read_again_for_every_eviction() {
        assert_eq!(page_outs(80), 2);
    }

    #[test]
    fn a_long_file_that_is_read_once_goes_as_it_comes() {
        assert_eq!(page_outs(40 * 80), 40);
    }

    #[test]
    fn only_large_libraries_are_paged_out_and_ever_more_rarely() {
        let turns = |resident_mib| {
            let mut files = MappedFiles::default();
            Vec::from_iter((0..10_000).filter(|&evicted_mib| files.due(pressure(resident_mib, evicted_mib)).is_some()))
        };
        assert_eq!(turns(40), [129, 517, 2069, 8277]);
        assert!(turns(10).is_empty());
    }
}
