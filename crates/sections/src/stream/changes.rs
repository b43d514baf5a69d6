//! The cells of a column that its stores have really changed. Lenders pay a cache miss for each row that they write, and
//! an update often leaves most rows as they were.

/// Lists the cells that differ from their originals, and returns how many there are. Their bytes take the place of the
/// first originals. `offsets` has room for all cells, and gets the `places` of those listed.
pub(crate) fn list(
    width: usize,
    cells: &[u8],
    originals: &mut [u8],
    places: impl Iterator<Item = u32>,
    offsets: &mut [u32],
) -> usize {
    // Naming the usual widths lets each comparison and each copy be one instruction.
    match width {
        4 => list_with(4, cells, originals, places, offsets),
        8 => list_with(8, cells, originals, places, offsets),
        _ => list_with(width, cells, originals, places, offsets),
    }
}

#[inline(always)]
fn list_with(
    width: usize,
    cells: &[u8],
    originals: &mut [u8],
    places: impl Iterator<Item = u32>,
    offsets: &mut [u32],
) -> usize {
    assert!(originals.len() == cells.len() && offsets.len() >= cells.len() / width);
    let mut count = 0;
    for (row, (cell, place)) in cells.chunks_exact(width).zip(places).enumerate() {
        // SAFETY: `count` is at most `row`, which is one of the cells.
        unsafe {
            // No processor would predict a branch on this.
            let differs = cell != originals.get_unchecked(row * width..(row + 1) * width);
            *offsets.get_unchecked_mut(count) = place;
            originals.get_unchecked_mut(count * width..(count + 1) * width).copy_from_slice(cell);
            count += usize::from(differs);
        }
    }
    count
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    proptest! {
        #[test]
        fn just_the_cells_that_differ_are_listed(width in 1..10usize, changed_bytes: Vec<Option<usize>>) {
            let mut originals: Vec<u8> = (0..=250).cycle().take(changed_bytes.len() * width).collect();
            let (mut cells, mut expected) = (originals.clone(), Vec::new());
            for (row, byte) in changed_bytes.iter().enumerate() {
                if let Some(byte) = byte {
                    cells[row * width + byte % width] += 1;
                    expected.push((5 + 100 * row, cells[row * width..][..width].to_vec()));
                }
            }
            let mut offsets = vec![0; changed_bytes.len()];
            let count = super::list(width, &cells, &mut originals, (5..).step_by(100), &mut offsets);
            let listed = offsets.iter().zip(originals.chunks(width)).map(|(&offset, cell)| (offset as usize, cell.to_vec()));
            prop_assert_eq!(listed.take(count).collect::<Vec<_>>(), expected);
        }
    }
}
