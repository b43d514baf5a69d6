//! The files that the program has mapped.

use std::collections::BTreeSet;
use std::ops::Range;

use farside_governor::paging::files::Files;
use farside_shelter::proc::{self, Mapping};

/// Without `/proc` there are none.
pub(crate) fn mappings_of(files: Files) -> Vec<Range<usize>> {
    let maps = farside_shelter::privately(|| std::fs::read("/proc/thread-self/maps")).unwrap_or_default();
    mappings_in(&maps, files)
}

fn mappings_in(maps: &[u8], files: Files) -> Vec<Range<usize>> {
    let mappings = proc::mappings(maps).filter(|it| it.file.is_some());
    let programs: BTreeSet<_> = mappings.clone().filter(|it| it.rights.contains('x')).map(|it| it.file).collect();
    let is_meant = |it: &Mapping| match files {
        Files::Data => !programs.contains(&it.file),
        Files::Programs => programs.contains(&it.file) && !it.rights.contains('w'),
    };
    mappings.filter(is_meant).map(|it| it.addresses).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_librarys_constants_and_anonymous_memory_are_no_data_files() {
        let maps = b"1000-2000 r--p 00000000 fe:00 7   /lib/a.so\n2000-3000 r-xp 00001000 fe:00 7   /lib/a.so\n\
                    3000-4000 rw-p 00000000 00:00 0 \na000-f000 r--s 00000000 fe:00 8   /my data (deleted)\n";
        assert!(mappings_in(maps, Files::Data).into_iter().eq(std::iter::once(0xa000..0xf000)));
        assert_eq!(mappings_in(maps, Files::Programs), [0x1000..0x2000, 0x2000..0x3000]);
    }
}
