//! The cells of a column that its stores have really changed. Lenders pay a cache miss for each row that they write, and
//! an update often leaves most rows as they were.

use super::narrow;

/// Calls a function with its first argument, a width, as a constant where that is common.
macro_rules! by_width {
    ($function:ident($width:expr $(, $argument:expr)*)) => {
        match $width {
            4 => $function(4 $(, $argument)*),
            8 => $function(8 $(, $argument)*),
            width => $function(width $(, $argument)*),
        }
    };
}

/// Clears the marks of the cells that equal their originals. Returns how many marks are left.
pub(super) fn unmark_unchanged(width: usize, cells: &[u8], originals: &[u8], marks: &mut [u8]) -> usize {
    #[inline(always)]
    fn with(width: usize, cells: &[u8], originals: &[u8], marks: &mut [u8]) {
        for ((cell, original), mark) in cells.chunks_exact(width).zip(originals.chunks_exact(width)).zip(marks) {
            *mark &= 0u8.wrapping_sub((cell != original).into());
        }
    }
    by_width!(with(width, cells, originals, marks));
    marks.iter().map(|&mark| u32::from(mark & 1)).sum::<u32>() as usize
}

/// Lists the marked cells in `packed`, and in `offsets` their places, which are `stride` apart from `first` on. Both have
/// room for one more than are marked.
pub(super) fn list(width: usize, cells: &[u8], marks: &[u8], places: (u32, usize), lists: (&mut [u32], &mut [u8])) {
    #[inline(always)]
    fn with(width: usize, cells: &[u8], marks: &[u8], places: (u32, usize), lists: (&mut [u32], &mut [u8])) {
        let ((mut offset, stride), (offsets, packed), mut count) = ((places.0, narrow(places.1)), lists, 0);
        // No processor would predict a branch on the marks.
        for (cell, mark) in cells.chunks_exact(width).zip(marks) {
            offsets[count] = offset;
            packed[count * width..][..width].copy_from_slice(cell);
            (offset, count) = (offset.wrapping_add(stride), count + usize::from(mark & 1));
        }
    }
    by_width!(with(width, cells, marks, places, lists));
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    proptest! {
        #[test]
        fn just_the_marked_cells_that_differ_are_listed(width in 1..10usize, rows: Vec<(bool, bool, usize)>) {
            let originals = vec![7; rows.len() * width];
            let (mut cells, mut expected) = (originals.clone(), Vec::new());
            let mut marks: Vec<u8> = rows.iter().map(|&(is_marked, ..)| if is_marked { u8::MAX } else { 0 }).collect();
            for (row, &(is_marked, _, byte)) in rows.iter().enumerate().filter(|(_, (_, differs, _))| *differs) {
                cells[row * width + byte % width] = 8;
                expected.extend(is_marked.then(|| (5 + 100 * row, cells[row * width..][..width].to_vec())));
            }
            let count = super::unmark_unchanged(width, &cells, &originals, &mut marks);
            let (mut offsets, mut packed) = (vec![0; count + 1], vec![0; (count + 1) * width]);
            super::list(width, &cells, &marks, (5, 100), (&mut offsets, &mut packed));
            let listed = offsets.iter().zip(packed.chunks(width)).map(|(&offset, cell)| (offset as usize, cell.to_vec()));
            prop_assert_eq!(listed.take(count).collect::<Vec<_>>(), expected);
        }
    }
}
