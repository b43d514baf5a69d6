//! The files that the program has mapped.

use std::collections::BTreeSet;
use std::ops::Range;

use farside_governor::paging::files::Files;

/// Without `/proc` there are none.
pub(crate) fn mappings_of(files: Files) -> Vec<Range<usize>> {
    let maps = farside_shelter::privately(|| std::fs::read("/proc/thread-self/maps")).unwrap_or_default();
    mappings_in(&String::from_utf8_lossy(&maps), files)
}

fn mappings_in(maps: &str, files: Files) -> Vec<Range<usize>> {
    let mappings = maps.lines().filter_map(|line| {
        let [range, rights, _, device, inode] = line.split(' ').take(5).collect::<Vec<_>>()[..] else { return None };
        let (start, end) = range.split_once('-')?;
        let range = usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?;
        (inode != "0").then_some((range, (device, inode), rights))
    });
    let programs: BTreeSet<_> =
        mappings.clone().filter_map(|(_, file, rights)| rights.contains('x').then_some(file)).collect();
    let is_meant = |(_, file, rights): &(_, _, &str)| match files {
        Files::Data => !programs.contains(file),
        Files::Programs => programs.contains(file) && !rights.contains('w'),
    };
    mappings.filter(is_meant).map(|(range, ..)| range).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_librarys_constants_and_anonymous_memory_are_no_data_files() {
        let maps = "1000-2000 r--p 00000000 fe:00 7   /lib/a.so\n2000-3000 r-xp 00001000 fe:00 7   /lib/a.so\n\
                    3000-4000 rw-p 00000000 00:00 0 \na000-f000 r--s 00000000 fe:00 8   /my data (deleted)\n";
        assert!(mappings_in(maps, Files::Data).into_iter().eq(std::iter::once(0xa000..0xf000)));
        assert_eq!(mappings_in(maps, Files::Programs), [0x1000..0x2000, 0x2000..0x3000]);
    }
}
